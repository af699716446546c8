"""Compares cached answers with SQLite's while rows change, partitions are replaced and members fail.

Each sender changes only its own rows, and settles one write before the next. An answer about those
rows must therefore equal SQLite's at a step between the last visible one and the last one sent.
Every write is idempotent, so that a delayed attempt changes nothing.
"""

import collections
import random
import sqlite3
import statistics
import threading
import time

import pymysql

import cluster
from assertions import check_equal, exit_with_counts, map_concurrently, run_checks
from client import COORDINATORS, get_status, local, run_sql, send_load, send_second_phase
from cluster import DIRECTORY, VOTERS, wait_until
from faults import FaultInjector

COLUMNS = (
    "n INT NOT NULL, sender INT NOT NULL, id INT NOT NULL, hub INT {}, w BIGINT {}, step INT {}"
)
PLAIN_COLUMNS = COLUMNS.format("", "", "")
TABLES = {
    "appended": f"({PLAIN_COLUMNS}) DUPLICATE",
    "updated": f"({PLAIN_COLUMNS}) UNIQUE",
    "summed": f"({COLUMNS.format('REPLACE', 'SUM', 'MAX')}) AGGREGATE",
    "replaced": f"({PLAIN_COLUMNS}) DUPLICATE",
}
UPSERT = "ON CONFLICT DO UPDATE SET step = excluded.step, "
PANELS = [
    "SELECT count(*), sum(w), max(step) FROM {}",
    "SELECT hub, count(*), sum(w), min(w), max(w) FROM {} GROUP BY hub ORDER BY hub",
    "SELECT n, count(DISTINCT hub), count(DISTINCT w) FROM {} GROUP BY n ORDER BY n",
    "SELECT hub, sum(w) total FROM {} GROUP BY hub ORDER BY total DESC, hub LIMIT 2",
    "SELECT w, id FROM {} ORDER BY w DESC, id LIMIT 3",
    *[f"SELECT count(*), min(step) FROM {{}} AND hub >= {hub}" for hub in (1, 3)],
    "SELECT count(DISTINCT hub), count(DISTINCT w), count(*) FROM {}",
    "SELECT hub, median(w) FROM {} GROUP BY hub ORDER BY hub",
    # The ranges of `step` prune the partitions until loads widen them.
    *[f"SELECT count(*), sum(w) FROM {{}} AND step >= {step}" for step in (20, 60)],
    # Look-ups in one tablet
    *[f"SELECT w, step FROM {{}} AND n = 1 AND id = {i} ORDER BY w, step" for i in (19, 35)],
]
COORDINATOR_FAULTS = [
    "isolate follower",
    "kill master",
    "pause follower",
    "block_outbound master",
    "cut_from_voters master",
    "wipe follower",
    "pause master",
    "cut_from_nodes follower",
    "transfer master",
]
NODE_FAULTS = [
    f"{action} node" for action in "kill add pause wipe isolate roll_back decommission".split()
]
stop, totals = threading.Event(), collections.Counter()


def retry_until_true(attempt):
    wait_until(attempt, "a visible write", interval=0.05)


class Median:
    """The aggregate function for SQLite."""

    def __init__(self):
        self.values = []

    def step(self, value):
        if value is not None:
            self.values.append(value)

    def finalize(self):
        return statistics.median(self.values) if self.values else None


