"""Records what clients send and receive under faults, in history.jsonl.

Usage: record.py SCHEDULE
"""

import functools
import itertools
import json
import random
import sys
import threading
import time
import traceback

from client import (
    COORDINATORS,
    fetch_load_state,
    format_csv,
    get_status,
    local,
    run_sql,
    send_load,
    send_pipeline,
    send_second_phase,
)
from cluster import WORK_DIRECTORY, wait_for_nodes
from faults import SCHEDULES, FaultInjector

DATABASE = "history"
TAKEN_LABEL_STATUSES = ("Success", "FINISHED", "RUNNING", "Publish Timeout", "PRECOMMITTED")
EVENT_TABLES = ("events_a", "events_b", "streams")
KEYED_TABLES = ("plain", "sequenced", "folded")
output, lock, stop = (
    open(WORK_DIRECTORY / "history.jsonl", "w"),
    threading.Lock(),
    threading.Event(),
)
identifiers = itertools.count(1)
label_numbers = itertools.count(0)
current_window = 0
DAYS = ["2026-01-0%d" % d for d in range(1, 4)]
# The first six keys are in the busy partitions. A load of all keys is a backfill.
KEY_DAYS = DAYS * 2 + ["2026-01-%02d" % d for d in range(4, 18)]


def record_event(kind, **fields):
    line = json.dumps({"kind": kind, "end": time.monotonic(), **fields}, default=str)
    with lock:
        output.write(line + "\n")


def create_tables():
    run_sql(f"CREATE DATABASE {DATABASE}")
    layout = (
        "PARTITION BY RANGE(day) (FROM ('2026-01-01') TO ('2026-01-04') INTERVAL 1 DAY)"
        " DISTRIBUTED BY HASH(k) BUCKETS 2"
    )
    for table, clause in (
        ("events_a", layout),
        ("streams", layout),
        (
            "events_b",
            "AUTO PARTITION BY RANGE(date_trunc(day,'day')) () DISTRIBUTED BY RANDOM BUCKETS 2",
        ),
    ):
        run_sql(
            f"CREATE TABLE {DATABASE}.{table} (day DATE NOT NULL, k INT, win INT, attempt INT,"
            f" weight BIGINT, extra INT DEFAULT '7', pad STRING) DUPLICATE KEY(day,k) {clause}"
        )
    layout = layout.replace("01-04", "01-18").replace("BUCKETS 2", "BUCKETS 1")
    keys = "day DATE NOT NULL, owner INT NOT NULL, k INT NOT NULL"
    run_sql(
        f"CREATE TABLE {DATABASE}.plain ({keys}, a BIGINT, b BIGINT DEFAULT '5', c BIGINT)"
        f" UNIQUE KEY(day,owner,k) {layout}"
    )
    run_sql(
        f"CREATE TABLE {DATABASE}.sequenced ({keys}, a BIGINT, b BIGINT DEFAULT '5', c BIGINT)"
        f" UNIQUE KEY(day,owner,k) {layout} PROPERTIES('function_column.sequence_col'='c')"
    )
    run_sql(
        f"CREATE TABLE {DATABASE}.folded ({keys}, a BIGINT SUM, b BIGINT REPLACE DEFAULT '5', c"
        f" BIGINT REPLACE_IF_NOT_NULL) AGGREGATE KEY(day,owner,k) {layout}"
    )
    run_sql(
        f"INSERT INTO {DATABASE}.plain VALUES ('{DAYS[0]}',-2,1,0,0,0),('{DAYS[1]}',-2,2,0,0,0)"
    )


def stream_slowly(body, seconds):
    piece_length = len(body) // 20 + 1
    for offset in range(0, len(body), piece_length):
        yield body[offset : offset + piece_length].encode()
        time.sleep(seconds / 20)


