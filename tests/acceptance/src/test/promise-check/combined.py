"""Runs all kinds of write, DDL and cached query on the same tables, under faults.

Usage: combined.py [recovery]

The production benchmark runs beside them with its own checker, and its tables get the DDL too.
With `recovery` it does not; instead all journals are lost at the end, and restored from a backup.

COMBINED_SECONDS  the least duration of the faults (240)
COMBINED_SCALE    the benchmark's scale (0.1)
COMBINED_FAULTS   comma-separated faults instead of FAULTS and MAINTENANCE; empty for none
"""

import itertools
import json
import os
import random
import re
import subprocess
import sys
import threading
import time

import cluster
import listings
import live_settings
import maintenance
import routine_loads
from assertions import check_equal, check_within, exit_with_counts, map_concurrently, run_checks
from client import BASE_PORT, run_sql, send_second_phase
from cluster import NODES, VOTERS, get_index
from faults import FaultInjector, divert_clients, run_until_applied
from maintenance import get_zone
from schema_changes import SchemaChanger, try_statement
from step_clients import Clients, TruncatingSender, check_events, create_tables, events
from step_model import DATABASE, PANELS, TABLES, format_probe_tag, record_event

SECONDS = int(os.environ.get("COMBINED_SECONDS", 240))
SCALE = float(os.environ.get("COMBINED_SCALE", 0.1))
HAS_RECOVERY = sys.argv[1:] == ["recovery"]
FAULTS = (
    "kill master,kill node,pause master,kill zone,isolate master,wipe node,kill follower,"
    "transfer master,isolate node,drain follower,cut_from_nodes master,pause follower,kill voters,"
    "wipe master,replace node"
)
MAINTENANCE = ["restart drained", "move node", "restart drained", "exchange nodes"]
REQUIRED_EVENTS = [
    *(f"{size} commit" for size in ("journaled", "logged", "staged")),
    *(f"{DATABASE}: {kind}" for kind in ("index", "widening", "replica count", "swap")),
    *(f"{DATABASE}: finished {kind} rewrite" for kind in ("bucket", "layout")),
    *(f"plan: {text}" for text in ("source=maintained", "Routed", "IndexSeek")),
    *("large load", "transaction COMMIT", "update", "Kafka record", "export", "truncation"),
    *([] if "COMBINED_FAULTS" in os.environ else ["safe stop", "fault: move node"]),
    *("ADMIN SET", "plan without the cache"),
    *(f"rows of {table}" for table in listings.ACTIVITY_TABLES + ["backend_latency"]),
    "process list of several coordinators",
]
# The faults continue for up to this long while one of REQUIRED_EVENTS is missing.
MAX_EXTRA_SECONDS = 180
REPORT_FILE = cluster.WORK_DIRECTORY / "production.json"
MANIFEST_FILE = cluster.WORK_DIRECTORY / "backup.jsonl"
ddl_stop, ddl_threads = threading.Event(), []
injector = FaultInjector([f"{DATABASE}.{table}" for table in TABLES])


def add_node(name):
    run_until_applied(
        f"ALTER SYSTEM ADD BACKEND '{cluster.get_address(name)}'"
        f" PROPERTIES ('tag.zone' = '{get_zone(name)}')"
    )
    injector.nodes = NODES.copy()


def start_cluster():
    cluster.heap_options.update(node="-Xmx768m -XX:+UseSerialGC", coordinator="-Xmx2g")
    cluster.create_cluster(
        dict(node_compaction_rate=1600, stale_rowset_retention="20s"), max_logged_load_bytes="4MiB"
    )
    for name in VOTERS:
        cluster.append_settings(name, zone=get_zone(name))
    cluster.start_members(NODES)
    routine_loads.start_broker()
    cluster.bootstrap_voters()
    for name in NODES:
        add_node(name)
    cluster.wait_for_nodes()


def start_benchmark():
    def format_addresses(first_port):
        return ",".join(f"127.0.0.1:{first_port + get_index(name)}" for name in VOTERS)

    # The driver's own lag matters only for latency, which this check does not judge.
    options = (
        f"--mysql {format_addresses(BASE_PORT + 40)} --http {format_addresses(BASE_PORT)}"
        f" --database production --scale {SCALE} --tables 20 --tablets 1000 --max-lag-ms 60000"
        f" --bi-queries-per-second {SCALE * 100} --selective-queries-per-second {SCALE * 300}"
        f" --preload-rows 400000 --changed-rows-per-second {SCALE * 20_000} --retry-seconds 10"
        f" --warm-up-seconds 5 --seconds {SECONDS + 15} --seed {random.randrange(1000)}"
    )
    with open(cluster.DIRECTORY / "benchmark.log", "w") as log, open(REPORT_FILE, "w") as report:
        process = subprocess.Popen(
            [cluster.PROGRAM, "benchmark", "production", *options.split()],
            env=os.environ | {"YARDMASTER_JAVA_OPTIONS": "-Xmx4g"},
            stdout=report,
            stderr=log,
        )
    return process


