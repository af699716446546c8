"""Follows cut-over.md under load: from legacy.py to Yardmaster, and back."""

import re

import cluster
import traffic
from assertions import (
    check_equal,
    check_match,
    check_sql,
    check_within,
    exit_with_counts,
    get_error_number,
)
from client import connect, fetch_load_state, run_sql, send_second_phase
from cluster import NODES, VOTERS, WORK_DIRECTORY
from legacy import COLUMN_IDS, LegacyCoordinator, select_lines, write_manifest
from node_client import define_replica, fetch_node_info, fetch_replicas, protocol

LIVE_NODES, DOWN_NODE = NODES[:3], NODES[3]
# The ids of the loads that are in a special state during the cut-over or the rollback.
TO_COMMIT, TO_ABORT, UNPUBLISHED, UNLISTED, DIVERGENT, ROLLED_BACK = range(-6, 0)


def run_adoption(step, lines):
    """Returns whether the step succeeded, and its output."""
    file = write_manifest(WORK_DIRECTORY / "manifest.jsonl", lines)
    result = cluster.run_command("adopt", step, "--manifest", file, check=False)
    return result.returncode == 0, result.stdout + result.stderr


def check_adoption(step, lines, pattern):
    check_match(f"adopt {step}", run_adoption(step, lines), rf"^\(True.*{pattern}")


def fetch_node_states():
    return {
        (name, replica.replica_id): (replica.max_version, list(replica.staged_txn_ids))
        for name in LIVE_NODES
        for replica in fetch_replicas(name)
    }


def check_fence(txn_id):
    """Each kind of order of the old coordinator is refused, and changes nothing."""
    states = fetch_node_states()
    partition, tablet = legacy.list_tablets()[0]
    key = dict(tablet_id=tablet["id"], replica_id=tablet["replicas"][0]["id"])
    versions = [dict(partition_id=partition["id"], version=9999)]
    for method, body in dict(
        create_replicas=define_replica(
            COLUMN_IDS, table_id=1, partition_id=2, tablet_id=3, replica_id=4
        ),
        drop_replicas=dict(replicas=[key]),
        abort_transactions=dict(txn_ids=[txn_id]),
        publish_versions=dict(transactions=[dict(txn_id=txn_id, partitions=versions)]),
        set_compaction_limits=dict(limits=versions),
        clone_replica=dict(
            key,
            version=2,
            source_address=cluster.get_address(NODES[1]),
            source_node_id=2,
            source_replica_id=tablet["replicas"][1]["id"],
            timeout_millis=1000,
        ),
    ).items():
        check_equal(
            f"stale {method}", legacy.call_node(1, **{method: body}).status, protocol.STALE_EPOCH
        )
    check_equal("stale heartbeat", legacy.send_heartbeat(1), protocol.STALE_EPOCH)
    check_equal("stale write", legacy.stage_load(UNLISTED), None)
    check_equal("replicas after the stale orders", fetch_node_states(), states)


def parse_epoch(output):
    return int(re.findall(r"epoch=(\d+)", output)[-1])


def check_abandoned_fence():
    """Before `adopt run`, a higher epoch is all that the old coordinator needs."""
    legacy.register_nodes(parse_epoch(run_adoption("fence", rehearsal_lines)[1]) + 1)
    clients.wait_for_progress()