def send_attempt(label, window, mode, large=False):
    """Returns whether the label is known to be taken, by any attempt on any table."""
    attempt, table = (
        next(identifiers),
        "streams" if large else random.choice(["events_a"] * 6 + ["events_b"] * 3 + ["streams"]),
    )
    rows = [
        dict(
            day=random.choice(DAYS),
            k=random.randrange(1000),
            win=window,
            attempt=attempt,
            weight=random.randrange(1 << 30),
            extra=random.randrange(100),
            pad="x" * (3000 if large else 3),
        )
        for _ in range(random.choice([250, 500, 2000, 3000]) if large else random.randint(1, 9))
    ]
    columns = ["day", "k", "win", "attempt", "weight", "pad"] + random.choice([[], ["extra"]])
    random.shuffle(columns)
    total = sum(row["weight"] + (row["extra"] if "extra" in columns else 7) for row in rows)
    invalid = random.random() < 0.04
    if invalid:
        rows[-1]["weight"] = "bad"
    start = time.monotonic()
    if mode == "insert":
        values = ",".join(
            "(" + ",".join(repr(row[column]) for column in columns) + ")" for row in rows
        )
        try:
            run_sql(
                f"INSERT INTO {DATABASE}.{table} WITH LABEL {label} ({','.join(columns)})"
                f" VALUES {values}"
            )
            reply = {"Status": "Success" if "VISIBLE" in local.message else "Publish Timeout"}
        except Exception as error:
            reply = {
                "Status": "Fail"
                if error.args[0] in (1040, 1041, 1213, 1366) or "was used for table" in str(error)
                else "FINISHED"
                if "[VISIBLE]" in str(error)
                else "RUNNING"
                if "[COMMITTED]" in str(error)
                else "Unknown",
                "Message": "SQL " + str(error),
            }
    else:
        headers = {"label": label, "columns": ",".join(columns)}
        body = format_csv(rows, columns)
        if random.random() < 0.3:
            headers["format"] = "json"
            body = json.dumps([{column: row[column] for column in columns} for row in rows])
        if mode == "two_phase":
            headers["two_phase_commit"] = "true"
        elif not large and random.random() < 0.15:
            headers["timeout"] = "1"
        if large:
            reply = send_load(
                DATABASE, table, headers, stream_slowly(body, random.choice([0, 3, 8]))
            )
        else:
            reply = send_load(
                DATABASE, table, headers, body, timeout=random.choice([50] * 8 + [0.02, 1])
            )
    status = get_status(reply)
    record_event(
        "attempt",
        start=start,
        label=label,
        window=window,
        attempt=attempt,
        table=table,
        mode=mode,
        large=large,
        invalid=invalid,
        count=len(rows),
        total=total,
        status=status,
        message=reply.get("Message"),
        txn=reply.get("TxnId"),
        loaded=reply.get("NumberLoadedRows"),
        retryable=reply.get("Retryable"),
    )
    return status in TAKEN_LABEL_STATUSES or "was used for table" in str(reply.get("Message"))


def run_parallel(calls):
    results = []
    threads = [threading.Thread(target=lambda call=call: results.append(call())) for call in calls]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return results


def finish_two_phase(label, operation):
    start = time.monotonic()
    reply = send_second_phase(DATABASE, label, operation)
    record_event("finish", start=start, label=label, operation=operation, reply=reply)
    return reply.get("status")


def read_load_state(label):
    start = time.monotonic()
    record_event("state", start=start, label=label, state=fetch_load_state(DATABASE, label))