def start_ddl_loop(interval, function):
    ddl_threads.append(clients.start_loop(interval, function, stop=ddl_stop))


def stop_ddl():
    ddl_stop.set()
    for thread in ddl_threads:
        thread.join()
    run_until_applied("ADMIN RESET FRONTEND CONFIG ALL")


def change_production_tables():
    cluster.wait_until(
        lambda: "Warming up" in (cluster.DIRECTORY / "benchmark.log").read_text(), "the preload"
    )
    for table in "shipments", "scan_events":
        changer = SchemaChanger(
            ddl_stop, "production", table, "shipment_id", "audit_code", "weight_grams BIGINT"
        )
        start_ddl_loop(2, changer.run_change)


def pause_routine_load():
    job = f"ROUTINE LOAD FOR {DATABASE}.{random.choice(TABLES)}_feed"
    try_statement("PAUSE", f"PAUSE {job}")
    time.sleep(2)
    cluster.wait_until(lambda: try_statement("RESUME", f"RESUME {job}"), f"RESUME {job}")


def export_manifest():
    arguments = "export", "--output", MANIFEST_FILE
    result = cluster.run_command(*arguments, name=random.choice(VOTERS), check=False)
    record_event(export=result.stdout + result.stderr)
    events["export" if result.returncode == 0 else f"export error: {result.stderr:.130}"] += 1
    check_equal("rejected exports", list(cluster.WORK_DIRECTORY.glob("*.rejected")), [])


def sample_plans():
    """Counts evidence that the answers come from the mechanisms under test."""
    tag = format_probe_tag(1, clients.senders[1].last_step)
    for text in PANELS["join"], f"SELECT grams FROM {DATABASE}.scans WHERE tag = '{tag}'":
        try:
            plan = str(run_sql(f"EXPLAIN ANALYZE {text}"))
        except Exception:
            continue
        record_event(plan=plan)
        events.update(
            f"plan: {s}" for s in ("source=maintained", "Routed", "IndexSeek") if s in plan
        )


def list_faults():
    """A run is too short for all faults, so MAINTENANCE alternates with the first of them."""
    faults = list(filter(None, os.environ.get("COMBINED_FAULTS", FAULTS).split(",")))
    random.shuffle(faults)
    if "COMBINED_FAULTS" not in os.environ:
        for index, fault in enumerate(MAINTENANCE):
            faults.insert(2 * index + 1, fault)
    return faults


def inject_faults():
    deadline = time.monotonic() + SECONDS
    for fault in itertools.cycle(list_faults()):
        time.sleep(random.uniform(1, 5))
        extra_seconds = 0 if all(map(events.get, REQUIRED_EVENTS)) else MAX_EXTRA_SECONDS
        if time.monotonic() > deadline + extra_seconds:
            break
        record_event(fault=fault)
        if fault == "kill zone":
            zone = get_zone(cluster.find_master())
            names = [name for name in cluster.MEMBERS if get_zone(name) == zone]
            cluster.kill_members(names)
            divert_clients(names, 8)
            cluster.start_members(names)
            cluster.wait_for_coordinators()
        elif fault == "replace node":
            names = injector.inject_fault("decommission node")
            add_node(names[0])
        elif fault == "restart drained":
            names = maintenance.restart_drained_nodes(clients, maintenance_sender)
        elif fault == "move node":
            names = maintenance.move_node()
        elif fault == "exchange nodes":
            names = maintenance.exchange_nodes()
        else:
            names = injector.inject_fault(fault)
        record_event(ended_fault=fault, members=names)
        events[f"fault: {fault}"] += 1
    time.sleep(max(0, deadline - time.monotonic()))


def check_benchmark():
    check_equal("exit status of the benchmark", benchmark.wait(), 0)
    report = json.loads(REPORT_FILE.read_text())
    print(report["volume"], report["failures"])
    print(*(cluster.DIRECTORY / "benchmark.log").read_text().splitlines()[-1:])


