"""Checks promise 5, and the timeouts and resource limits, while other clients load and query."""

import collections
import concurrent.futures
import signal
import time

import pymysql

import cluster
import traffic
from assertions import (
    check_equal,
    check_match,
    check_sql,
    check_within,
    execute_sql,
    exit_with_counts,
    get_error_number,
    map_concurrently,
    run_checks,
)
from client import connect, fetch_load_state, get_status, run_sql, send_load, send_second_phase
from cluster import DIRECTORY, INITIAL_NODES, NODES, VOTERS, fetch_metric, get_index
from node_client import fetch_node_info, protocol, send_order

MAX_CONNECTIONS, WIDE_ROW_COUNT = 80, 200_000
SMALL_SPILL_INDEX = 2
EXPORT = "SELECT k, repeat(s, 4) FROM wide"
ENDLESS_QUERY = "SELECT count(*) FROM wide a, wide b WHERE a.k + b.k < 0"
executor = concurrent.futures.ThreadPoolExecutor()


def create_table(name, bucket_count=2):
    run_sql(
        f"CREATE TABLE traffic.{name} (k INT, s STRING) DUPLICATE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS {bucket_count}"
    )


def connect_uncached(**options):
    return connect(0, database="traffic", init_command="SET enable_result_cache = false", **options)


def start_export(*statements, **options):
    """Returns a cursor whose result is not read yet."""
    cursor = connect_uncached(cursorclass=pymysql.cursors.SSCursor, **options).cursor()
    for statement in *statements, EXPORT:
        cursor.execute(statement)
    return cursor


def read_export(cursor):
    """Returns "complete", "wrong" or "error"."""
    try:
        keys = sorted(row[0] for row in cursor.fetchall_unbuffered())
        return "complete" if keys == list(range(WIDE_ROW_COUNT)) else "wrong"
    except pymysql.MySQLError:
        cursor._result.unbuffered_active = False
        return "error"


def close_exports(cursors):
    for cursor in cursors:
        cursor._result.unbuffered_active = False
        cursor.connection.close()
    check_within(
        "disconnects free the memory",
        lambda: fetch_metric(VOTERS[0], 'yardmaster_admission_used{resource="queries"}') == 0,
    )


def check_first_heartbeats():
    """Once a new master logs their end, every node refuses the old master's epoch."""
    master = cluster.find_master()

    def count_log_lines():
        logs = [(DIRECTORY / f"{name}.log").read_text() for name in VOTERS if name != master]
        return "".join(logs).count("The first heartbeats to all 3 nodes have ended")

    line_count = count_log_lines()
    old_infos = {name: fetch_node_info(name) for name in INITIAL_NODES}
    cluster.signal_members([master], signal.SIGSTOP)
    try:
        cluster.wait_until(lambda: count_log_lines() > line_count, "the log line", interval=0.005)
        for name, info in old_infos.items():
            reply = send_order(name, info, abort_transactions=dict(txn_ids=[2**62]))
            check_equal(f"order of the old epoch to {name}", reply.status, protocol.STALE_EPOCH)
    finally:
        cluster.signal_members([master], signal.SIGCONT)


def start_unpublishable_load(table, headers):
    """A follower writes a large load itself, and the master is cut off from the nodes."""
    clients.wait_for_progress()
    create_table(table)
    master = cluster.find_master()

    def generate_body():
        yield f"1\t{'x' * 1000}\n".encode() * 3000
        cluster.block_pairs([(master, node) for node in NODES])
        time.sleep(0.3)

    index = (get_index(master) + 1) % len(VOTERS)
    return executor.submit(send_load, "traffic", table, headers, generate_body(), index)


def check_publish_by_successor():
    load = start_unpublishable_load("transferred", {"label": "transferred"})
    check_match("reply", get_status(load.result()), "^(Success|Publish Timeout)$")
    check_within(
        "visible while the old master is cut off",
        lambda: fetch_load_state("traffic", "transferred") == "VISIBLE",
    )
    cluster.block_pairs([])
    cluster.wait_for_nodes()
    check_sql(root, "SELECT count(*) FROM transferred", [(3000,)])


