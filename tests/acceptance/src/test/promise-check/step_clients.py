"""Senders with each kind of write, and readers that check each answer against step_model."""

import collections
import itertools
import random
import re
import threading
import time
import traceback

import pymysql

import cluster
from assertions import check_equal, check_within, map_concurrently
from client import (
    COORDINATORS,
    connect,
    fetch_load_state,
    format_csv,
    get_status,
    local,
    run_sql,
    send_load,
    send_second_phase,
)
from step_model import (
    COLUMNS,
    DATABASE,
    KEYS_PER_SENDER,
    LAYOUT,
    PANELS,
    PARTIAL_COLUMNS,
    TABLE_DEFINITIONS,
    TABLES,
    TRUNCATED_DAY,
    Row,
    SenderModel,
    Write,
    format_probe_tag,
    record_event,
)

# (row count, padding length). "staged" exceeds max_logged_load_bytes=4MiB, and "large" a group.
SIZES = {
    "small": (12, 0),
    "journaled": (40, 0),
    "logged": (400, 500),
    "staged": (600, 10_000),
    "large": (600, 60_000),
}
ACTIVE_KEY_COUNT = 1500
events = collections.Counter()
# Senders start no write to a table that is being copied; those that have begun continue.
writable_tables = TABLES.copy()


def create_tables():
    run_sql(f"CREATE DATABASE {DATABASE}")
    for table, definition in TABLE_DEFINITIONS.items():
        run_sql(f"CREATE TABLE {DATABASE}.{table} {definition} {LAYOUT}")


def count_error(kind, message):
    events[f"{kind} error: {re.sub('[0-9]+', 'N', str(message)):.130}"] += 1


def retry_until_true(attempt, description):
    """Unlike cluster.wait_until, this lets exceptions pass."""
    deadline = time.monotonic() + 90
    while not attempt():
        if time.monotonic() > deadline:
            raise TimeoutError(f"Expected {description} within timeout=90s")
        time.sleep(0.2)


def select_tables():
    """Returns the writable tables in random order."""
    tables = writable_tables.copy()
    random.shuffle(tables)
    return tables


def format_rows(write, columns=COLUMNS):
    return format_csv((row._asdict() for row in write.rows), columns)


