"""Starts and signals the processes of the check's cluster. Usage: cluster.py start|stop"""

import glob
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import time

from client import (
    BASE_PORT,
    COORDINATORS,
    OBSERVER_COUNT,
    VOTER_COUNT,
    fetch_page,
    run_sql,
    send_http,
)

WORK_DIRECTORY = pathlib.Path(os.environ["PROMISE_CHECK_DIRECTORY"])
DIRECTORY = WORK_DIRECTORY / "cluster"
WATERMARK_DIRECTORY = pathlib.Path(f"/dev/shm/yardmaster-promise-check-{BASE_PORT}")
PROGRAM = WORK_DIRECTORY.parent / "dist/bin/yardmaster"
CHECKOUT = pathlib.Path(__file__).resolve().parents[5]
PROXY_OFFSET = 100
# Added to the ports of the nodes in `moved_nodes`.
MOVE_OFFSET = 10
COORDINATOR_NAMES = [f"coordinator-{index}" for index in range(VOTER_COUNT + OBSERVER_COUNT)]
VOTERS, OBSERVERS = COORDINATOR_NAMES[:VOTER_COUNT], COORDINATOR_NAMES[VOTER_COUNT:]
NODES = [f"storage-{index}" for index in range(int(os.environ.get("NODE_COUNT", 5)))]
MEMBERS = COORDINATOR_NAMES + NODES
# The other nodes are added under load, so that the rebalancer has work.
INITIAL_NODES = NODES[:3]
clock_offsets = {}
moved_nodes = set()
heap_options = dict(node="-Xms32m -Xmx200m -XX:+UseSerialGC", coordinator="-Xmx512m")
# The launchers of the members that run another release.
programs = {}


def get_index(name):
    return int(name.split("-")[1])


def get_listen_port(name):
    port = BASE_PORT + (60 if name in NODES else 20) + get_index(name)
    return port + MOVE_OFFSET if name in moved_nodes else port


def get_address(name):
    return f"127.0.0.1:{get_listen_port(name) + PROXY_OFFSET}"


def get_config_file(name):
    return DIRECTORY / f"{name}.properties"


def toggle_port(name):
    """Configures a stopped node with the other of its two addresses."""
    old_port, file = get_listen_port(name), get_config_file(name)
    moved_nodes.symmetric_difference_update([name])
    file.write_text(file.read_text().replace(f":{old_port}\n", f":{get_listen_port(name)}\n"))


def get_pid(name):
    """Returns None unless the recorded process still runs and belongs to this cluster."""
    try:
        pid = int((DIRECTORY / f"{name}.pid").read_text())
        return pid if str(DIRECTORY) in pathlib.Path(f"/proc/{pid}/cmdline").read_text() else None
    except (OSError, ValueError):
        return None


def wait_until(condition, description, timeout=120, interval=0.3):
    deadline, last_error = time.monotonic() + timeout, None
    while time.monotonic() < deadline:
        try:
            if result := condition():
                return result
        except Exception as error:
            last_error = error
        time.sleep(interval)
    raise TimeoutError(f"Expected {description} within timeout={timeout}s; last_error={last_error}")


def start_process(name, command, environment):
    with open(DIRECTORY / f"{name}.log", "a") as log:
        process = subprocess.Popen(
            command,
            cwd=DIRECTORY,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env={**os.environ, **environment},
            start_new_session=True,
        )
    (DIRECTORY / f"{name}.pid").write_text(str(process.pid))
    wait_until(lambda: get_pid(name), f"the start of {name}")


def get_clock_environment(name):
    if name not in clock_offsets:
        return {}
    return dict(
        LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        FAKETIME=clock_offsets[name],
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
    )


def start_members(names):
    for name in names:
        native_directory = DIRECTORY / f"{name}.native"
        native_directory.mkdir(exist_ok=True)
        heap = heap_options["node" if name in NODES else "coordinator"]
        start_process(
            name,
            [
                programs.get(name, PROGRAM),
                "storage-node" if name in NODES else "coordinator",
                "--config",
                get_config_file(name),
            ],
            {
                "YARDMASTER_JAVA_OPTIONS": f"{heap} -XX:TieredStopAtLevel=1"
                " -XX:ActiveProcessorCount=4",
                "ROCKSDB_SHAREDLIB_DIR": str(native_directory),
                **get_clock_environment(name),
            },
        )


def signal_members(names, signal_number):
    for name in names:
        pid = get_pid(name)
        if pid is None:
            raise RuntimeError(f"{name} has exited unexpectedly")
        os.kill(pid, signal_number)


def wait_for_exit(names):
    def has_exited(name):
        tasks = pathlib.Path(f"/proc/{(DIRECTORY / f'{name}.pid').read_text()}/task")
        return get_pid(name) is None and (not tasks.exists() or len(list(tasks.iterdir())) <= 1)

    wait_until(lambda: all(map(has_exited, names)), f"the exit of {names}")


def kill_members(names):
    signal_members(names, signal.SIGKILL)
    wait_for_exit(names)


def wipe_disk(name):
    shutil.rmtree(DIRECTORY / name)
    (DIRECTORY / name).mkdir()


def flip_bit(file):
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 1
    file.write_bytes(content)