def check_publish_timeout():
    headers = {"label": "late"}
    load = start_unpublishable_load("unpublished", headers)
    check_within("the commit", lambda: fetch_load_state("traffic", "late") == "COMMITTED", 20)
    # The master hands over after a few seconds, and its successor must not publish either.
    cluster.block_pairs([(voter, node) for voter in VOTERS for node in NODES])
    check_equal("reply", get_status(load.result()), "Publish Timeout")
    check_equal(
        "reply to the retry",
        get_status(send_load("traffic", "unpublished", headers, "2\ta")),
        "RUNNING",
    )
    check_equal("load state", fetch_load_state("traffic", "late"), "COMMITTED")
    check_sql(root, "SELECT count(*) FROM unpublished", [(0,)])
    check_equal(
        "listed partitions",
        len(
            run_sql(
                "SHOW PARTITIONS FROM traffic.unpublished WHERE CommittedVersion > VisibleVersion"
            )
        ),
        1,
    )
    cluster.block_pairs([])
    check_within("visible by itself", lambda: fetch_load_state("traffic", "late") == "VISIBLE")
    check_sql(root, "SELECT count(*) FROM unpublished", [(3000,)])
    cluster.wait_for_nodes()


def check_load_memory():
    create_table("bulk")

    def send_bulk_load(k):
        def generate_body():
            for _ in range(10):
                yield f"{k}\t{'x' * 1000}\n".encode() * 100
                time.sleep(0.8)

        return send_load("traffic", "bulk", {"label": f"bulk{k}"}, generate_body(), 0)

    replies = map_concurrently(send_bulk_load, range(80))
    outcomes = collections.Counter(
        (reply["Status"], bool(reply.get("Retryable"))) for reply in replies
    )
    print("load memory", dict(outcomes))
    check_equal("outcomes", set(outcomes), {("Success", False), ("Fail", True)})
    refused_key = [reply["Status"] for reply in replies].index("Fail")
    replies[refused_key] = send_bulk_load(refused_key)
    check_equal("retry of a refused label", replies[refused_key]["Status"], "Success")
    check_sql(
        root,
        "SELECT k, count(*) FROM bulk GROUP BY k ORDER BY k",
        [(k, 1000) for k, reply in enumerate(replies) if reply["Status"] == "Success"],
    )


def check_export_rate():
    """Checks only the lower bound, which a slow machine cannot violate."""
    start = time.monotonic()
    cursors = map_concurrently(lambda _: start_export(), range(9))
    seconds = time.monotonic() - start
    print(f"9 exports started in {seconds:.2f} s")
    check_equal("at most four exports start in a second", seconds >= 2, True)
    close_exports(cursors)


def check_slow_readers():
    """The unread results are several times the coordinator's heap.

    An export that does not fit waits for three minutes before its refusal, so all start together.
    """
    cursors, expiring_cursor = [], start_export("SET net_write_timeout = 1")

    def try_export(_):
        return get_error_number(lambda: cursors.append(start_export(read_timeout=240)))

    def check_other_clients():
        clients.wait_for_progress(60)
        check_sql(connect_uncached(), "SELECT count(k) FROM wide", [(WIDE_ROW_COUNT,)])

    exports = executor.submit(map_concurrently, try_export, range(40))
    check_other_clients()
    errors = exports.result()
    print("slow readers by error", dict(collections.Counter(errors)))
    check_equal("errors other than overload", set(errors) - {None, 1041}, set())
    check_other_clients()
    check_equal("resumed export", read_export(cursors.pop()), "complete")
    check_equal("export after net_write_timeout", read_export(expiring_cursor), "error")
    close_exports(cursors)


