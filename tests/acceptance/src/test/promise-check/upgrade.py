"""Follows upgrading.md from the previous release, there and back, under checked traffic."""

import time

import cluster
import routine_loads
from assertions import check_equal, exit_with_counts, get_error_number, run_checks
from client import run_sql
from cluster import VOTERS
from faults import FaultInjector, run_until_applied
from schema_changes import SchemaChanger
from step_clients import Clients, check_events, create_tables, events
from step_model import DATABASE, TABLES, record_event

PREVIOUS_PROGRAM = cluster.WORK_DIRECTORY.parent / "dist/previous/bin/yardmaster"
injector = FaultInjector([f"{DATABASE}.{table}" for table in TABLES])
open_precommits = []


def wait_for_progress():
    answer_count, load_count = events["panel answer"] + 50, events["small load"] + 5
    cluster.wait_until(
        lambda: events["panel answer"] > answer_count and events["small load"] > load_count,
        "more answers and loads",
    )


def precommit_each_size():
    """Below level 4, the size "logged" is staged too."""
    for size in "journaled", "logged", "staged":
        sender = idle_senders.pop()
        open_precommits.append((sender, *sender.precommit_write(size)))


def commit_precommits(precommits):
    for precommit in precommits:
        sender, write, label = precommit
        sender.finish_precommit(write, label)
        open_precommits.remove(precommit)
        idle_senders.append(sender)
        events["commit after a change of release"] += 1


def restart_coordinators(program):
    """Each restart has open pre-commits, and those of the first stay open until the last."""
    master, first_index = cluster.find_master(), len(open_precommits)
    precommit_each_size()
    for name in sorted(VOTERS, key=master.__eq__):
        precommit_each_size()
        record_event(restart=name, program=program)
        cluster.programs[name] = program
        injector.restart_members("drain", [name])
        cluster.wait_for_coordinators()
        wait_for_progress()
        if name != master:
            # A master of each release leads followers of the other.
            for target in name, master:
                run_until_applied(
                    f"ALTER SYSTEM TRANSFER MASTER TO '{cluster.get_address(target)}'"
                )
                wait_for_progress()
        commit_precommits(open_precommits[-3:])
    commit_precommits(open_precommits[first_index:])


def check_upgrade():
    restart_coordinators(cluster.PROGRAM)


def check_rollback():
    statement = f"ALTER TABLE {DATABASE}.scans MODIFY COLUMN grams BIGINT"
    check_equal(f"{statement} is refused", bool(get_error_number(run_sql, statement)), True)
    restart_coordinators(PREVIOUS_PROGRAM)


def check_new_level():
    """Pre-commits of the previous release outlast the new level and the DDL that it allows."""
    precommit_each_size()
    check_upgrade()
    precommit_each_size()
    run_until_applied("ALTER SYSTEM SET FEATURE LEVEL 4")
    clients.start_transactions()
    routine_loads.start_jobs(clients)
    for table in TABLES:
        changer = SchemaChanger(clients.stop, DATABASE, table, "shipment_id", "tag", "grams")
        clients.start_loop(1, changer.run_change)
    time.sleep(10)
    injector.inject_fault("kill master")
    commit_precommits(open_precommits.copy())
    time.sleep(15)


cluster.heap_options.update(node="-Xmx768m -XX:+UseSerialGC", coordinator="-Xmx2g")
cluster.programs.update(dict.fromkeys(VOTERS, PREVIOUS_PROGRAM))
cluster.create_cluster(dict(node_compaction_rate=1600, stale_rowset_retention="20s"))
routine_loads.start_broker()
cluster.start_cluster()
run_sql(f"ALTER SYSTEM ADD BACKEND {cluster.format_addresses(cluster.NODES[3:])}")
create_tables()
clients = Clients()
idle_senders = [clients.add_sender() for _ in range(9)]
clients.start_traffic()
wait_for_progress()
run_checks(check_upgrade, check_rollback, check_new_level, clients.stop_and_check)
run_checks(injector.wait_for_repair)
check_events("transaction COMMIT", "Kafka record", f"{DATABASE}: index")
exit_with_counts()