class Sender(SenderModel):
    def __init__(self, sender_id):
        super().__init__(sender_id)
        self.labels = (f"s{sender_id}_{number}" for number in itertools.count())

    def get_day(self, key):
        return key % 2

    def generate_write(self, table, size, operation=None, offsets=None):
        row_count, padding_length = SIZES[size]
        if not operation:
            operation = random.choice(["put", "put", "partial", "delete"])
        step, rows = self.last_step + 1, []
        for offset in offsets or random.sample(range(ACTIVE_KEY_COUNT), row_count):
            key = self.sender_id * KEYS_PER_SENDER + offset
            tag = format_probe_tag(self.sender_id, step) if len(rows) < 3 else f"{key}-{step}"
            grams = random.randrange(1, 10**6)
            padding = "x" * padding_length
            rows.append(Row(key, self.get_day(key), self.sender_id, step, tag, grams, padding))
        return Write(table, operation if table == "shipments" else "put", rows)

    def send_write(self, write, label, attempt_count=1, **headers):
        """Repeats `attempt_count` concurrent attempts until the load is visible or pre-committed."""
        columns = PARTIAL_COLUMNS if write.operation == "partial" else COLUMNS
        headers.update(label=label, columns=",".join(columns))
        headers.update(
            {"partial": dict(partial_columns="true"), "delete": dict(merge_type="DELETE")}.get(
                write.operation, {}
            )
        )
        body, statuses = format_rows(write, columns), []

        def send_attempt(_):
            reply = send_load(DATABASE, write.table, headers, body)
            record_event(label=label, table=write.table, reply=reply)
            if get_status(reply) == "Fail":
                count_error("load", reply["Message"])
                check_equal(f"Retryable in {reply}", reply.get("Retryable"), True)
            return get_status(reply)

        def try_load():
            statuses.extend(map_concurrently(send_attempt, range(attempt_count)))
            return {"Success", "FINISHED", "PRECOMMITTED"} & set(statuses)

        retry_until_true(try_load, f"an outcome of {label=}")
        check_equal(f"one winner of {label=}: {statuses}", statuses.count("Success") <= 1, True)
        winners = {"Success", "Unknown", "Publish Timeout"} & set(statuses)
        check_equal(f"an attempt that took {label=}: {statuses}", bool(winners), True)

    def load_write(self, write, attempt_count=1):
        self.add_step([write])
        self.send_write(write, next(self.labels), attempt_count)
        self.mark_visible(self.last_step)

    def preload_keys(self, key_count):
        for table in TABLES:
            self.load_write(self.generate_write(table, "small", "put", range(key_count)))

    def run_load(self, size):
        write = self.generate_write(select_tables()[0], size)
        self.load_write(write, random.choice([1, 1, 2]))
        events[f"{size} load"] += 1

    def precommit_write(self, size, table=None):
        write, label = self.generate_write(table or select_tables()[0], size), next(self.labels)
        self.send_write(write, label, two_phase_commit="true")
        return write, label

    def finish_precommit(self, write, label, operation="commit"):
        def try_operation():
            reply = send_second_phase(DATABASE, label, operation)
            record_event(label=label, operation=operation, reply=reply)
            if reply.get("status") == "Fail":
                count_error(operation, reply.get("msg"))
            return reply.get("status") == "Success" and reply.get("state") != "COMMITTED"

        if operation == "commit":
            self.add_step([write])
        retry_until_true(try_operation, f"the {operation} of {label=}")
        self.mark_visible(self.last_step)

    def run_two_phase_load(self, size):
        write, label = self.precommit_write(size)
        time.sleep(random.choice([0, 0.5, 2, 6]))
        operation = "abort" if random.random() < 0.15 else "commit"
        self.finish_precommit(write, label, operation)
        events[f"{size} {operation}"] += 1

    def run_transaction(self):
        writes = [
            self.generate_write(table, random.choice(["small", "logged"]), "put")
            for table in select_tables()[: random.choice([2, 3, 3])]
        ]
        # Two statements for one table, so that DDL can come between them.
        first = writes.pop(0)
        writes = [
            first._replace(rows=first.rows[::2]),
            *writes,
            first._replace(rows=first.rows[1::2]),
        ]
        label, step = next(self.labels), self.last_step + 1
        ending = "ROLLBACK" if random.random() < 0.1 else "COMMIT"

        step_lock, attempt_count = threading.Lock(), random.choice([1, 1, 2])

        def try_transaction(index):
            try:
                with connect(index) as connection:
                    cursor = connection.cursor()
                    cursor.execute(f"BEGIN WITH LABEL {label}")
                    for write in writes:
                        cursor.execute(
                            f"INSERT INTO {DATABASE}.{write.table} ({','.join(COLUMNS)})"
                            f" VALUES {','.join(str(tuple(row)) for row in write.rows)}"
                        )
                        time.sleep(random.choice([0, 0, 0, 0.1, 1.5]))
                    with step_lock:
                        if ending == "COMMIT" and self.last_step < step:
                            self.add_step(writes)
                    cursor.execute(ending)
                    record_event(label=label, operation=ending, reply=cursor._result.message)
                    return b"COMMITTED" not in (cursor._result.message or b"")
            except (pymysql.MySQLError, OSError) as error:
                record_event(label=label, operation=ending, reply=error)
                count_error("transaction", error)
                is_used = "already been used" in str(error)
                return is_used and fetch_load_state(DATABASE, label) == "VISIBLE"

        retry_until_true(
            lambda: any(
                map_concurrently(try_transaction, random.choices(COORDINATORS, k=attempt_count))
            ),
            f"the {ending} of {label=}",
        )
        self.mark_visible(self.last_step)
        events[f"transaction {ending}"] += 1

    def repeat_statement(self, kind, statement):
        """Repeats the idempotent statement of the last step until that is visible."""

        def try_statement():
            try:
                run_sql(statement)
                record_event(statement=statement, reply=local.message)
                return "COMMITTED" not in local.message
            except (pymysql.MySQLError, OSError) as error:
                record_event(statement=statement, reply=error)
                count_error(kind, error)

        retry_until_true(try_statement, statement)
        self.mark_visible(self.last_step)

    def run_update(self):
        """The condition on `step` makes a late attempt with an unknown outcome harmless."""
        table, operation = random.choice(
            [("shipments", "update")] * 2 + [("shipments", "delete"), ("scans", "delete")]
        )
        if table not in writable_tables:
            return
        rows, step = self.generate_write(table, "small").rows, self.last_step + 1
        rows = [row._replace(grams=rows[0].grams) for row in rows]
        self.add_step([Write(table, operation, rows)])
        statement = {
            "update": f"UPDATE {DATABASE}.{table} SET grams = {rows[0].grams}, step = {step}",
            "delete": f"DELETE FROM {DATABASE}.{table}",
        }[
            operation
        ] + f" WHERE shipment_id IN {tuple(r.shipment_id for r in rows)} AND step < {step}"
        self.repeat_statement("update", statement)
        events[operation] += 1
        self.run_load("small")


class TruncatingSender(Sender):
    def get_day(self, key):
        return TRUNCATED_DAY

    def run_truncation(self):
        """This also truncates a table that is being copied, which must prevent its swap."""
        for _ in range(3):
            self.run_load("small")
        table = random.choice(TABLES)
        rows = [Row(key, *[None] * (len(COLUMNS) - 1)) for key in self.key_states]
        self.add_step([Write(table, "delete", rows)])
        option = random.choice(["", " FORCE"])
        self.repeat_statement(
            "truncation", f"TRUNCATE TABLE {DATABASE}.{table} PARTITION (truncated){option}"
        )
        events["truncation"] += 1


