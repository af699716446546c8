"""Checks single sentences of the guides: privileges, limits, errors, RECOVER and admission."""

import bz2
import collections
import gzip
import zlib

import pymysql

from assertions import check_equal, check_sql, exit_with_counts, map_concurrently
from client import connect, fetch_load_state, format_credentials, run_sql, send_http, send_load


def check_load(body, expected_rows, **headers):
    """expected_rows=None expects a refusal that is not retryable."""
    reply = send_load("guide", "loaded", {"column_separator": ",", **headers}, body)
    rows = run_sql("SELECT * FROM guide.loaded ORDER BY id")
    check_equal(
        f"{body!r:.50} {headers} {reply.get('Message')}",
        (reply.get("Status"), bool(reply.get("Retryable")), rows),
        ("Fail" if expected_rows is None else "Success", False, expected_rows or []),
    )
    if rows:
        run_sql("DELETE FROM guide.loaded WHERE id IS NOT NULL")


def check_loads():
    run_sql(
        "CREATE TABLE guide.loaded (id INT, s STRING DEFAULT 'd') DUPLICATE KEY(id)"
        " DISTRIBUTED BY HASH(id) BUCKETS 1"
    )
    check_load("\ufeff1, a \r\n\r\n2,\r\n3,\\N", [(1, " a "), (2, ""), (3, None)])
    for body in [
        '1,"a"',
        ",",
        "id,s\n1,a",
        "1,a,b",
        "1,a\nx,b",
        "1," + "x" * (2**20 + 1),
        "x" * (5 << 20),
    ]:
        check_load(body, None)
    check_load("1," + "x" * 2**20, [(1, "x" * 2**20)])
    for invalid in (
        b"\xff",
        b"\xc0\xaf",
        b"\xe0\x80\xaf",
        b"\xed\xa0\xbd\xed\xb8\x80",
        b"\xf4\x90\x80\x80",
        b"\xe2\x82",
    ):
        check_load(b"1," + invalid, None)
        check_load(b'1,"%s"' % invalid, None, enclose='"')
        for by_line in "true", "false":
            check_load(
                b'{"id":1,"s":"%s"}' % invalid, None, format="json", read_json_by_line=by_line
            )
    check_load('1,"a\\\\b"', None, enclose='"')
    check_load('1,"a"', [(1, "a")], trim_double_quotes="true")
    check_load("s,ID\n1,2", [(2, "1")], format="csv_with_names")
    check_load(
        '{"ID":1}{"id":2,"s":null}{"id":3,"s":[1.50]}',
        [(1, "d"), (2, None), (3, "[1.50]")],
        format="json",
    )
    for body in (
        '{"id":1,"ID":2}',
        '{"id":1,"s":"\\ud800"}',
        '[{"id":1}',
        '{"id":1,"s":%s}' % ("[" * 101 + "]" * 101),
    ):
        check_load(body, None, format="json")
    check_load(
        '{"id":1}\n{bad\n',
        [(1, "d")],
        format="json",
        read_json_by_line="true",
        max_filter_ratio="0.5",
    )
    for expression in "g/1000", "coalesce(g+1,null)", "cast(g as int)", "year(g)":
        check_load("1,x", None, columns=f"id,g,s={expression}")
    for expression in "coalesce(g+1,0)", "ifnull(g+1,0)", "if(g>1,1,0)":
        check_load("1,x", [(1, "0")], columns=f"id,g,s={expression}")
    for name, compress in ("gz", gzip.compress), ("bz2", bz2.compress), ("deflate", zlib.compress):
        check_load(compress(b"1,a\n"), [(1, "a")], compress_type=name)
        check_load(compress(b"1,a\n2,b\n")[:-5], None, compress_type=name)
    for headers in (
        {"negative": "true"},
        {"label": "a b"},
        {"label": "a" * 129},
        {"merge_type": "DELETE"},
        {"format": "parquet"},
    ):
        check_load("1,a", None, **headers)


