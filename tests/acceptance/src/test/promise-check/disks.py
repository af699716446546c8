"""Replaces disks under pre-committed loads, while other clients load and query.

Usage: disks.py [adopted]
"""

import json
import re
import sys
import time

import cluster
import precommit
import traffic
from assertions import check_equal, check_within, exit_with_counts, run_checks
from client import COORDINATORS, fetch_page, run_sql
from cluster import INITIAL_NODES, NODES, VOTERS
from faults import FaultInjector, list_members
from node_client import fetch_replicas
from precommit import JOURNALED, LOGGED, STAGED, Precommit

HAS_REDO_LOGS = sys.argv[1:] != ["adopted"]
injector = FaultInjector(["traffic.parcels", precommit.TABLE])


def replace_disks(names):
    """Waits for the visible versions after each disk, but not for pre-committed loads."""
    for name in names:
        injector.restart_members("wipe", [name])
        cluster.wait_for_coordinators()
        cluster.wait_for_nodes()
        clients.wait_for_progress(5)


def count_missing_copies():
    rows = run_sql(f"SHOW REPLICA STATUS FROM {precommit.TABLE}")
    return sum("PRECOMMIT_MISSING" in row for row in rows)


def count_pending_tablets():
    return cluster.fetch_metric(cluster.find_master(), "yardmaster_cluster_repair_pending_tablets")


def has_shared_redo_log():
    pages = [fetch_page(index, "/metrics")[1] for index in COORDINATORS]
    return re.search(r"(?m)^yardmaster_load_redo_log_bytes_total\S* [1-9]", "".join(pages))


def check_regained_copies():
    staged = Precommit("regained", STAGED)
    replace_disks(INITIAL_NODES[:1])
    injector.inject_fault("kill master")
    check_repair()
    replace_disks(INITIAL_NODES[1:2])
    staged.check_commit()
    check_repair()


def check_repair():
    check_within("the repair", lambda: count_missing_copies() == count_pending_tablets() == 0)


def check_all_disks():
    journaled, staged = Precommit("journaled", JOURNALED), Precommit("staged", STAGED)
    logged = Precommit("logged", LOGGED)
    check_equal("the load is logged", bool(has_shared_redo_log()), True)
    for name in INITIAL_NODES + VOTERS:
        replace_disks([name])
        check_repair()
    journaled.check_commit()
    logged.check_commit()
    staged.check_commit()


def check_one_remaining_copy():
    staged = Precommit("one_copy", STAGED)
    replace_disks(INITIAL_NODES[:1])
    injector.inject_fault("kill master")
    check_within("PRECOMMIT_MISSING after a failover", lambda: count_missing_copies() == 2)
    check_within("both tablets are pending", lambda: count_pending_tablets() == 2, 30)
    replace_disks(INITIAL_NODES[1:2])
    staged.check_commit()
    check_repair()


def check_lost_copies():
    staged = Precommit("lost", STAGED)
    replace_disks(INITIAL_NODES + VOTERS)
    reply = staged.send_operation("commit")
    check_equal(
        f"commit without a copy: {reply}",
        (reply.get("status"), reply.get("state")),
        ("Fail", "PRECOMMITTED"),
    )
    check_equal("abort", staged.send_operation("abort").get("status"), "Success")
    Precommit(staged.label, STAGED).check_commit()


def check_decommissioning():
    staged, leaving = Precommit("decommissioned", STAGED), INITIAL_NODES[:2]
    logged = Precommit("logged_decommissioned", LOGGED) if HAS_REDO_LOGS else None
    run_sql(f"ALTER SYSTEM ADD BACKEND {cluster.format_addresses(NODES[3:])}")
    cluster.wait_for_nodes()
    run_sql(f"ALTER SYSTEM DECOMMISSION BACKEND {cluster.format_addresses(leaving)}")
    cluster.wait_until(lambda: all(map(fetch_replicas, NODES[3:])), "replicas on the new nodes")

    def count_leaving_nodes():
        return len(set(leaving) & set(list_members("SHOW BACKENDS")))

    if HAS_REDO_LOGS:
        check_within("both nodes leave before the commit", lambda: count_leaving_nodes() == 0)
        logged.check_commit()
    else:
        time.sleep(8)
        check_equal("nodes that wait for the pre-commit", count_leaving_nodes(), 2)
    staged.check_commit()
    check_within("both nodes leave", lambda: count_leaving_nodes() == 0)
    injector.wait_for_repair()
    precommit.check_visible_rows()


def adopt_empty_tier():
    """A manifest of version 1 leaves the cut-over reversible."""
    manifest_file, _ = cluster.export_for_rollback(cluster.find_master())
    header, *lines = manifest_file.read_text().splitlines()
    fields = json.loads(header) | {"format_version": 1}
    del fields["epoch"], fields["journal_index"]
    manifest_file.write_text("\n".join([json.dumps(fields), *lines, ""]))
    cluster.recover_journal(manifest_file)


cluster.create_cluster(max_logged_load_bytes="1MiB")
cluster.start_cluster()
if not HAS_REDO_LOGS:
    adopt_empty_tier()
traffic.create_table()
precommit.create_table()
clients = traffic.Traffic()
Precommit("first", STAGED).check_commit()
clients.wait_for_progress(5)
if HAS_REDO_LOGS:
    run_checks(check_regained_copies, check_all_disks)
else:
    run_checks(check_one_remaining_copy, check_lost_copies)
run_checks(check_decommissioning, clients.stop_and_check)
exit_with_counts()
