"""Compares cached answers with SQLite across loads and DDL. Usage: differential.py DATABASE SECONDS SEED"""

import collections
import decimal
import random
import re
import sqlite3
import sys
import time

import pymysql

from client import COORDINATORS, run_sql

DATABASE, SECONDS = sys.argv[1], float(sys.argv[2])
random.seed(int(sys.argv[3]))
choice, randint = random.choice, random.randint
run_sql(f"CREATE DATABASE {DATABASE}")
for index in COORDINATORS:
    run_sql(f"USE {DATABASE}", index)
oracle = sqlite3.connect(":memory:")
oracle.execute("PRAGMA case_sensitive_like=1")
oracle.create_function("year", 1, lambda d: d and int(d[:4]))
oracle.create_function("concat", 2, lambda a, b: None if a is None or b is None else a + b)
log = []


def apply_statement(text, *equivalents):
    log.append(text[:150])
    run_sql(text)
    if "--mutate" in sys.argv and text.startswith("INSERT INTO d "):
        return
    for equivalent in equivalents or [text]:
        oracle.execute(equivalent)


COLUMNS = (
    "day DATE NOT NULL, id INT NOT NULL, hub TINYINT, s VARCHAR(4), w BIGINT, m"
    " DECIMAL(9,2), ts DATETIME"
)
LAYOUT = (
    "PARTITION BY RANGE(day) ("
    + ",".join(
        f"PARTITION p{i} VALUES [('2026-01-{2 * i + 1:02}'),('2026-01-{2 * i + 3:02}'))"
        for i in range(5)
    )
    + ") DISTRIBUTED BY HASH(id) BUCKETS 3"
)
for table in "tv":
    apply_statement(
        f"CREATE TABLE {table} ({COLUMNS}, x INT) DUPLICATE KEY(day,id)"
        f" {LAYOUT if table == 't' else LAYOUT.replace('HASH(id) BUCKETS 3', 'HASH(hub) BUCKETS 2')}",
        f"CREATE TABLE {table} ({COLUMNS}, x INT)",
    )
apply_statement(
    f"CREATE TABLE u ({COLUMNS}, x INT) UNIQUE KEY(day,id) {LAYOUT}",
    f"CREATE TABLE u ({COLUMNS}, x INT, UNIQUE(day,id) ON CONFLICT REPLACE)",
)
apply_statement(
    f"CREATE TABLE l ({COLUMNS}, x INT) DUPLICATE KEY(day,id) AUTO PARTITION BY LIST(hub) ()"
    " DISTRIBUTED BY HASH(s) BUCKETS 1",
    f"CREATE TABLE l ({COLUMNS}, x INT)",
)
apply_statement(
    "CREATE TABLE d (h INT NOT NULL, region INT) UNIQUE KEY(h) DISTRIBUTED BY HASH(h) BUCKETS 1",
    "CREATE TABLE d (h INT, region INT, UNIQUE(h) ON CONFLICT REPLACE)",
)
apply_statement("CREATE VIEW vw AS SELECT * FROM u WHERE hub > 1")


def generate_day():
    return f"'2026-01-{randint(1, 10):02}'"


def generate_time():
    return f"'2026-01-{randint(1, 10):02} {choice(['00', '12', '23'])}:00:00'"


def generate_text():
    return choice(["'a'", "'A'", "'ab'", "''", "'b '", "'b'"])


def generate_nullable(value):
    return "NULL" if random.random() < 0.12 else str(value)


def generate_number():
    return str(choice([randint(0, 4)] * 12 + [-1, 1.5, 2.0, 300, "NULL", 5000000000, "2e0"]))


def insert_rows(table, count):
    apply_statement(
        f"INSERT INTO {table} (day,id,hub,s,w,m,ts) VALUES "
        + ",".join(
            f"({generate_day()},{randint(0, 12)},"
            + ",".join(
                map(
                    generate_nullable,
                    [
                        randint(0, 4),
                        generate_text(),
                        randint(-5, 99),
                        randint(0, 20) / 4,
                        generate_time(),
                    ],
                )
            )
            + ")"
            for _ in range(count)
        )
    )