class Clients:
    def __init__(self):
        self.senders, self.threads, self.stop = [], [], threading.Event()
        # These rows never change. With them, views are maintained and queries have owners.
        self.add_sender(110_000)

    def add_sender(self, key_count=ACTIVE_KEY_COUNT // 2, sender_class=Sender):
        sender = sender_class(len(self.senders))
        self.senders.append(sender)
        sender.preload_keys(key_count)
        return sender

    def start_loop(self, interval, function, *arguments, stop=None):
        def run_loop():
            try:
                while not (stop or self.stop).wait(interval * random.uniform(0.5, 1.5)):
                    function(*arguments)
            except Exception:
                check_equal(f"{function.__name__}{arguments}", traceback.format_exc()[-400:], None)

        self.threads.append(threading.Thread(target=run_loop, daemon=True))
        self.threads[-1].start()
        return self.threads[-1]

    def start_traffic(self):
        """Starts the senders and readers that every release supports."""
        for interval, size in (0.1, "small"), (0.3, "logged"), (9, "large"):
            self.start_loop(interval, self.add_sender().run_load, size)
        for interval, size in [(0.1, "journaled"), (0.1, "logged")] * 2 + [(4, "staged")]:
            self.start_loop(interval, self.add_sender().run_two_phase_load, size)
        self.start_loop(0.5, self.add_sender().run_update)
        for index in COORDINATORS * 2:
            self.start_loop(0.05, self.run_query, index)

    def start_transactions(self):
        for _ in range(3):
            self.start_loop(0.1, self.add_sender().run_transaction)

    def check_query(self, index, measures, text, senders):
        first_steps = [sender.visible_step for sender in senders]
        start_time = time.time()
        rows = run_sql(text, index)
        record_event(start_time=start_time, coordinator=index, measures=measures, rows=rows)
        values = collections.defaultdict(lambda: (0, 0))
        for measure, sender_id, count, total in rows:
            old_count, old_total = values[measure, sender_id]
            values[measure, sender_id] = (old_count + count, old_total + int(total or 0))
        sender_ids = {sender_id for _, sender_id in values}
        check_equal(f"unknown senders in {text}", sender_ids - set(range(len(self.senders))), set())
        for sender, first_step in zip(senders, first_steps):
            sender.check_values(
                f"coordinator-{index} {text:.45}",
                {measure: values[measure, sender.sender_id] for measure in measures},
                first_step,
            )

    def check_panels(self, index, measures, is_cached):
        text = " UNION ALL ".join(PANELS[measure] for measure in measures)
        if not is_cached:
            text = text.replace("SELECT", "SELECT /*+ SET_VAR(enable_result_cache=0) */", 1)
        self.check_query(index, measures, text, self.senders.copy())

    def check_look_up(self, index, sender, table, step):
        tag = format_probe_tag(sender.sender_id, step)
        text = (
            f"SELECT '{table}/{tag}', sender, 1, grams FROM {DATABASE}.{table} WHERE tag = '{tag}'"
        )
        self.check_query(index, [f"{table}/{tag}"], text, [sender])

    def run_query(self, index):
        kind = random.choice(["panel"] * 5 + ["all tables"] * 2 + ["look-up"] * 5)
        try:
            if kind == "look-up":
                sender = random.choice(self.senders)
                step = random.choice([sender.last_step, random.randint(0, sender.last_step)])
                self.check_look_up(index, sender, random.choice(TABLES), step)
            else:
                measures = TABLES if kind == "all tables" else [random.choice(list(PANELS))]
                self.check_panels(index, measures, random.random() > 0.04)
            events[f"{kind} answer"] += 1
        except (pymysql.MySQLError, OSError) as error:
            record_event(coordinator=index, query=kind, reply=error)
            count_error("query", error)
            time.sleep(0.3)

    def stop_and_check(self):
        self.stop.set()
        for thread in self.threads:
            thread.join()
        cluster.wait_for_coordinators()
        self.check_last_steps()

    def check_last_steps(self):
        def are_all_steps_visible():
            self.check_panels(None, TABLES, True)
            return all(sender.visible_step == sender.last_step for sender in self.senders)

        check_within("the last step of each sender", are_all_steps_visible)
        for index, measure in itertools.product(COORDINATORS, PANELS):
            self.check_panels(index, [measure], True)
        self.check_panels(None, list(PANELS), False)
        for sender, table in itertools.product(self.senders, TABLES):
            for step in range(0, sender.last_step + 1, max(8, sender.last_step // 8)):
                self.check_look_up(None, sender, table, step)


def check_events(*names):
    """A run in which a feature never took effect has not checked it."""
    for name, count in sorted(events.items()):
        print(f"{count:7} {name}")
    check_equal("events that never happened", [name for name in names if not events[name]], [])