def check_findings():
    """Each edit applies to the first line of its type, and must stop `adopt run`."""
    edits = [
        ("ERROR WRONG_NODE", "header", lambda line: line.update(cluster_id=1)),
        ("ERROR WRONG_SCHEMA", "table", lambda line: line["column_ids"].update(n=1, id=0)),
        ("ERROR WRONG_ROUTING", "partition", lambda line: line["tablets"].reverse()),
        ("ERROR WRONG_ROUTING", "partition", lambda line: line.update(values="[('7'), ('8'))")),
        ("ERROR UNKNOWN_TABLET", "partition", lambda line: line["tablets"].pop()),
        ("RISK EMPTY_PASSWORD", "user", lambda line: line.pop("password_hash")),
        ("unknown_field", "node", lambda line: line.update(unknown_field=1)),
        ("format_version", "header", lambda line: line.update(format_version=5)),
    ]
    manifests = [("ERROR UNEXPLAINED_VERSION", rehearsal_lines)]
    for expected, line_type, edit_line in edits:
        lines = legacy.export_lines()
        edit_line(select_lines(lines, line_type)[0])
        manifests.append((expected, lines))
    *other_lines, partition = [
        line for line in final_lines if line["type"] not in ("label", "transaction")
    ]
    manifests += [
        ("RISK UNKNOWN_PARTITION", other_lines),
        ("ERROR MISSING_VERSION", other_lines + [dict(partition, visible_version=9999)]),
    ]
    for expected, lines in manifests:
        check_match("a wrong manifest", run_adoption("run", lines), rf"^\(False.*{expected}")
    cluster.kill_members(NODES[:1])
    check_match(
        "two nodes down", run_adoption("run", final_lines), r"^\(False.*RISK TOO_FEW_REPLICAS"
    )
    cluster.start_members(NODES[:1])
    cluster.wait_until(lambda: fetch_node_info(NODES[0]), "the node's start")
    check_adoption("fence", rehearsal_lines, "Fenced 3 nodes")


def return_divergent_node():
    """The old coordinator reaches the unfenced node first, and publishes one more version there."""
    cluster.block_pairs([(name, DOWN_NODE) for name in VOTERS])
    cluster.start_members([DOWN_NODE])
    cluster.wait_until(lambda: legacy.send_heartbeat(4) == protocol.OK, "the registration")
    divergent = legacy.precommit_load(DIVERGENT, legacy.lines[0]["next_txn_id"])
    legacy.commit_transaction(divergent)
    # The node may also have missed a load before its stop, during the abandoned fence.
    contiguous_version = min(replica.contiguous_version for replica in fetch_replicas(DOWN_NODE))
    for transaction in legacy.published_transactions + legacy.list_committed_transactions():
        if transaction["partitions"][0]["version"] > contiguous_version:
            legacy.write_rows(int(transaction["label"][1:]), transaction["txn_id"])
            legacy.publish_transaction(transaction)
    replicas = fetch_replicas(DOWN_NODE)
    check_equal(
        "divergent versions",
        {replica.contiguous_version for replica in replicas},
        {divergent["partitions"][0]["version"]},
    )
    cluster.block_pairs([])
    old_ids = {replica.replica_id for replica in replicas}
    check_within(
        "divergent replicas are replaced",
        lambda: all(replica.replica_id not in old_ids for replica in fetch_replicas(DOWN_NODE)),
    )
    check_within(
        "replicas are equal",
        lambda: all("OK" in row for row in run_sql("ADMIN CHECK TABLE traffic.parcels")),
    )


def check_adopted_catalog():
    analyst, root = connect(1, "analyst", "old", "traffic"), connect(2, database="traffic")
    for v in range(4):
        check_sql(analyst, f"SELECT * FROM first_load WHERE v = {v}", [(v,)])
    check_sql(analyst, "DROP TABLE parcels", 1142)
    check_equal("password of the replaced user", get_error_number(connect, 1, "analyst"), 1045)
    check_sql(connect(1, "unlisted"), "SELECT * FROM traffic.first_load WHERE v = 0", [(0,)])
    check_sql(root, "ALTER TABLE parcels ADD COLUMN added INT NOT NULL DEFAULT '1'")
    check_sql(root, "SELECT DISTINCT added FROM parcels", [(1,)])
    for load_id in 1, UNPUBLISHED:
        check_equal(f"old label of {load_id=}", traffic.load_rows(load_id), "FINISHED")
    check_special_loads(traffic.count_rows(), {UNPUBLISHED})
    for load_id, operation in (TO_COMMIT, "commit"), (TO_ABORT, "abort"):
        check_equal(
            "adopted pre-commit", fetch_load_state("traffic", f"l{load_id}"), "PRECOMMITTED"
        )
        check_equal(
            operation,
            send_second_phase("traffic", f"l{load_id}", operation).get("status"),
            "Success",
        )


def check_special_loads(row_counts, expected):
    check_equal(
        "visible special loads", {load_id for load_id in row_counts if load_id < 0}, expected
    )


