"""Checks statements.txt, prepared statements, the result cache and the HTTP interface, under load.

A line of statements.txt is a statement that must succeed, `STATEMENT => ROWS`, or
`STATEMENT ~> PATTERN`. The pattern is searched in the rows or the error number, and the message.
"""

import json
import pathlib
import re
import subprocess
import urllib.parse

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
    run_checks,
)
from client import BASE_PORT, connect, fetch_page, format_credentials, send_http, send_load

COM_RESET_CONNECTION = 0x1F


def format_rows(rows):
    return (
        str(rows) if isinstance(rows, int) else "; ".join(",".join(map(str, row)) for row in rows)
    )


def check_listed_statements():
    lines = (
        pathlib.Path("statements.txt")
        .read_text()
        .replace("$NODE", cluster.get_address(cluster.NODES[0]))
    )
    for text, operator, expected in re.findall(r"^(\w.*?)(?: ([=~]>) (.*))?$", lines, re.M):
        if not operator:
            check_sql(root, text)
            continue
        rows, message = execute_sql(root, text)
        if operator == "=>":
            check_equal(f"{text} {message}", format_rows(rows), expected)
        else:
            check_match(text, f"{format_rows(rows)} {message}", expected)


def check_table_definitions():
    for table in "ualdc":
        rows, _ = execute_sql(root, f"SHOW CREATE TABLE {table}")
        check_sql(root, f"ALTER TABLE {table} RENAME old_{table}")
        check_sql(root, rows[0][1])
        check_sql(root, f"SHOW CREATE TABLE {table}", rows)


def check_prepared_statements():
    jdk = subprocess.check_output([cluster.PROGRAM.with_name("find-jdk")], text=True).strip()
    driver = next(cluster.PROGRAM.parents[1].glob("lib/*mysql-connector*"))
    url = f"jdbc:mysql://127.0.0.1:{BASE_PORT + 41}/traffic?user=root&useServerPrepStmts=true"
    output = subprocess.check_output(
        [f"{jdk}/bin/java", "-cp", driver, "PreparedStatements.java", url], text=True
    )
    check_equal("prepared statements", output.split(), ["ServerPreparedStatement"] + ["true"] * 3)


def check_character_sets():
    connection = connect(1, database="traffic")
    connection.set_charset("latin1")
    check_sql(connection, "CREATE TABLE texts AS SELECT 1 AS k, 'é€' AS s")
    for reader in root, connection:
        check_sql(reader, "SELECT s, length(s) FROM texts", [("é€", 5)])
    check_sql(root, "INSERT INTO texts VALUES (2, '😀')")
    check_sql(connection, "SELECT s FROM texts", 1366)
    # latin1_swedish_ci in the handshake selects ascii.
    check_sql(connect(1, charset="latin1"), "SELECT s FROM traffic.texts WHERE k = 1", 1366)
    check_sql(connect(1, charset="cp850"), "SELECT 'é', length('é')", [("é", 2)])
    check_equal("handshake with gbk", get_error_number(connect, 1, charset="gbk"), 1235)
    # PyMySQL sends this surrogate as the byte 0xFF.
    check_sql(root, "INSERT INTO texts VALUES (3, '\udcff')", 1366)
    check_sql(root, "CREATE VIEW renamed_texts AS SELECT k AS `aŁ` FROM texts")
    with connection.cursor() as cursor:
        row_count = cursor.execute("SELECT * FROM renamed_texts")
        check_equal("(column name, row count)", (cursor.description[0][0], row_count), ("a?", 2))
    connection._execute_command(COM_RESET_CONNECTION, b"")
    connection._read_ok_packet()
    check_sql(connection, "SELECT s FROM texts WHERE k = 1", [("é€",)])
    check_sql(connection, "/*!40101 SET NAMES utf8mb4 */")
    connection.encoding = "utf8"
    check_sql(connection, "SELECT s FROM texts WHERE k = 2", [("😀",)])