def check_statements():
    for text, expected in [
        ("SELEC 1", 1064),
        ("SELECT * FROM missing", 1146),
        ("SELECT missing FROM secret", 1054),
        ("SELECT missing(1)", 1305),
        ("USE missing", 1049),
        ("INSERT INTO secret VALUES ('x', 1)", 1366),
        ("SELECT (SELECT k FROM secret)", 1242),
        ("SELECT 9223372036854775807 + k FROM secret", 1690),
        ("TRUNCATE TABLE secret", ()),
        ("SELECT * FROM secret", ()),
        ("RECOVER PARTITION secret FROM secret", ()),
        ("DROP TABLE secret", ()),
        ("RECOVER TABLE secret", ()),
        ("DROP DATABASE guide", ()),
        ("RECOVER DATABASE guide", ()),
        ("USE guide", ()),
        ("SELECT count(*) FROM secret", [(2,)]),
    ]:
        check_sql(root, text, expected)
    for text, limit in (
        ("SELECT " + "(" * 5000 + "1" + ")" * 5000, "64"),
        ("SELECT k" + "+k" * 5000 + " FROM guide.secret", "200"),
        ("CREATE TABLE guide.wide (k INT) DISTRIBUTED BY HASH(k) BUCKETS 1025", "1024"),
    ):
        try:
            message = str(run_sql(text))
        except pymysql.MySQLError as error:
            message = error.args[1]
        check_equal(message, limit in message, True)
    send_load("guide", "secret", {"label": "pending", "two_phase_commit": "true"}, "3\t3")
    try:
        run_sql("TRUNCATE TABLE guide.secret")
    except pymysql.MySQLError:
        pass
    check_sql(root, "SELECT count(*) FROM secret", [(2,)])


def check_privileges():
    for text in [
        "DROP USER IF EXISTS analyst",
        "CREATE VIEW published AS SELECT k FROM secret",
        "CREATE USER analyst IDENTIFIED BY 'p'",
        "GRANT SELECT_PRIV ON guide.published TO analyst",
        "GRANT LOAD_PRIV ON guide.loaded TO analyst",
    ]:
        check_sql(root, text)
    analyst = connect(0, "analyst", "p", "guide")
    for text in [
        "SELECT count(*) FROM secret",
        "SELECT * FROM missing",
        "SELECT * FROM published JOIN secret USING (k)",
        "SELECT 1 FROM secret WHERE false",
        "SELECT (SELECT max(v) FROM secret)",
        "EXPLAIN SELECT * FROM secret",
        "SHOW CREATE TABLE secret",
        "DESC secret",
        "SHOW PARTITIONS FROM secret",
        "INSERT INTO loaded SELECT * FROM secret",
        "INSERT INTO secret VALUES (1, 1)",
        "DELETE FROM secret WHERE k = 1",
        "TRUNCATE TABLE loaded FORCE",
        "DROP TABLE loaded",
        "ALTER VIEW published AS SELECT v FROM secret",
        "SHOW BACKENDS",
        "ALTER SYSTEM TRANSFER MASTER",
        "CREATE USER other",
        "GRANT SELECT_PRIV ON guide.secret TO analyst",
        "GRANT 'admin' TO analyst",
        "SET PASSWORD FOR root = PASSWORD('')",
    ]:
        check_sql(analyst, text, 1142)
    for table in "tables", "columns", "partitions", "statistics":
        for condition in (
            "table_name = 'secret'",
            "table_schema = 'guide' AND table_name = 'secret'",
            "table_schema IN ('guide') AND table_name LIKE 'sec%'",
        ):
            text = f"SELECT count(*) FROM information_schema.{table} WHERE {condition}"
            run_sql(text, 0)
            check_sql(analyst, text, [(0,)])
    for name, count in ("secret", 1), ("missing", 0), ("loaded", 1):
        check_sql(
            root,
            "SELECT count(*) FROM information_schema.tables WHERE table_schema = 'guide' AND"
            f" table_name = '{name}'",
            [(count,)],
        )
    headers = format_credentials("analyst", "p")
    check_equal(
        "load without LOAD_PRIV", send_load("guide", "secret", headers, "9\t9").get("code"), 401
    )
    for operation in "commit", "abort":
        send_http(
            1,
            "PUT",
            "/api/guide/_stream_load_2pc",
            {**headers, "label": "pending", "txn_operation": operation},
        )
    check_equal(
        "two-phase operation without LOAD_PRIV",
        fetch_load_state("guide", "pending"),
        "PRECOMMITTED",
    )
    connections = [connect(index, "analyst", "p", "guide") for index in range(3)]
    for statement, expected in [
        ("REVOKE SELECT_PRIV ON guide.published FROM analyst", 1142),
        ("GRANT SELECT_PRIV ON guide.published TO analyst", [(3,)]),
    ] * 3:
        run_sql(statement)
        for connection in connections:
            check_sql(connection, "SELECT sum(k) FROM published", expected)
    # Concurrent account statements must not undo each other.
    map_concurrently(
        run_sql,
        ["REVOKE SELECT_PRIV ON guide.published FROM analyst"]
        + [
            f"GRANT {name}_PRIV ON guide.loaded TO analyst"
            for name in ("SELECT", "ALTER", "DROP", "CREATE")
        ],
    )
    check_sql(analyst, "SELECT sum(k) FROM published", 1142)
    check_sql(analyst, "SELECT * FROM loaded")
    check_sql(analyst, "TRUNCATE TABLE loaded FORCE")
    run_sql("DROP USER analyst")
    check_equal(
        "load by a dropped user", send_load("guide", "loaded", headers, "9\t9").get("code"), 401
    )