class Sender:
    def __init__(self, table, number, writes, interval):
        self.table, self.number, self.writes, self.interval = table, number, writes, interval
        self.name, self.condition = f"cached.{table}", f"sender = {number}"
        self.queries = [panel.format(f"{self.name} WHERE {self.condition}") for panel in PANELS]
        self.oracle = sqlite3.connect(":memory:", check_same_thread=False)
        self.oracle.create_aggregate("median", 1, Median)
        self.oracle.execute("ATTACH ':memory:' AS cached")
        key = ", UNIQUE(id)" if table in ("updated", "summed") else ""
        self.oracle.execute(f"CREATE TABLE {self.name} ({PLAIN_COLUMNS}{key})")
        self.answers_by_step, self.step, self.visible_step = [], 0, 0
        self.record_answers()

    def record_answers(self):
        self.answers_by_step.append(
            {text: self.oracle.execute(text).fetchall() for text in self.queries}
        )

    def send_writes(self):
        while not stop.wait(random.random() * self.interval):
            self.step += 1
            write = random.choice(self.writes)
            write(self)
            self.visible_step = self.step
            totals[write.__name__] += 1

    def check_answer(self, text, index=None):
        first_step = self.visible_step
        try:
            actual = run_sql(text, index)
        except (pymysql.MySQLError, OSError) as error:
            totals[f"query error {error.args[0]}"] += 1
            time.sleep(0.05)
            return
        allowed = [answers[text] for answers in self.answers_by_step[first_step:]]
        description = f"{text} on {index=} from {first_step=}"
        check_equal(description, actual, actual if actual in allowed else allowed)
        totals["answers that differ from the previous step's"] += (
            actual != self.answers_by_step[max(0, first_step - 1)][text]
        )

    def generate_rows(self, row_count):
        """The ids are from a window that moves with `step`."""
        ids = [self.step // 4 + random.randrange(20) for _ in range(row_count)]
        return [
            (i % 2, self.number, i, random.randrange(5), random.randrange(-99, 999), self.step)
            for i in ids
        ]

    def record_upserts(self, rows, assignments=None):
        assignments = assignments or "hub = excluded.hub, w = excluded.w" + (
            " + w" if self.table == "summed" else ""
        )
        self.oracle.executemany(
            f"INSERT INTO {self.name} VALUES (?,?,?,?,?,?) {UPSERT} {assignments}", rows
        )
        self.record_answers()

    def settle_load(self, rows, statuses=("Success", "FINISHED"), **headers):
        """Returns the load's label."""
        headers["label"] = f"{self.table}-{self.number}-{self.step}"
        body = "".join("\t".join(map(str, row)) + "\n" for row in rows)
        retry_until_true(
            lambda: get_status(send_load("cached", self.table, headers, body)) in statuses
        )
        return headers["label"]

    def draw_row_count(self):
        """A load of 25,000 rows is neither grouped nor journaled."""
        is_large = self.table in ("updated", "summed") and random.random() < 0.03
        return 25_000 if is_large else random.randint(1, 6)

    def load_rows(self):
        rows = self.generate_rows(self.draw_row_count())
        self.record_upserts(rows)
        self.settle_load(rows)

    def load_in_two_phases(self):
        rows = self.generate_rows(self.draw_row_count())
        label = self.settle_load(rows, ("Success", "PRECOMMITTED"), two_phase_commit="true")
        self.check_answer(self.queries[0])
        self.record_upserts(rows)
        retry_until_true(
            lambda: send_second_phase("cached", label, "commit").get("state") == "VISIBLE"
        )

    def load_partial_rows(self):
        rows = [(*row[:4], None, self.step) for row in self.generate_rows(3)]
        self.record_upserts(rows, "hub = excluded.hub")
        self.settle_load(rows, partial_columns="true", columns="n,sender,id,hub,unused,step")

    def load_deletions(self):
        rows = self.generate_rows(3)
        self.oracle.executemany(f"DELETE FROM {self.name} WHERE id = ?", [row[2:3] for row in rows])
        self.record_answers()
        self.settle_load(rows, merge_type="DELETE")

    def settle_statement(self, text):
        self.oracle.execute(text)
        self.record_answers()
        retry_until_true(lambda: run_sql(text) == [] and "COMMITTED" not in local.message)

    def delete_old_rows(self):
        self.settle_statement(
            f"DELETE FROM {self.name} WHERE {self.condition} AND id < {self.step // 4}"
        )

    def format_update(self):
        return (
            f"UPDATE {self.name} SET w = w + 1, step = {self.step}"
            f" WHERE {self.condition} AND step < {self.step}"
        )

    def update_rows(self):
        self.settle_statement(self.format_update())

    def format_updated_copy(self):
        """Returns a query for all senders' rows as they are after `format_update`."""
        is_old = f"{self.condition} AND step < {self.step}"
        return (
            f"SELECT n, sender, id, hub, if({is_old}, w + 1, w), if({is_old}, {self.step}, step)"
            f" FROM {self.name}"
        )

    def settle_replacement(self, replace):
        """A replacement that gets error 1213 must have changed nothing."""
        self.oracle.execute(self.format_update())
        self.record_answers()
        error_numbers, text = set(), self.queries[0]

        def try_replacement():
            try:
                replace()
                return True
            except pymysql.MySQLError as error:
                error_numbers.add(error.args[0])
                totals[f"replacement error {error.args[0]}"] += 1
                if error_numbers == {1213}:
                    check_equal(f"after {error}", run_sql(text), self.answers_by_step[-2][text])
                raise

        retry_until_true(try_replacement)

    def overwrite_table(self):
        self.settle_replacement(
            lambda: run_sql(f"INSERT OVERWRITE TABLE {self.name} {self.format_updated_copy()}")
        )

    def replace_partitions(self):
        def replace():
            alter, prefix = f"ALTER TABLE {self.name}", f"copy{random.getrandbits(40)}"
            for _, name, *_ in run_sql(f"SHOW TEMPORARY PARTITIONS FROM {self.name}"):
                run_sql(f"{alter} DROP TEMPORARY PARTITION IF EXISTS `{name}`")
            for n in range(2):
                run_sql(f"{alter} ADD TEMPORARY PARTITION {prefix}_{n} VALUES [({n}), ({n + 1}))")
            copies = f"TEMPORARY PARTITION ({prefix}_0, {prefix}_1)"
            run_sql(f"INSERT INTO {self.name} {copies} {self.format_updated_copy()}")
            run_sql(f"{alter} REPLACE PARTITION (p_0_1, p_1_2) WITH {copies} FORCE")

        self.settle_replacement(replace)


def create_senders():
    run_sql("CREATE DATABASE cached")
    writes = [Sender.load_rows] * 6 + [Sender.load_in_two_phases] * 3 + [Sender.delete_old_rows]
    keyed_writes = [Sender.load_partial_rows, Sender.load_deletions] * 2 + [Sender.update_rows]
    for table, definition in TABLES.items():
        run_sql(
            f"CREATE TABLE cached.{table} {definition} KEY(n, sender, id)"
            " PARTITION BY RANGE(n) (FROM (0) TO (2) INTERVAL 1) DISTRIBUTED BY HASH(id) BUCKETS 4"
        )
        if table == "replaced":
            yield Sender(table, 0, writes, interval=1.5)
            yield Sender(
                table,
                1,
                [Sender.load_rows, Sender.overwrite_table, Sender.replace_partitions],
                interval=1,
            )
            continue
        # These rows make a scan cost more than an entry.
        body = "".join(f"{i % 2}\t-1\t{i}\t0\t0\t0\n" for i in range(20_000))
        assert send_load("cached", table, {}, body)["Status"] == "Success"
        for number in range(3):
            yield Sender(table, number, writes + keyed_writes * (table == "updated"), interval=0.2)


def send_queries(index):
    while not stop.wait(0.005):
        sender = random.choice(senders)
        sender.check_answer(random.choice(sender.queries), index)


def inject_faults():
    injector = FaultInjector([f"cached.{table}" for table in TABLES])

    def run_schedule(faults):
        for fault in faults:
            time.sleep(3)
            print(fault, injector.inject_fault(fault))

    try:
        map_concurrently(run_schedule, [COORDINATOR_FAULTS, NODE_FAULTS])
        time.sleep(3)
    finally:
        stop.set()


def check_answers_under_faults():
    tasks = [(inject_faults,)] + [(sender.send_writes,) for sender in senders]
    tasks += [(send_queries, index) for index in COORDINATORS * 2]
    map_concurrently(lambda task: task[0](*task[1:]), tasks)


def check_final_answers():
    local.connections.clear()
    for sender in senders:
        for text, expected in sender.answers_by_step[-1].items():
            for index in COORDINATORS:
                check_equal(f"{text} on {index=}", run_sql(text, index), expected)


def check_cache_use():
    for metric in 'requests_total{result="hit"', 'advances_total{result="advanced"':
        counts = [
            cluster.fetch_metric(name, f"yardmaster_query_result_cache_{metric}") for name in VOTERS
        ]
        print(metric, counts)
        check_equal(f"{metric} is positive everywhere", all(counts), True)
    for name in VOTERS:
        log = (DIRECTORY / f"{name}.log").read_text()
        check_equal(f"{name} found a wrong entry", "differed from a scan" in log, False)


cluster.create_cluster()
cluster.start_cluster()
senders = list(create_senders())
run_checks(check_answers_under_faults, check_final_answers, check_cache_use)
print(dict(totals))
exit_with_counts()
