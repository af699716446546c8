"""DDL and jobs that change no answer, repeated on a table while it is loaded and queried."""

import contextlib
import itertools
import random
import threading
import time

import pymysql

from assertions import check_equal
from client import COORDINATORS, connect, run_sql
from step_clients import count_error, events, writable_tables
from step_model import DATABASE, record_event

REWRITE_TIMEOUT = 25
SWAP_TIMEOUT = 25
swap_lock = threading.Lock()


def connect_to_any():
    """Skips the coordinators that are down, so that a fault does not use up the statements."""
    indexes = COORDINATORS.copy()
    random.shuffle(indexes)
    for index in indexes[1:]:
        with contextlib.suppress(pymysql.MySQLError, OSError):
            return connect(index)
    return connect(indexes[0])


def try_statement(kind, text, setting=None):
    """Any statement can be refused or have an unknown outcome during a fault."""
    start_time = time.time()
    try:
        with connect_to_any() as connection, connection.cursor() as cursor:
            for statement in filter(None, [setting, text]):
                cursor.execute(statement)
        record_event(start_time=start_time, statement=text)
        events[kind] += 1
        return True
    except (pymysql.MySQLError, OSError) as error:
        record_event(start_time=start_time, statement=text, reply=error)
        count_error(kind, error)


class SchemaChanger:
    def __init__(self, stop, database, table, key_column, indexed_column, widened_column):
        self.stop, self.database, self.table = stop, database, table
        self.name, self.key_column = f"{database}.{table}", key_column
        self.indexed_column, self.widened_column = indexed_column, widened_column
        self.digit_counts, self.copy_numbers = itertools.count(22), itertools.count()
        self.changes = [self.widen_column, self.change_buckets, self.change_replicas]
        if database == DATABASE:
            self.changes += [self.change_layout, self.change_columns, self.overwrite_rows]
            self.changes.append(self.swap_table)
        self.pending_changes = [self.create_index]

    def run_change(self):
        if not self.pending_changes:
            self.pending_changes = random.sample(self.changes, len(self.changes))
            self.pending_changes.insert(0, self.replace_index)
        self.pending_changes.pop()()

    def alter_table(self, kind, clause):
        return try_statement(f"{self.database}: {kind}", f"ALTER TABLE {self.name} {clause}")

    def create_index(self):
        self.alter_table("index", f"ADD INDEX probed ({self.indexed_column})")

    def replace_index(self):
        self.alter_table("index removal", "DROP INDEX probed")
        self.create_index()

    def widen_column(self):
        if self.database != DATABASE:
            self.alter_table("widening", f"MODIFY COLUMN {self.widened_column}")
            return
        definition = f"DECIMAL({min(38, next(self.digit_counts))}, 0)"
        aggregation = "SUM" if self.table == "totals" else ""
        self.alter_table("widening", f"MODIFY COLUMN grams {definition} {aggregation}")

    def change_replicas(self):
        self.alter_table("replica count", f"SET ('replication_num' = '{random.randint(3, 5)}')")

    def change_columns(self):
        aggregation = "REPLACE" if self.table == "totals" else ""
        self.alter_table("new column", f"ADD COLUMN note INT {aggregation} AFTER sender")
        self.stop.wait(1)
        self.alter_table("column removal", "DROP COLUMN note")

    def overwrite_rows(self):
        statement = f"INSERT OVERWRITE TABLE {self.name} SELECT * FROM {self.name}"
        try_statement("overwrite", statement, "SET overwrite_rejects_loads = true")

    def try_swap(self):
        """Each attempt has its own copy, because an earlier INSERT can have an unknown outcome."""
        copy = f"{self.table}_copy{next(self.copy_numbers)}"
        copy_name = f"{self.database}.{copy}"
        keeps_original = random.choice(["true", "false"])
        is_swapped = (
            try_statement("new table", f"CREATE TABLE {copy_name} LIKE {self.name}")
            and try_statement("copy", f"INSERT INTO {copy_name} SELECT * FROM {self.name}")
            and self.alter_table(
                "swap", f"REPLACE WITH TABLE {copy} PROPERTIES ('swap' = '{keeps_original}')"
            )
        )
        option = random.choice(["", " FORCE"]) if is_swapped else " FORCE"
        try_statement("table removal", f"DROP TABLE IF EXISTS {copy_name}{option}")
        return is_swapped

    def swap_table(self):
        """The copies race with the last writes. A swap that misses one must be refused."""
        if not swap_lock.acquire(blocking=False):
            return
        writable_tables.remove(self.table)
        try:
            deadline = time.monotonic() + SWAP_TIMEOUT
            while not self.try_swap() and time.monotonic() < deadline and not self.stop.wait(1):
                pass
        finally:
            writable_tables.append(self.table)
            swap_lock.release()

    def change_buckets(self):
        clause = f"DISTRIBUTED BY HASH({self.key_column}) BUCKETS {random.randint(2, 7)}"
        self.run_rewrite("bucket rewrite", clause)

    def change_layout(self):
        key_type = random.choice(["INT", "BIGINT", "LARGEINT"])
        clauses = [f"MODIFY COLUMN shipment_id {key_type} NOT NULL"]
        if self.table != "totals":
            clauses.append("MODIFY COLUMN grams INT PROPERTIES ('rewrite' = 'true')")
        if self.table == "scans":
            clauses.append(f"ORDER BY ({random.choice(['shipment_id, step', 'shipment_id, day'])})")
        self.run_rewrite("layout rewrite", random.choice(clauses))

    def fetch_last_rewrite(self):
        try:
            return run_sql(
                f"SHOW ALTER TABLE COLUMN FROM {self.database} WHERE TableName = '{self.table}'"
                " ORDER BY JobId DESC LIMIT 1"
            )
        except (pymysql.MySQLError, OSError):
            return None

    def run_rewrite(self, kind, clause):
        # A statement that changes nothing starts no job, so the previous one must be known.
        while (previous_rows := self.fetch_last_rewrite()) is None:
            if self.stop.wait(0.3):
                return
        if not self.alter_table(kind, clause):
            return
        deadline, rows = time.monotonic() + REWRITE_TIMEOUT, None
        while time.monotonic() < deadline and not self.stop.wait(0.3):
            rows = self.fetch_last_rewrite()
            if rows is not None and rows == previous_rows:
                return
            if rows and {"FINISHED", "CANCELLED"} & set(rows[0]):
                record_event(rewrite=rows[0])
                check_equal(f"state of {clause}: {rows[0]}", "FINISHED" in rows[0], True)
                events[f"{self.database}: finished {kind}"] += 1
                return
        record_event(rewrite=rows)
        try_statement("cancelled rewrite", f"CANCEL ALTER TABLE COLUMN FROM {self.name}")