def route_traffic(coordinator):
    """With None, the client ports are closed."""

    def refuse_query():
        raise ConnectionRefusedError

    clients.load_rows = coordinator.load_rows if coordinator else lambda load_id: "NotSent"
    clients.count_rows = coordinator.count_rows if coordinator else refuse_query


(WORK_DIRECTORY / "secret").write_text("0123456789abcdef" * 4)
cluster.create_cluster(
    dict(report_interval="3s"),
    cluster_secret_file=WORK_DIRECTORY / "secret",
    max_concurrent_moves=0,
)
cluster.start_members(NODES[:4])
cluster.wait_until(lambda: all(map(fetch_node_info, NODES[:4])), "the nodes' start")
legacy = LegacyCoordinator()
clients = traffic.Traffic(legacy.load_rows, legacy.count_rows)
clients.wait_for_progress()

# Before the cut-over.
rehearsal_lines = legacy.export_lines()
clients.wait_for_progress(3)
_, output = run_adoption("check", rehearsal_lines)
check_equal(
    f"rehearsal {output}",
    set(re.findall(r"(?:ERROR|RISK) (\w+)", output)),
    {"NOT_FENCED", "UNEXPLAINED_VERSION"},
)
cluster.bootstrap_voters()
for user in "analyst", "unlisted":
    run_sql(f"CREATE USER {user} DEFAULT ROLE 'admin'")
check_abandoned_fence()
old_labels = select_lines(rehearsal_lines, "label")
check_adoption(
    "preload",
    [line for line in rehearsal_lines if line["type"] in ("header", "database", "label")],
    "Imported",
)
txn_ids = {
    load_id: legacy.stage_load(load_id) for load_id in (TO_COMMIT, TO_ABORT, UNPUBLISHED, UNLISTED)
}
for load_id in TO_COMMIT, TO_ABORT:
    legacy.precommit_load(load_id, txn_ids[load_id])
cluster.kill_members([DOWN_NODE])
clients.wait_for_progress()

# The cut-over.
check_adoption("fence", rehearsal_lines, "Fenced 3 nodes")
check_fence(txn_ids[UNPUBLISHED])
legacy.commit_transaction(legacy.precommit_load(UNPUBLISHED, txn_ids[UNPUBLISHED]))
route_traffic(None)
final_lines = [line for line in legacy.export_lines() if line not in old_labels[:-3]]
check_findings()
replica_keys = fetch_node_states().keys()
check_adoption("run", final_lines, "NOTICE UNREACHED_NODE.*NOTICE UNLISTED_TRANSACTION")
route_traffic(traffic)
check_adoption("run", final_lines, "already adopted")
check_equal("replicas after the adoption", fetch_node_states().keys(), replica_keys)
check_adopted_catalog()
cluster.run_command("adopt", "abort", txn_ids[UNLISTED])
check_within(
    "unlisted rows are discarded",
    lambda: all(txn_ids[UNLISTED] not in staged for _, staged in fetch_node_states().values()),
)
return_divergent_node()
check_special_loads(traffic.count_rows(), {UNPUBLISHED, TO_COMMIT})

# Going back, with partitions that Yardmaster has created.
clients.stop_threads()
run_sql("INSERT OVERWRITE TABLE traffic.parcels SELECT * FROM traffic.parcels")
clients.start_threads()
check_equal("pre-commit", traffic.load_rows(ROLLED_BACK, two_phase_commit="true"), "Success")
master = cluster.find_master()
cluster.wait_until(
    lambda: cluster.fetch_metric(master, "yardmaster_cluster_repair_pending_tablets") == 0,
    "no pending repair",
)
clients.wait_for_progress()
manifest_file, last_line = cluster.export_for_rollback(master)
legacy.import_manifest(manifest_file, parse_epoch(last_line) + 1)
check_special_loads(legacy.count_rows(), {UNPUBLISHED, TO_COMMIT})
for transaction in select_lines(legacy.lines, "transaction"):
    legacy.commit_transaction(transaction)
route_traffic(legacy)
clients.stop_and_check()
check_equal("replies to all labels", set(map(legacy.load_rows, clients.visible_ids)), {"FINISHED"})
check_special_loads(legacy.count_rows(), {UNPUBLISHED, TO_COMMIT, ROLLED_BACK})
exit_with_counts()