def check_recovery():
    """The backup has pre-commits from before DDL. Half of them commit before the journals are lost."""

    def precommit_write(size, table=None):
        sender = clients.add_sender()
        return sender, *sender.precommit_write(size, table)

    def change_table(table):
        changer = SchemaChanger(clients.stop, DATABASE, table, "shipment_id", "tag", "grams")
        changer.run_rewrite("last rewrite", "MODIFY COLUMN shipment_id DECIMAL(12, 0) NOT NULL")
        if table != "totals":
            changer.alter_table("last widening", "MODIFY COLUMN sender BIGINT")

    committed, remaining = (
        [precommit_write(size, table) for size in ("journaled", "logged") for table in TABLES]
        for _ in range(2)
    )
    map_concurrently(change_table, TABLES)
    remaining.append(precommit_write("staged"))
    committed.append(precommit_write("staged"))
    run_sql(f"ALTER SYSTEM DRAIN BACKEND {cluster.format_addresses(NODES[:1])}")
    run_sql("ADMIN SET FRONTEND CONFIG ('max_concurrent_moves' = '5')")
    run_sql("SET GLOBAL query_timeout = 777")
    cluster.run_command("export", "--output", MANIFEST_FILE)
    time.sleep(2)
    for sender, write, label in committed:
        sender.finish_precommit(write, label)
    clients.stop_and_check()
    cluster.kill_members(VOTERS)
    # The nodes can still hold what the DDL has dropped or replaced.
    cluster.recover_journal(MANIFEST_FILE, "--accept", "UNKNOWN_PARTITION")
    cluster.wait_for_coordinators()
    drained = list(maintenance.list_backends("Drained = 'true'"))
    check_equal("recovered drain", drained, [cluster.get_address(NODES[0])])
    rows = run_sql("SHOW FRONTEND CONFIG WHERE Source = 'ADMIN SET'")
    check_equal("recovered settings", [row[:2] for row in rows], [("max_concurrent_moves", "5")])
    check_equal("recovered variable", run_sql("SELECT @@global.query_timeout"), [(777,)])
    clients.check_last_steps()
    # The nodes may no longer show the outcome of the staged one.
    for _, _, label in committed[:-1]:
        reply = send_second_phase(DATABASE, label, "commit")
        check_equal(f"repeated commit: {reply}", reply.get("state"), "VISIBLE")
    for sender, write, label in remaining:
        sender.finish_precommit(write, label)
    clients.check_last_steps()


def check_replicas():
    for table in TABLES:
        check_within(
            f"equal replicas of {table}",
            lambda: all("OK" in row for row in run_sql(f"ADMIN CHECK TABLE {DATABASE}.{table}")),
        )
    check_equal("running members", list(filter(cluster.get_pid, cluster.MEMBERS)), cluster.MEMBERS)
    for name in VOTERS:
        log = (cluster.DIRECTORY / f"{name}.log").read_text()
        # A timer can fire after a stopping coordinator has terminated its executors.
        errors = re.findall(r"(?m) ERROR .*$(?!\n.*RejectedExecutionException.*Terminated)", log)
        check_equal(f"errors in the log of {name}", errors, [])


start_cluster()
benchmark = None if HAS_RECOVERY else start_benchmark()
try:
    create_tables()
    clients = Clients()
    clients.start_traffic()
    clients.start_transactions()
    routine_loads.start_jobs(clients)
    maintenance_sender = clients.add_sender()
    listings.create_user()
    start_ddl_loop(4, clients.add_sender(sender_class=TruncatingSender).run_truncation)
    for name in TABLES:
        table_changer = SchemaChanger(ddl_stop, DATABASE, name, "shipment_id", "tag", "grams")
        start_ddl_loop(1.5, table_changer.run_change)
    for interval, function in (
        (12, pause_routine_load),
        (20, export_manifest),
        (2, sample_plans),
        (2, live_settings.change_setting),
        (25, live_settings.disable_cache_briefly),
        (1, listings.check_listings),
    ):
        start_ddl_loop(interval, function)
    if benchmark:
        change_production_tables()
    print("The faults start")
    run_checks(inject_faults, stop_ddl)
    run_checks(*([check_recovery] if HAS_RECOVERY else [clients.stop_and_check, check_benchmark]))
    run_checks(check_replicas)
finally:
    if benchmark:
        benchmark.kill()
check_events(*REQUIRED_EVENTS)
exit_with_counts()