def send_events(two_phase, large=False):
    global current_window
    while not stop.is_set():
        number = next(label_numbers)
        label, window = f"l{number}", number // 40
        current_window = window
        while not stop.is_set():
            modes = (
                ["two_phase"] if two_phase else ["stream"] if large else ["stream"] * 5 + ["insert"]
            )
            results = run_parallel(
                [lambda: send_attempt(label, window, random.choice(modes), large)]
                * random.choice([1, 1, 1, 2] if large else [1, 1, 2, 3])
            )
            if any(results):
                break
            time.sleep(1 if large else 0.1)
        if two_phase:
            time.sleep(random.choice([0, 0, 0.1, 0.1, 0.1, 3, 15]))
            operations = random.choice(
                [["commit"], ["commit"], ["abort"], ["commit", "abort"], ["commit", "commit"]]
            )
            deadline = time.monotonic() + 90
            while time.monotonic() < deadline:
                if "Success" in run_parallel(
                    [
                        functools.partial(finish_two_phase, label, operation)
                        for operation in operations
                    ]
                ):
                    break
                time.sleep(0.2)
        if random.random() < 0.2:
            read_load_state(label)
        if not two_phase and random.random() < 0.1:
            old = random.randrange(number + 1)
            send_attempt(f"l{old}", old // 40, "stream")
        if large:
            read_window(window)
        time.sleep(1 if large else 0.03)


def read_window(window, index=None, final=False):
    index = random.choice(COORDINATORS) if index is None else index
    condition = random.choice(
        [
            f"win = {window}",
            f"win BETWEEN {window} AND {window}",
            f"win = {window} AND day >= '2026-01-01'",
        ]
    )
    text = " UNION ALL ".join(
        f"SELECT attempt, '{t}', count(*), sum(weight + extra) FROM {DATABASE}.{t} WHERE"
        f" {condition} GROUP BY attempt"
        for t in EVENT_TABLES
    )
    start = time.monotonic()
    try:
        record_event(
            "read",
            start=start,
            window=window,
            coordinator=index,
            final=final,
            rows=run_sql(text, index),
        )
    except Exception as error:
        record_event("read_error", start=start, message=str(error), final=final)
        time.sleep(0.05)


def read_events(index):
    while not stop.is_set():
        read_window(
            max(
                0,
                random.choice(
                    [current_window] * 5 + [current_window - 1, random.randint(0, current_window)]
                ),
            ),
            index,
        )
        time.sleep(0.02)


def generate_operation(table, owner):
    kinds = ["full", "subset"] + (
        [] if table == "folded" else ["partial", "partial", "delete", "merge"]
    )
    kind = random.choice(kinds)
    values = (
        list("abc") if kind in ("full", "merge") else random.sample("abc", random.randint(1, 2))
    )
    if table == "sequenced" and "c" not in values:
        values.append("c")
    columns = ["day", "owner", "k"] + values + (["flag"] if kind == "merge" else [])
    random.shuffle(columns)
    rows = []
    shape = random.choices(["small", "backfill", "large"], [85, 13, 2])[0]
    for k in (
        range(len(KEY_DAYS))
        if shape == "backfill"
        else random.choices(range(6), k=random.randint(1, 4))
    ):
        row = dict(
            day=KEY_DAYS[k],
            owner=owner,
            k=k,
            flag=random.randrange(2),
            **{column: random.choice([None] + [random.randrange(10**6)] * 4) for column in "abc"},
        )
        if table == "sequenced":
            row["c"] = int(time.monotonic() * 2) + random.randrange(4)
        rows.append({column: row[column] for column in columns})
    headers = {"label": f"u{next(identifiers)}", "columns": ",".join(columns)}
    headers.update(
        {
            "partial": {"partial_columns": "true"},
            "delete": {"merge_type": "DELETE"},
            "merge": {"merge_type": "MERGE", "delete": "flag=1"},
        }.get(kind, {})
    )
    body = format_csv(rows, columns)
    if shape == "large":
        # Without a summed value, 30,000 copies of a row have the effect of one.
        rows.insert(0, {**rows[-1], **({"a": None} if "a" in columns else {})})
        body = format_csv(rows[:1], columns) * 30000 + body
    return dict(operation=kind, shape=shape, rows=rows), (headers, body)


def settle_load(table, request):
    while not stop.is_set():
        reply = send_load(DATABASE, table, *request, timeout=random.choice([50] * 8 + [0.02, 1]))
        if get_status(reply) in ("Success", "FINISHED", "RUNNING", "Publish Timeout"):
            return get_status(reply)
        if reply.get("Retryable") is False:
            record_event("unexpected", message=reply.get("Message"))
        time.sleep(0.05)


def write_owned_keys(table):
    """Writes keys that no other sender writes, so that the order of its operations fixes their state."""
    owner = next(identifiers)
    while not stop.is_set():
        choice = random.random()
        if choice < 0.15:
            operations = [generate_operation(table, owner) for _ in range(4)]
            statuses = [
                get_status(reply)
                for reply in send_pipeline(DATABASE, table, [request for _, request in operations])
            ]
            if "Unknown" in statuses:
                owner = next(identifiers)
                continue
            status = None
            for (operation, request), reply_status in zip(operations, statuses):
                if reply_status != "Fail":
                    status = reply_status
                    record_event(
                        "write",
                        table=table,
                        owner=owner,
                        status=status,
                        pipelined=True,
                        **operation,
                    )
        elif choice < 0.22:
            k = random.randrange(6)
            kind = (
                "sql_delete"
                if table == "folded"
                else random.choice(["sql_update", "sql_update", "sql_delete"])
            )
            prefix = (
                f"UPDATE {DATABASE}.{table} SET a = a + 1"
                if kind == "sql_update"
                else f"DELETE FROM {DATABASE}.{table}"
            )
            try:
                run_sql(f"{prefix} WHERE owner = {owner} AND k = {k} AND day = '{DAYS[k % 3]}'")
                record_event(
                    "write",
                    table=table,
                    owner=owner,
                    operation=kind,
                    rows=[{"k": k}],
                    message=local.message,
                    status="Publish Timeout" if "COMMITTED" in local.message else "Success",
                )
            except Exception as error:
                record_event("sql_error", message=str(error))
                if error.args[0] not in (1213, 1041, 2003):
                    owner = next(identifiers)
                    continue
        else:
            operation, request = generate_operation(table, owner)
            status = settle_load(table, request)
            if status is None:
                return
            record_event("write", table=table, owner=owner, status=status, **operation)
        try:
            record_event(
                "own_read",
                table=table,
                owner=owner,
                rows=run_sql(f"SELECT k, a, b, c FROM {DATABASE}.{table} WHERE owner = {owner}"),
            )
        except Exception as error:
            record_event("read_error", message=str(error))
        time.sleep(0.03)


def write_shared_keys():
    while not stop.is_set():
        value = next(identifiers)
        columns = random.sample(["day", "owner", "k", "a"], 4) + random.choice([[], ["b"]])
        headers = {
            "label": f"s{value}",
            "columns": ",".join(columns),
            "partial_columns": random.choice(["true", "false"]),
        }
        settle_load(
            "plain",
            (
                headers,
                format_csv(
                    [dict(day=DAYS[k % 3], owner=-1, k=k, a=value, b=1) for k in range(6)], columns
                ),
            ),
        )
        try:
            record_event(
                "shared_read",
                rows=run_sql(
                    f"SELECT a, count(*) FROM {DATABASE}.plain WHERE owner = -1 GROUP BY a"
                ),
            )
        except Exception as error:
            record_event("read_error", message=str(error))
        time.sleep(0.05)


def increment_counter():
    while not stop.is_set():
        start = time.monotonic()
        try:
            run_sql(f"UPDATE {DATABASE}.plain SET a = a + 1 WHERE owner = -2")
            record_event(
                "increment",
                start=start,
                status="Success" if "VISIBLE" in local.message else "Unknown",
            )
        except Exception as error:
            record_event(
                "increment",
                start=start,
                status="Fail" if error.args[0] in (1213, 1041, 2003) else "Unknown",
                message=str(error),
            )
        start = time.monotonic()
        try:
            record_event(
                "counter_read",
                start=start,
                rows=run_sql(f"SELECT a FROM {DATABASE}.plain WHERE owner = -2"),
            )
        except Exception as error:
            record_event("read_error", message=str(error))
        time.sleep(random.random() * 2)


def alter_tables():
    while not stop.wait(1):
        table, column = (
            random.choice(["events_a", "events_b", "plain", "sequenced", "folded"]),
            f"x{next(identifiers)}",
        )
        for clause in (
            f"ADD COLUMN {column} INT {'MAX' if table == 'folded' else ''} DEFAULT '3' AFTER k",
            f"RENAME COLUMN {column} y{column}",
            f"DROP COLUMN y{column}",
        ):
            try:
                run_sql(f"ALTER TABLE {DATABASE}.{table} {clause}")
                record_event("ddl")
            except Exception as error:
                record_event("sql_error", message=str(error))
            time.sleep(0.3)


def inject_faults(faults):
    for fault in faults:
        time.sleep(2)
        start = time.monotonic()
        names = injector.inject_fault(fault)
        record_event("fault", start=start, fault=fault, names=names)
        print(time.strftime("%T"), fault, names, f"{time.monotonic() - start:.0f} s", flush=True)


def record_exception(arguments):
    traceback.print_exception(arguments.exc_value)
    record_event("unexpected", message=repr(arguments.exc_value))


threading.excepthook = record_exception
create_tables()
injector = FaultInjector([f"{DATABASE}.{table}" for table in EVENT_TABLES + KEYED_TABLES])
tasks = (
    [(send_events, False)] * 6
    + [(send_events, True)] * 4
    + [(send_events, False, True), (send_events, True, True)]
    + [(read_events, index) for index in (*COORDINATORS, None, None)]
    + [(write_owned_keys, table) for table in KEYED_TABLES] * 3
    + [(write_shared_keys,)] * 2
    + [(increment_counter,)] * 2
    + [(alter_tables,)]
)
threads = [threading.Thread(target=task[0], args=task[1:]) for task in tasks]
for thread in threads:
    thread.start()
for phase in SCHEDULES[sys.argv[1]]:
    run_parallel([functools.partial(inject_faults, faults) for faults in phase])
time.sleep(4)
stop.set()
for thread in threads:
    thread.join()
wait_for_nodes()
injector.wait_for_repair()
time.sleep(3)
local.connections.clear()
for window in range(next(label_numbers) // 40 + 1):
    read_window(window, final=True)
record_event("complete")
output.close()