def check_large_sorts():
    """One sort fits in the coordinator's query memory, and six do not."""

    def check_sorts(source, expected):
        text = (
            "SELECT max(n), max(length(s))"
            f" FROM (SELECT s, row_number() OVER (ORDER BY s) n FROM {source}) numbered"
        )
        connections = [connect_uncached() for _ in range(6)]
        map_concurrently(lambda connection: check_sql(connection, text, expected), connections)

    check_sorts("wide", [(WIDE_ROW_COUNT, 100)])
    spilled_bytes = fetch_metric(VOTERS[0], "yardmaster_query_spilled_bytes_total")
    print(f"large sorts: {spilled_bytes=}")
    check_equal("the sorts spilled", spilled_bytes > 0, True)
    # Each of these exceeds the memory limit of one query.
    check_sorts("(SELECT repeat(s, 2) s FROM wide) doubled", [(WIDE_ROW_COUNT, 200)])
    check_sql(
        connect(SMALL_SPILL_INDEX),
        "SELECT repeat(s, 20) x, k FROM traffic.wide ORDER BY x, k",
        1037,
    )


def check_large_join():
    """Windows keep both inputs on the coordinator, and the right one exceeds its buffer."""
    numbered = "SELECT k, repeat(s, 2) s, row_number() OVER (PARTITION BY k % 1000 ORDER BY k) n FROM wide"
    check_sql(
        connect_uncached(),
        "SELECT count(*), count(b.k), sum(a.n = b.n AND a.n = a.k DIV 1000 + 1)"
        f" FROM ({numbered}) a LEFT JOIN ({numbered} WHERE k < {WIDE_ROW_COUNT - 7}) b USING (s)",
        [(WIDE_ROW_COUNT, WIDE_ROW_COUNT - 7, WIDE_ROW_COUNT - 7)],
    )


def check_load_fence():
    create_table("overwritten")
    connection, statuses = connect_uncached(), []

    def load_row():
        statuses.append(get_status(send_load("traffic", "overwritten", {}, "1\tx\n")))
        return statuses[-1]

    check_sql(connection, "SET overwrite_rejects_loads = true")
    overwrite = executor.submit(
        execute_sql,
        connection,
        f"INSERT OVERWRITE TABLE overwritten SELECT *, 'y' FROM ({ENDLESS_QUERY}) counted",
    )
    check_within("the overwrite rejects a load", lambda: load_row() == "Fail", 10)
    run_sql(f"KILL QUERY {connection.thread_id()}")
    check_equal("error of the killed overwrite", overwrite.result()[0], 1317)
    check_equal("first load after the overwrite", load_row(), "Success")
    check_sql(root, "SELECT count(*) FROM overwritten", [(statuses.count("Success"),)])


def check_cancellation():
    connection, idle_connection = (
        connect_uncached(),
        connect(0, init_command="SET wait_timeout = 1"),
    )
    for index, statement, expected in (
        (0, "KILL QUERY", [1317]),
        (1, "KILL QUERY", [1317]),
        (2, "KILL", [1317, 2013]),
    ):
        query = executor.submit(execute_sql, connection, ENDLESS_QUERY)
        check_within(
            "the query is listed", lambda: ENDLESS_QUERY in str(run_sql("SHOW PROCESSLIST", 0)), 10
        )
        run_sql(f"{statement} {connection.thread_id()}", index)
        check_equal(f"{statement} {query.result()}", query.result()[0] in expected, True)
    check_sql(
        root, ENDLESS_QUERY.replace("SELECT", "SELECT /*+ SET_VAR(query_timeout = 2) */"), 3024
    )
    check_sql(
        root,
        ENDLESS_QUERY.replace("SELECT", "SELECT /*+ SET_VAR(max_execution_time = 300) */"),
        3024,
    )
    check_match(
        "query after wait_timeout", execute_sql(idle_connection, "SELECT 1")[0], "2006|2013"
    )


