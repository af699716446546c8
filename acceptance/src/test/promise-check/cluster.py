"""Starts and signals the processes of the check's cluster. Usage: cluster.py start|stop"""

import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import time

from client import BASE_PORT, run_sql, send_http

WORK_DIRECTORY = pathlib.Path(os.environ["PROMISE_CHECK_DIRECTORY"])
DIRECTORY = WORK_DIRECTORY / "cluster"
WATERMARK_DIRECTORY = pathlib.Path(f"/dev/shm/yardmaster-promise-check-{BASE_PORT}")
PROGRAM = WORK_DIRECTORY / "dist/bin/yardmaster"
PROXY_OFFSET = 100
VOTERS = [f"coordinator-{index}" for index in range(3)]
NODES = [f"storage-{index}" for index in range(5)]
MEMBERS = VOTERS + NODES
# The other nodes are added under load, so that the rebalancer has work.
INITIAL_NODES = NODES[:3]


def get_index(name):
    return int(name.split("-")[1])


def get_listen_port(name):
    return BASE_PORT + (20 if name in VOTERS else 60) + get_index(name)


def get_address(name):
    return f"127.0.0.1:{get_listen_port(name) + PROXY_OFFSET}"


def get_config_file(name):
    return DIRECTORY / f"{name}.properties"


def get_pid(name):
    """Returns None unless the recorded process still runs and belongs to this cluster."""
    try:
        pid = int((DIRECTORY / f"{name}.pid").read_text())
        return pid if str(DIRECTORY) in pathlib.Path(f"/proc/{pid}/cmdline").read_text() else None
    except (OSError, ValueError):
        return None


def wait_until(condition, description, timeout=120):
    deadline, last_error = time.monotonic() + timeout, None
    while time.monotonic() < deadline:
        try:
            if result := condition():
                return result
        except Exception as error:
            last_error = error
        time.sleep(0.3)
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


def start_members(names):
    for name in names:
        native_directory = DIRECTORY / f"{name}.native"
        native_directory.mkdir(exist_ok=True)
        heap = "-Xmx512m" if name in VOTERS else "-Xms32m -Xmx200m -XX:+UseSerialGC"
        start_process(
            name,
            [
                PROGRAM,
                "coordinator" if name in VOTERS else "storage-node",
                "--config",
                get_config_file(name),
            ],
            {
                "YARDMASTER_JAVA_OPTIONS": f"{heap} -XX:TieredStopAtLevel=1"
                " -XX:ActiveProcessorCount=4",
                "ROCKSDB_SHAREDLIB_DIR": str(native_directory),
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


def wait_for_voters():
    for name in VOTERS:
        wait_until(lambda: run_sql("SHOW DATABASES", get_index(name)), f"an answer from {name}")


def wait_for_nodes():
    def are_nodes_online(name):
        health = send_http(get_index(name), "GET", "/api/health", {}, timeout=2)["data"]
        return health["online_backend_num"] == health["total_backend_num"] > 0

    wait_until(lambda: all(map(are_nodes_online, VOTERS)), "all nodes online")


def bootstrap_voters():
    processes = [
        subprocess.Popen([PROGRAM, "bootstrap", "--config", get_config_file(name)], cwd=DIRECTORY)
        for name in VOTERS
    ]
    assert not any([process.wait() for process in processes]), "bootstrap failed"
    start_members(VOTERS)
    wait_for_voters()


def start_cluster():
    shutil.rmtree(DIRECTORY, ignore_errors=True)
    for name in MEMBERS:
        (DIRECTORY / name).mkdir(parents=True)
        listen_address = f"127.0.0.1:{get_listen_port(name)}"
        if name in VOTERS:
            clear_watermark(name)
            settings = dict(
                name=name,
                rpc_address=get_address(name),
                rpc_listen_address=listen_address,
                peers=",".join(map(get_address, VOTERS)),
                http_address=f"127.0.0.1:{BASE_PORT + get_index(name)}",
                mysql_address=f"127.0.0.1:{BASE_PORT + 40 + get_index(name)}",
                watermark_directory=WATERMARK_DIRECTORY / name,
                snapshot_entry_count=1500,
            )
        else:
            settings = dict(listen_address=listen_address)
        get_config_file(name).write_text(
            "".join(
                f"{key}={value}\n" for key, value in dict(settings, data_directory=name).items()
            )
        )
    block_pairs([])
    start_process(
        "proxy",
        [sys.executable, pathlib.Path(__file__).resolve().with_name("proxy.py"), DIRECTORY],
        {},
    )
    start_members(NODES)
    bootstrap_voters()
    run_sql(
        "ALTER SYSTEM ADD BACKEND " + ",".join(f"'{get_address(name)}'" for name in INITIAL_NODES)
    )
    wait_for_nodes()


def stop_cluster():
    kill_members([name for name in MEMBERS + ["proxy"] if get_pid(name)])
    shutil.rmtree(WATERMARK_DIRECTORY, ignore_errors=True)


if __name__ == "__main__":
    stop_cluster()
    if sys.argv[1] == "start":
        start_cluster()