def clear_watermark(name):
    """A reboot has the same effect."""
    shutil.rmtree(WATERMARK_DIRECTORY / name, ignore_errors=True)
    (WATERMARK_DIRECTORY / name).mkdir(parents=True)


def block_pairs(pairs):
    (DIRECTORY / "blocked.new").write_text(json.dumps(pairs))
    (DIRECTORY / "blocked.new").rename(DIRECTORY / "blocked.json")


def find_master():
    def is_master(name):
        return (
            send_http(get_index(name), "GET", "/api/health", {}, timeout=2)
            .get("data", {})
            .get("role")
            == "master"
        )

    return wait_until(lambda: next(filter(is_master, VOTERS), None), "a master")


def fetch_metric(name, prefix):
    """Returns the sum of the coordinator's samples that start with `prefix`."""
    lines = fetch_page(get_index(name), "/metrics")[1].splitlines()
    values = [float(line.split()[-1]) for line in lines if line.startswith(prefix)]
    assert values, f"{name} has no metric with {prefix=}"
    return sum(values)


def wait_for_coordinators():
    """Skips those from which clients are diverted."""
    for index in COORDINATORS.copy():
        wait_until(lambda: run_sql("SHOW DATABASES", index), f"an answer from coordinator-{index}")


def wait_for_nodes():
    def are_nodes_online(index):
        health = send_http(index, "GET", "/api/health", {}, timeout=2)["data"]
        return health["online_backend_num"] == health["total_backend_num"] > 0

    wait_until(lambda: all(map(are_nodes_online, COORDINATORS)), "all nodes online")


def bootstrap_voters():
    processes = [
        subprocess.Popen(
            [programs.get(name, PROGRAM), "bootstrap", "--config", get_config_file(name)],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for name in VOTERS
    ]
    assert not any([process.wait() for process in processes]), "bootstrap failed"
    start_members(COORDINATOR_NAMES)
    wait_for_coordinators()


def run_program(*arguments, cwd=WORK_DIRECTORY, timeout=300):
    return subprocess.run(
        [PROGRAM, *map(str, arguments)], cwd=cwd, capture_output=True, text=True, timeout=timeout
    )


def run_command(*arguments, name=VOTERS[0], check=True):
    """Runs a command with the configuration file of the coordinator `name`."""
    result = run_program(*arguments, "--config", get_config_file(name))
    assert not check or result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
    return result


def export_for_rollback(master):
    """Follows "Going back" in cut-over.md. Returns the manifest file and the last line of output."""
    manifest_file = WORK_DIRECTORY / "rollback.jsonl"
    kill_members([name for name in COORDINATOR_NAMES if name != master])
    result = run_command("export", "--allow-stale", "--output", manifest_file, name=master)
    kill_members([master])
    last_line = result.stdout.splitlines()[-1]
    assert f"master_address={get_address(master)}" in last_line, last_line
    return manifest_file, last_line


def recover_journal(manifest_file, *options):
    """Follows recovery.md, once all voters have stopped."""
    for name in VOTERS:
        wipe_disk(name)
    bootstrap_voters()
    for step in ["fence"], ["check", "--recover", *options], ["run", "--recover", *options]:
        run_command("adopt", *step, "--manifest", manifest_file)
    wait_for_nodes()


def append_settings(name, /, **settings):
    with open(get_config_file(name), "a") as file:
        file.writelines(f"{key}={value}\n" for key, value in settings.items())


def create_cluster(node_settings=None, **settings):
    """Writes the configuration files and starts the proxy. `settings` are the coordinators'."""
    for name in MEMBERS:
        (DIRECTORY / name).mkdir(parents=True)
        listen_address = f"127.0.0.1:{get_listen_port(name)}"
        append_settings(name, data_directory=DIRECTORY / name)
        if name in NODES:
            append_settings(name, listen_address=listen_address, **node_settings or {})
            continue
        clear_watermark(name)
        append_settings(
            name,
            name=name,
            observer=str(name in OBSERVERS).lower(),
            rpc_address=get_address(name),
            rpc_listen_address=listen_address,
            peers=",".join(map(get_address, VOTERS)),
            http_address=f"127.0.0.1:{BASE_PORT + get_index(name)}",
            mysql_address=f"127.0.0.1:{BASE_PORT + 40 + get_index(name)}",
            watermark_directory=WATERMARK_DIRECTORY / name,
            snapshot_entry_count=1500,
            **settings,
        )
    block_pairs([])
    start_process(
        "proxy",
        [sys.executable, pathlib.Path(__file__).resolve().with_name("proxy.py"), DIRECTORY],
        {},
    )


def format_addresses(names):
    return ",".join(f"'{get_address(name)}'" for name in names)


def start_cluster():
    start_members(NODES)
    bootstrap_voters()
    run_sql(f"ALTER SYSTEM ADD BACKEND {format_addresses(INITIAL_NODES)}")
    wait_for_nodes()


def stop_cluster():
    kill_members([name for name in MEMBERS + ["proxy", "prometheus", "broker"] if get_pid(name)])
    shutil.rmtree(WATERMARK_DIRECTORY, ignore_errors=True)


if __name__ == "__main__":
    stop_cluster()
    if sys.argv[1] == "start":
        create_cluster()
        start_cluster()
