"""Races DDL and DELETE with loads into three partitions. A load must stay whole or vanish whole."""

import collections
import itertools
import random
import sys
import threading
import time

import pymysql

from client import run_sql, send_load

RANGES = "PARTITION BY RANGE(n) (FROM (0) TO (3) INTERVAL 1)"
AUTOMATIC = "AUTO PARTITION BY LIST(n) ()"
Load = collections.namedtuple("Load", "id start status end")
load_ids, totals = itertools.count(1), collections.Counter()


def load_rows(table):
    load_id, start = next(load_ids), time.monotonic()
    reply = send_load(
        "races",
        table,
        {"label": f"l{load_id}", "columns": "n,id,v"},
        "".join(f"{n}\t{load_id}\t1\n" for n in range(3)),
    )
    return Load(load_id, start, reply.get("Status"), time.monotonic())


def count_rows(table):
    return dict(
        run_sql(
            f"SELECT id, count(*) FROM (SELECT id FROM races.{table}"
            f" UNION ALL SELECT id FROM races.{table}_other) x GROUP BY id"
        )
    )


def run_race(table, statements, deletes_rows, partitioning=RANGES):
    for name in table, f"{table}_other":
        run_sql(
            f"CREATE TABLE races.{name} (n INT NOT NULL, id INT, v INT) DUPLICATE KEY(n, id)"
            f" {partitioning} DISTRIBUTED BY HASH(id) BUCKETS 1"
        )
    loads, stop, violations = [], threading.Event(), set()

    def send_loads():
        while not stop.wait(0.03):
            loads.append(load_rows(table))

    threads = [threading.Thread(target=send_loads, daemon=True) for _ in range(5)]
    for thread in threads:
        thread.start()
    deadline = time.monotonic() + 6
    while time.monotonic() < deadline:
        start = time.monotonic()
        totals["rounds"] += 1
        for statement in statements:
            try:
                run_sql(statement.format(f"races.{table}"))
            except pymysql.MySQLError as error:
                totals[f"error {error.args[0]}"] += 1
        end = time.monotonic()
        violations |= {
            (load_id, count) for load_id, count in count_rows(table).items() if count != 3
        }
        time.sleep(random.random() * 0.3)
    stop.set()
    for thread in threads:
        thread.join()
    row_counts = count_rows(table)
    for load in loads:
        if load.status == "Fail" or (deletes_rows and load.end < start):
            expected_counts = {0}
        elif load.status == "Success" and (not deletes_rows or load.start > end):
            expected_counts = {3}
        else:
            expected_counts = {0, 3}
        if row_counts.get(load.id, 0) not in expected_counts:
            violations.add(load)
    totals.update(loads=len(loads), violations=len(violations))
    if violations:
        print(table, list(violations)[:4])


run_sql("CREATE DATABASE races")
run_race("truncated", ["TRUNCATE TABLE {} FORCE"], deletes_rows=True)
run_race("truncated_auto", ["TRUNCATE TABLE {}"], deletes_rows=True, partitioning=AUTOMATIC)
run_race("deleted", ["DELETE FROM {} WHERE id > 0"], deletes_rows=True)
run_race("deleted_auto", ["DELETE FROM {} WHERE id > 0"], deletes_rows=True, partitioning=AUTOMATIC)
run_race("recovered", ["DROP TABLE {}", "RECOVER TABLE {}"], deletes_rows=False)
run_race(
    "recovered_partition",
    ["ALTER TABLE {} DROP PARTITION p_1_2", "RECOVER PARTITION p_1_2 FROM {}"],
    deletes_rows=False,
)
run_race(
    "recovered_database", ["DROP DATABASE races", "RECOVER DATABASE races"], deletes_rows=False
)
run_race(
    "swapped",
    ["ALTER TABLE {} REPLACE WITH TABLE swapped_other PROPERTIES ('discard_concurrent_loads'='true')"],
    deletes_rows=False,
)
run_sql("DROP DATABASE races FORCE")
print(dict(totals))
sys.exit(totals["violations"] > 0)