def check_result_cache():
    """Needs exact counters, so it runs without the background traffic."""

    def count_scanned_partitions():
        metric = 'yardmaster_query_result_cache_requests_total{result="miss"'
        miss_count = cluster.fetch_metric(cluster.VOTERS[0], metric)
        execute_sql(root, "SELECT max(v) FROM parcels")
        return cluster.fetch_metric(cluster.VOTERS[0], metric) - miss_count

    counts = [count_scanned_partitions()]
    check_within("the plan gets entries", lambda: count_scanned_partitions() == 0, 5)
    counts.append(count_scanned_partitions())
    check_sql(root, "INSERT INTO parcels VALUES (0, 0, 99)")
    check_equal(
        "partitions scanned (first, cached, after a load)",
        counts + [count_scanned_partitions()],
        [3, 0, 0],
    )
    check_sql(root, "SELECT max(v) FROM parcels", [(99,)])


def check_load_headers():
    check_sql(
        root,
        "CREATE TABLE h (k INT NOT NULL, t DATETIME) UNIQUE KEY(k) PARTITION BY RANGE(k) (FROM (0) TO (4) INTERVAL 2) DISTRIBUTED BY HASH(k) BUCKETS 1",
    )
    for body, headers, expected in [
        (
            "x|1 20260305|",
            dict(column_separator=r"\x20", line_delimiter="|", skip_lines=1),
            "1,2026-03-05 00:00:00",
        ),
        ("1\t2026-01-01T00:00:00Z", dict(timezone="+02:00"), "1,2026-01-01 02:00:00"),
        ("1\tnever", dict(strict_mode="false"), "1,None"),
        ("1\t\n2\t", dict(where="k > 1"), "2,None"),
        ("1\t\n2\t", dict(partitions="p_0_2", max_filter_ratio="0.5"), "1,None"),
        ("1\t\t0\n2\t\t1", dict(hidden_columns="__DORIS_DELETE_SIGN__"), "1,None"),
        (
            '{"r":[{"a":[3]}]}',
            dict(format="json", json_root="$.r", jsonpaths='["$.a[0]"]', columns="k"),
            "3,None",
        ),
    ]:
        reply = send_load("traffic", "h", headers, body)
        check_equal(
            f"{headers} {reply}", format_rows(execute_sql(root, "SELECT * FROM h")[0]), expected
        )
        check_sql(root, "DELETE FROM h WHERE k >= 0")


def check_endpoints():
    reply = send_load("traffic", "h", {"max_filter_ratio": "0.9"}, "1\tnever\n" * 150, 0)
    check_equal("TxnId of a failed load", reply["TxnId"], -1)
    url = urllib.parse.urlsplit(reply["ErrorURL"])
    check_sql(root, "CREATE USER stranger")
    for user, expected in ("root", 100), ("stranger", 0):
        lines = fetch_page(0, f"{url.path}?{url.query}", format_credentials(user))[1].splitlines()
        check_equal(
            f"rejected rows shown to {user}", sum("never" in line for line in lines), expected
        )
    check_equal("HTTP status without credentials", fetch_page(0, "/api/backends")[0], 401)
    check_match("/api/backends", send_http(0, "GET", "/api/backends", {}), str(BASE_PORT + 2))
    check_match("_schema", send_http(0, "GET", "/api/traffic/h/_schema", {}), "'k'.*DATETIME")
    query = json.dumps({"stmt": "SELECT count(*) FROM parcels WHERE id = 1"})
    check_match(
        "/api/query",
        send_http(0, "POST", "/api/query/default_cluster/traffic", {}, query),
        rf"\[\['?{traffic.ROW_COUNT}'?]]",
    )


cluster.create_cluster()
cluster.start_cluster()
traffic.create_table()
clients, root = traffic.Traffic(), connect(0, database="traffic")
run_checks(
    check_listed_statements,
    check_table_definitions,
    check_prepared_statements,
    check_character_sets,
    check_load_headers,
    check_endpoints,
    clients.stop_and_check,
    check_result_cache,
)
exit_with_counts()