def check_admission():
    """Under overload, each query must give the right answer or error 1041, and release its slot."""
    row_count, outcomes = 120000, []
    run_sql(
        "CREATE TABLE guide.facts (k INT, v INT) DUPLICATE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 2"
    )
    send_load("guide", "facts", {}, "".join(f"{k}\t{k}\n" for k in range(row_count)))

    def run_query(connection, bound):
        try:
            with connection.cursor() as cursor:
                cursor.execute(
                    f"SELECT count(*), sum(length(md5(md5(v)))) FROM guide.facts WHERE v >= {bound}"
                )
                outcomes.append(
                    "correct"
                    if cursor.fetchall() == ((row_count - bound, 32 * (row_count - bound)),)
                    else "wrong"
                )
        except pymysql.MySQLError as error:
            outcomes.append(1041 if error.args[0] == 1041 else str(error)[:200])

    connections = [connect(0) for _ in range(300)]
    # One cache entry answers all bounds, so only the uncached queries overload the nodes.
    for is_cached in True, False:
        for connection in connections:
            connection.query(f"SET enable_result_cache = {is_cached}")
        map_concurrently(
            lambda index: [run_query(connections[index], index * 2 + offset) for offset in (0, 1)],
            range(len(connections)),
        )
    print("admission", dict(collections.Counter(outcomes)))
    check_equal("other outcomes under overload", set(outcomes) - {"correct", 1041}, set())
    run_query(root, 1000)
    check_equal("query after the overload", outcomes[-1], "correct")


for statement in [
    "DROP DATABASE IF EXISTS guide FORCE",
    "CREATE DATABASE guide",
    "CREATE TABLE guide.secret (k INT, v INT) DUPLICATE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 1",
    "INSERT INTO guide.secret VALUES (1, 1), (2, 2)",
]:
    run_sql(statement)
root = connect(0, database="guide")
check_loads()
check_statements()
check_privileges()
check_admission()
run_sql("DROP DATABASE guide FORCE")
exit_with_counts()