def mutate_tables():
    table, p = choice("ttu"), randint(0, 4)
    bounds = f"day >= '2026-01-{2 * p + 1:02}' AND day < '2026-01-{2 * p + 3:02}'"
    action = randint(0, 13)
    if action < 4:
        insert_rows(choice("tuvl"), choice([1, 3, 40]))
    elif action == 4:
        apply_statement(
            f"DELETE FROM {choice('tul')} WHERE hub {choice(['=', '>', '!='])} {randint(0, 4)}"
            f" AND {choice(['day = ' + generate_day(), 'id NOT IN (1,2,3) AND w < 9', 's IS NULL', 'x = 2 AND id = 3'])}"
        )
    elif action == 5:
        apply_statement(
            f"UPDATE u SET w = w + 1, hub = {randint(0, 4)} WHERE id = {randint(0, 12)} OR hub"
            f" = {randint(0, 4)}"
        )
    elif action == 6:
        apply_statement(
            f"INSERT INTO d VALUES ({randint(0, 6)}, {generate_nullable(randint(0, 2))})"
        )
    elif action == 7:
        apply_statement(f"ALTER TABLE {table} DROP COLUMN x")
        apply_statement(f"ALTER TABLE {table} ADD COLUMN x INT DEFAULT '{randint(0, 4)}'")
    elif action == 8:
        apply_statement(
            choice(
                [
                    f"TRUNCATE TABLE {table} PARTITION (p{p})",
                    f"ALTER TABLE {table} DROP PARTITION p{p}",
                ]
            ),
            f"CREATE TABLE saved AS SELECT * FROM {table} WHERE {bounds}",
            f"DELETE FROM {table} WHERE {bounds}",
        )
        compare_queries()
        apply_statement(
            f"RECOVER PARTITION p{p} FROM {table}",
            f"INSERT INTO {table} SELECT * FROM saved",
            "DROP TABLE saved",
        )
    elif action == 9:
        apply_statement(
            "ALTER TABLE t REPLACE WITH TABLE v PROPERTIES ('discard_concurrent_loads' = 'true')",
            "ALTER TABLE t RENAME TO z",
            "ALTER TABLE v RENAME TO t",
            "ALTER TABLE z RENAME TO v",
        )
    elif action == 10:
        for a, b in ("tz", "vt", "zv"):
            apply_statement(f"ALTER TABLE {a} RENAME {b}", f"ALTER TABLE {a} RENAME TO {b}")
    elif action == 11:
        body = f"vw AS SELECT * FROM {choice('ul')} WHERE hub > {randint(0, 3)}"
        apply_statement("ALTER VIEW " + body, "DROP VIEW vw", "CREATE VIEW " + body)
    elif action == 12:
        run_sql(f"DROP TABLE {table}")
        run_sql(f"RECOVER TABLE {table}")
    else:
        for _ in range(2):
            for a, b in ("wq", "xw", "qx"):
                apply_statement(
                    f"ALTER TABLE {table} RENAME COLUMN {a} {b}",
                    f"ALTER TABLE {table} RENAME COLUMN {a} TO {b}",
                )
            compare_queries()


ATOMS = ["hub = #N"] * 5 + [
    "hub > #N",
    "hub <> #N",
    "hub IN (#N, #N)",
    "hub NOT IN (#N, #N)",
    "id = #N",
    "id IN (#N, #N, #N)",
    "day = #D",
    "day >= #D",
    "day < #D",
    "day <= #D",
    "day BETWEEN #D AND #D",
    "day NOT BETWEEN #D AND #D",
    "day IN (#D, #D)",
    "day <> #D",
    "s = #S",
    "s > #S",
    "s LIKE #S",
    "x = #N",
    "m = #N",
    "m < #N",
    "ts >= #T",
    "date(ts) = #D",
    "date(ts) > #D",
    "hub IS NULL",
    "hub IS NOT NULL",
    "hub + #N = #N",
    "#N = #N",
    "#N < hub",
    "coalesce(hub, #N) = #N",
    "year(day) = 2026",
    "hub = - #N",
    "hub IN (SELECT h FROM d WHERE region = #N)",
    "hub NOT IN (SELECT region FROM d WHERE h > #N)",
    "w > (SELECT max(h) FROM d WHERE region = #N)",
    "EXISTS (SELECT 1 FROM d e WHERE e.h = hub AND e.region <> #N)",
    "CASE WHEN hub > #N THEN #N ELSE #N END = #N",
]


def generate_condition(depth):
    if depth == 0 or random.random() < 0.25:
        return choice(ATOMS)
    return choice(["({} AND {})"] * 4 + ["({} OR {})", "NOT ({} AND {})"]).format(
        generate_condition(depth - 1), generate_condition(depth - 1)
    )


