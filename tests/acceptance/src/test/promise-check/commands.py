"""Checks the commands of cli.md, settings.md, storage-node.md, benchmark.md and simulator.md."""

import json
import os
import shutil
import signal
import subprocess

import cluster
import traffic
from assertions import check_equal, check_match, check_within, exit_with_counts, run_checks
from client import BASE_PORT, fetch_page, run_sql
from cluster import CHECKOUT, NODES, VOTERS, WORK_DIRECTORY, run_program

LOCAL_OPTIONS = [
    "--base-port",
    BASE_PORT,
    "--coordinator-jvm-option=-Xmx512m",
    "--coordinator-jvm-option=-XX:TieredStopAtLevel=1",
    "--node-jvm-option=-XX:TieredStopAtLevel=1",
]


def check_settings():
    check_equal(
        "settings.md is current",
        run_program("settings", "--format", "markdown").stdout
        == (CHECKOUT / "docs/settings.md").read_text(),
        True,
    )
    for command, name, setting, expected in [
        ("coordinator", VOTERS[0], "unknown_setting=1", "unknown_setting"),
        ("coordinator", VOTERS[0], "drain_timeout=soon", "drain_timeout"),
        ("storage-node", NODES[0], "unknown_setting=1", "unknown_setting"),
        ("storage-node", NODES[0], "report_interval=soon", "report_interval"),
    ]:
        file = WORK_DIRECTORY / "invalid.properties"
        file.write_text(cluster.get_config_file(name).read_text() + setting)
        result = run_program(command, "--config", file)
        check_equal(
            f"{command} with {setting}: {result.stderr}",
            (result.returncode != 0, [expected in line for line in result.stderr.splitlines()]),
            (True, [True]),
        )


def check_empty_voters():
    """Without `bootstrap`, even all voters together create no cluster."""
    cluster.start_members(VOTERS)
    for index in range(len(VOTERS)):
        status, _ = cluster.wait_until(lambda: fetch_page(index, "/api/ready"), "open ports")
        check_equal("/api/ready of an empty voter", status, 503)
    cluster.kill_members(VOTERS)


def check_local_cluster():
    directory = WORK_DIRECTORY / "local"

    def run_cluster_command(*arguments):
        result = run_program("cluster", *arguments, "--directory", directory)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def fetch_members():
        status = json.loads(run_cluster_command("status", "--json"))
        return status["coordinators"] + status["nodes"]

    def check_node_refuses_start(description, pattern):
        """Uses a free port, so that only the data directory can cause the refusal."""
        file = WORK_DIRECTORY / "second-node.properties"
        original = (directory / "conf/storage-1.properties").read_text()
        file.write_text(f"{original}\nlisten_address=127.0.0.1:{BASE_PORT + 199}\n")
        result = run_program("storage-node", "--config", file, cwd=directory, timeout=30)
        check_match(description, (result.returncode != 0, result.stderr), f"(?i)True.*({pattern})")

    try:
        run_cluster_command("start", "--observers", 1, "--nodes", 3, *LOCAL_OPTIONS)
        traffic.create_table()
        clients, members = traffic.Traffic(), fetch_members()
        check_equal(
            "roles",
            sorted(member["role"] for member in members[:4]),
            ["follower", "follower", "master", "observer"],
        )
        url = f"http://{members[3]['http']}/api/traffic/parcels/_stream_load"
        check_match(
            "curl",
            subprocess.check_output(
                "curl -s --noproxy * -u root: -T -".split() + [url],
                input=traffic.format_body(-1),
                text=True,
            ),
            '"Success"',
        )
        check_node_refuses_start("second process on a node's directory", "another process")
        os.kill(members[0]["pid"], signal.SIGKILL)
        os.kill(members[-1]["pid"], signal.SIGKILL)
        check_within(
            "pid of a stopped member",
            lambda: [member["pid"] for member in fetch_members()].count(None) == 2,
        )
        for member in members[0], members[-1]:
            shutil.rmtree(member["data_directory"])
            os.mkdir(member["data_directory"])
        run_cluster_command("start")
        check_within(
            "the emptied node is refilled",
            lambda: all("OK" in row for row in run_sql("ADMIN CHECK TABLE traffic.parcels", 0)),
        )
        clients.stop_and_check()
        os.kill(members[3]["pid"], signal.SIGSTOP)
        check_equal("role of a paused member", fetch_members()[3]["role"], "unavailable")
    finally:
        run_cluster_command("stop")
    check_equal("pids after `cluster stop`", {member["pid"] for member in fetch_members()}, {None})
    cluster.flip_bit(directory / "storage-1/checkpoint")
    check_node_refuses_start("node with a damaged checkpoint", "checkpoint")


def check_benchmark():
    """Checks the report's form and its verdict, and no figure."""
    options = "--profile ci --tablets 600 --tables 6 --warm-up-seconds 3 --seconds 15 --scenario random-faults --faults KILL,PAUSE"
    result = run_program(
        "benchmark", *options.split(), "--directory", WORK_DIRECTORY / "benchmark", *LOCAL_OPTIONS
    )
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    check_equal("violations", bool(report["violations"]), False)
    check_equal("answers were verified", report["answers_verified"] > 0, True)
    check_equal("stale orders were refused", any(report["stale_orders_refused"].values()), True)
    fields = "load_p99_ms query_p99_ms sustained rowsets longest_stall_ms footprints roofline resources driver_lag_ms answers_undecided"
    check_equal("missing fields", set(fields.split()) - report.keys(), set())


def check_simulator():
    def run_simulator(*arguments, **environment):
        return subprocess.check_output(
            [CHECKOUT / "bin/simulate", *arguments], env={**os.environ, **environment}
        )

    run_simulator("--seeds", "8", YARDMASTER_SKIP_BUILD="")
    first, repeated, other = [
        run_simulator("--trace", seed, YARDMASTER_SKIP_BUILD="1") for seed in ("42", "42", "43")
    ]
    check_equal(
        "equal traces of (the same seed, another seed)",
        (first == repeated, first == other),
        (True, False),
    )


cluster.create_cluster()
run_checks(
    check_settings,
    check_empty_voters,
    cluster.stop_cluster,
    check_local_cluster,
    check_benchmark,
    check_simulator,
)
exit_with_counts()
