"""Loses the journal of an adopted tier under load, before and after its cut-over is final."""

import cluster
import precommit
import traffic
from assertions import check_equal, check_match, exit_with_counts, run_checks
from client import run_sql
from cluster import NODES, VOTERS, WORK_DIRECTORY, run_command
from legacy import TABLE_ID, LegacyCoordinator, read_manifest, select_lines, write_manifest
from node_client import fetch_node_info
from precommit import JOURNALED, STAGED, Precommit

MANIFEST = WORK_DIRECTORY / "manifest.jsonl"


def adopt_tier():
    cluster.create_cluster(max_concurrent_moves=0, max_logged_load_bytes=0)
    cluster.start_members(NODES[:4])
    cluster.bootstrap_voters()
    cluster.wait_until(lambda: all(map(fetch_node_info, NODES[:4])), "the nodes' start")
    legacy = LegacyCoordinator()
    assert legacy.load_rows(0) == "Success"
    write_manifest(MANIFEST, legacy.export_lines())
    for step in "fence", "run":
        run_command("adopt", step, "--manifest", MANIFEST)
    cluster.wait_for_nodes()


def check_export(version, tablet_counter_partitions, journaled_labels):
    """`tablet_counter_partitions` has pairs of a table id and a partition name."""
    run_command("export", "--output", MANIFEST)
    lines = read_manifest(MANIFEST)
    check_equal("format_version", lines[0]["format_version"], version)
    check_equal(
        "partitions with tablet counters",
        [
            (line["table_id"], line["name"])
            for line in select_lines(lines, "partition")
            if line["tablets"][0].get("visible_version")
        ],
        tablet_counter_partitions,
    )
    check_equal(
        "journaled pre-commits",
        {line["label"] for line in select_lines(lines, "transaction") if line.get("rows")},
        journaled_labels,
    )


def check_final_state(expected):
    rows = run_sql(f"SHOW FRONTENDS WHERE CutOverFinal = '{expected}'")
    check_equal(f"coordinators with CutOverFinal={expected}", len(rows), len(VOTERS))


def kill_voters_under_load():
    """Stops the clients, because a retry of a label that the manifest lacks would duplicate rows."""
    clients.wait_for_progress()
    cluster.kill_members(VOTERS)
    clients.stop_threads()


def check_recovery(loads, *options):
    cluster.recover_journal(MANIFEST, *options)
    clients.start_threads()
    check_equal("label of the previous coordinator", traffic.load_rows(0), "FINISHED")
    for load in loads:
        load.check_commit()
    clients.wait_for_progress()


def check_before_finalization():
    loads = [Precommit("small_before", JOURNALED), Precommit("large_before", STAGED)]
    check_export(1, [], set())
    kill_voters_under_load()
    check_recovery(loads)
    check_final_state("false")


def check_after_finalization():
    run_sql("ALTER SYSTEM FINALIZE CUTOVER")
    # Each later load spans both layouts of version counters.
    clients.stop_threads()
    run_sql(
        "INSERT OVERWRITE TABLE traffic.parcels PARTITION (p0)"
        " SELECT * FROM traffic.parcels PARTITION (p0)"
    )
    clients.start_threads()
    loads = [Precommit("small_after", JOURNALED), Precommit("large_after", STAGED)]
    ambiguous = Precommit("ambiguous", JOURNALED)
    check_export(3, [(TABLE_ID, "p0")], {"small_after", "ambiguous"})
    ambiguous.check_commit()
    kill_voters_under_load()
    result = run_command("adopt", "check", "--recover", "--manifest", MANIFEST, check=False)
    check_match("a commit after the export", result.stdout, "AMBIGUOUS_TRANSACTION")
    check_recovery(loads, "--accept", "AMBIGUOUS_TRANSACTION")
    check_equal("abort", ambiguous.send_operation("abort").get("status"), "Success")
    precommit.check_visible_rows()
    check_final_state("true")


adopt_tier()
precommit.create_table()
clients = traffic.Traffic()
run_checks(check_before_finalization, check_after_finalization, clients.stop_and_check)
exit_with_counts()