def generate_template():
    table, where, group = (
        choice(["t", "t", "u", "l", "vw"]),
        generate_condition(choice([1, 1, 2])),
        choice(["hub", "s", "day", "id", "x", "day, id", "hub, s", "id % 3", "day, hub"]),
    )
    calls = ", ".join(
        random.sample(
            [
                "count(*)",
                "sum(w)",
                "avg(w)",
                "min(s)",
                "max(ts)",
                "sum(x)",
                "count(DISTINCT id)",
                "count(DISTINCT s)",
                "sum(DISTINCT hub)",
                "sum(m)",
                "sum(CASE WHEN hub = #N THEN 1 ELSE 0 END)",
            ],
            randint(1, 3),
        )
    )
    join = choice(["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
    return choice(
        [f"SELECT {group}, {calls} FROM {table} WHERE {where} GROUP BY {group}"] * 3
        + [
            f"SELECT {calls} FROM {table} WHERE {where}",
            f"SELECT DISTINCT {group} FROM {table} WHERE {where}",
            f"SELECT * FROM {table} WHERE {where}",
            f"SELECT w, id FROM {table} WHERE {where} ORDER BY w DESC, id LIMIT #L OFFSET #L",
            f"SELECT id, sum(w) z FROM {table} WHERE {where} GROUP BY id HAVING count(*) > #N"
            " ORDER BY z DESC, id LIMIT #L",
            f"SELECT day, id, sum(w) z FROM {table} WHERE {where} GROUP BY day, id ORDER BY z"
            " DESC, id, day LIMIT #L",
            f"SELECT region, {calls} FROM {table} {join} d ON hub = h AND region <> #N WHERE"
            f" {where} GROUP BY region",
            f"SELECT h, id, w FROM (SELECT * FROM {table} WHERE {where}) f {join} d ON hub = h",
            f"SELECT c, count(*) FROM (SELECT count(*) c FROM {table} WHERE {where} GROUP BY"
            f" {group}) f GROUP BY c",
            f"SELECT count(*) FROM (SELECT id FROM {table} WHERE {where} LIMIT #L) f",
            f"SELECT f.hub, count(*), sum(g.w) FROM (SELECT * FROM {table} WHERE {where}) f"
            f" {join} u g ON f.id = g.id AND f.day = g.day AND g.hub = #N GROUP BY f.hub",
            f"SELECT id, rank() OVER (PARTITION BY hub ORDER BY w) FROM {table} WHERE {where}",
            f"SELECT hub FROM {table} WHERE {where}"
            f" {choice(['UNION', 'UNION ALL', 'EXCEPT', 'INTERSECT'])} SELECT hub FROM {table}"
            f" WHERE {where}",
        ]
    )


def normalize_rows(rows):
    return sorted(
        repr(
            [
                None
                if v is None
                else round(float(v), 4) + 0.0
                if isinstance(v, (int, float, decimal.Decimal))
                else str(v)
                for v in row
            ]
        )
        for row in rows
    )


templates, counts = [generate_template() for _ in range(20)], collections.Counter()
recent_queries = collections.deque(maxlen=30)


def compare_queries():
    for _ in range(4):
        templates[randint(0, 19)] = generate_template()
    generators = {
        "N": generate_number,
        "D": generate_day,
        "S": generate_text,
        "T": generate_time,
        "L": lambda: str(randint(0, 5)),
    }
    texts = [
        (re.sub("#(.)", lambda m: generators[m[1]](), choice(templates)), choice([0, 0, 0, 1, 2]))
        for _ in range(60)
    ]
    for text, index in list(recent_queries) + texts:
        expected = normalize_rows(oracle.execute(text))
        try:
            actual = normalize_rows(run_sql(text, index))
        except pymysql.MySQLError as error:
            actual = str(error)
        counts["queries"] += 1
        counts["non_empty"] += bool(expected)
        if actual != expected:
            counts["mismatches"] += 1
            if counts["mismatches"] < 12:
                try:
                    uncached = (
                        normalize_rows(
                            run_sql(
                                text.replace(
                                    "SELECT", "SELECT /*+ SET_VAR(enable_result_cache=0) */", 1
                                ),
                                index,
                            )
                        )
                        == expected
                    )
                except pymysql.MySQLError:
                    uncached = None
                print(
                    "MISMATCH",
                    text,
                    "\n  actual",
                    str(actual)[:300],
                    "\n  expected",
                    str(expected)[:300],
                    "\n  correct without result cache:",
                    uncached,
                    log[-1],
                )
    recent_queries.extend(texts)


for table in "tuvl":
    insert_rows(table, 150)
apply_statement("INSERT INTO d VALUES (0,0),(1,1),(2,1),(5,2)")
deadline = time.monotonic() + SECONDS
while time.monotonic() < deadline:
    mutate_tables()
    counts["mutations"] += 1
    compare_queries()
print(dict(counts))
run_sql(f"DROP DATABASE {DATABASE} FORCE")
sys.exit(bool(counts["mismatches"]) != ("--mutate" in sys.argv))