def check_connection_limit():
    connections = []
    errors = [
        get_error_number(lambda: connections.append(connect(1))) for _ in range(MAX_CONNECTIONS + 1)
    ]
    check_equal("errors beyond max_connections", (errors[0], errors[-1]), (None, 1040))
    for connection in connections:
        connection.close()
    check_within("connections are released", lambda: connect(1))


def check_lost_replicas():
    create_table("degraded")
    connection, text = connect_uncached(), "SELECT count(k) FROM wide"
    for name in INITIAL_NODES:
        cluster.signal_members([name], signal.SIGSTOP)
        check_sql(connection, text, [(WIDE_ROW_COUNT,)])
        cluster.signal_members([name], signal.SIGCONT)
    cursors = [start_export() for _ in range(3)]
    cluster.kill_members(NODES[:2])
    check_equal(
        "exports that lose their nodes",
        set(map(read_export, cursors)) - {"complete", "error"},
        set(),
    )
    check_sql(connection, text, [(WIDE_ROW_COUNT,)])

    def check_refusal(description):
        reply = send_load("traffic", "degraded", {"label": "degraded"}, "1\ta")
        check_equal(
            f"{description} {reply}", (reply["Status"], reply.get("Retryable")), ("Fail", True)
        )

    check_refusal("load without a replica majority")
    cluster.kill_members(NODES[2:3])
    check_match(
        "query without a replica",
        execute_sql(connection, text),
        "(?i)1105.*tablet.*version|1105.*version.*tablet",
    )
    for name in NODES[:2]:
        cluster.append_settings(name, disk_quota_bytes="1MiB")
    cluster.start_members(INITIAL_NODES)
    cluster.wait_for_nodes()
    check_refusal("load onto full disks")
    check_within(
        "query of full disks", lambda: execute_sql(connection, text)[0] == [(WIDE_ROW_COUNT,)]
    )
    run_sql(f"ALTER SYSTEM ADD BACKEND {cluster.format_addresses(NODES[3:])}")
    check_within(
        "full nodes give their replicas away",
        lambda: (
            get_status(send_load("traffic", "degraded", {"label": "degraded"}, "2\tb"))
            in ("Success", "FINISHED")
        ),
        120,
    )
    check_sql(root, "SELECT * FROM degraded", [(2, "b")])


def check_expiry():
    check_within(
        "abort after load_precommit_timeout",
        lambda: fetch_load_state("traffic", "l-1") == "ABORTED",
    )
    check_equal(
        "late commit succeeds",
        send_second_phase("traffic", "l-1", "commit").get("status") == "Success",
        False,
    )
    check_equal("reuse of the label", traffic.load_rows(-1), "Success")
    check_within(
        "purge after recycle_bin_retention", lambda: not run_sql("SHOW CATALOG RECYCLE BIN")
    )


cluster.create_cluster(
    max_connections=MAX_CONNECTIONS, load_precommit_timeout="10s", recycle_bin_retention="10s"
)
cluster.append_settings(VOTERS[SMALL_SPILL_INDEX], query_max_spill_bytes="1MiB")
cluster.start_cluster()
traffic.create_table()
clients, root = traffic.Traffic(), connect(0, database="traffic")
create_table("dropped")
run_sql("DROP TABLE traffic.dropped")
create_table("wide", 6)
assert traffic.load_rows(-1, two_phase_commit="true") == "Success"
assert (
    send_load("traffic", "wide", {}, "".join(f"{k}\t{k:0100}\n" for k in range(WIDE_ROW_COUNT)))[
        "Status"
    ]
    == "Success"
)
run_checks(
    check_publish_timeout,
    check_publish_by_successor,
    check_load_memory,
    check_first_heartbeats,
    check_export_rate,
    check_slow_readers,
    check_large_sorts,
    check_large_join,
    check_load_fence,
    check_cancellation,
    check_connection_limit,
    check_expiry,
    check_lost_replicas,
    clients.stop_and_check,
)
exit_with_counts()
