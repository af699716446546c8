"""The expected answers of three shared tables after each step of each sender.

A sender owns a range of keys and writes one step at a time. So its part of any answer must equal
the model at one step, between its last step known to be visible and the last one that may commit.
"""

import bisect
import collections
import json
import threading
import time

import cluster
from assertions import check_equal

DATABASE = "combined"
KEYS_PER_SENDER = 1_000_000
COLUMNS = ["shipment_id", "day", "sender", "step", "tag", "grams", "padding"]
PARTIAL_COLUMNS = ["shipment_id", "day", "sender", "step", "grams"]
KEY_DEFINITIONS = "shipment_id BIGINT NOT NULL, day INT NOT NULL"
VALUE_DEFINITIONS = "sender INT, step INT, tag VARCHAR(40), grams INT, padding STRING"
TABLE_DEFINITIONS = {
    "scans": f"({KEY_DEFINITIONS}, {VALUE_DEFINITIONS}) DUPLICATE",
    "shipments": f"({KEY_DEFINITIONS}, {VALUE_DEFINITIONS}) UNIQUE",
    "totals": f"({KEY_DEFINITIONS}, sender INT REPLACE, step INT MAX, tag VARCHAR(40) REPLACE,"
    " grams BIGINT SUM, padding STRING REPLACE) AGGREGATE",
}
TABLES = list(TABLE_DEFINITIONS)
# Only the sender that truncates it writes to the partition of this day.
TRUNCATED_DAY = 2
LAYOUT = (
    "KEY(shipment_id, day) PARTITION BY RANGE(day) (FROM (0) TO (2) INTERVAL 1,"
    f" PARTITION truncated VALUES [({TRUNCATED_DAY}), ({TRUNCATED_DAY + 1})))"
    " DISTRIBUTED BY HASH(shipment_id) BUCKETS 3"
)
# Each row of an answer is (measure, sender, count, sum).
PANELS = {
    table: f"SELECT '{table}', sender, COUNT(*), SUM(grams) FROM combined.{table} GROUP BY sender"
    for table in TABLES
} | {
    "join": "SELECT 'join', s.sender, COUNT(*), SUM(e.grams + s.grams) FROM combined.scans e"
    " JOIN combined.shipments s ON s.shipment_id = e.shipment_id GROUP BY s.sender",
    "totals_join": "SELECT 'totals_join', s.sender, COUNT(*), SUM(t.grams + s.grams)"
    " FROM combined.totals t JOIN combined.shipments s ON s.shipment_id = t.shipment_id"
    " GROUP BY s.sender",
    "anti_join": "SELECT 'anti_join', sender, COUNT(*), SUM(grams) FROM combined.scans e WHERE NOT"
    " EXISTS (SELECT 1 FROM combined.shipments s WHERE s.shipment_id = e.shipment_id)"
    " GROUP BY sender",
    "latest": "SELECT 'latest', sender, COUNT(*), SUM(grams) FROM (SELECT sender, grams,"
    " ROW_NUMBER() OVER (PARTITION BY shipment_id ORDER BY step DESC) AS n FROM combined.scans) r"
    " WHERE n = 1 GROUP BY sender",
}

Row = collections.namedtuple("Row", COLUMNS)
# `operation` is "put", "partial", "update" (of existing rows only) or "delete".
Write = collections.namedtuple("Write", "table operation rows")
# `scans` is (count, sum, latest grams, (tag, grams) of each row with a probe tag).
# `shipments` and `totals` are (grams, tag) or None.
KeyState = collections.namedtuple("KeyState", TABLES, defaults=[(0, 0, 0, ()), None, None])
history_lock = threading.Lock()
history_file = open(cluster.WORK_DIRECTORY / "history.jsonl", "a", buffering=1)


def record_event(**fields):
    line = json.dumps(dict(time=time.time(), **fields), default=str)
    with history_lock:
        history_file.write(line + "\n")


def format_probe_tag(sender_id, step):
    """The tag of a few rows in each of eight steps, which look-ups ask for."""
    return f"probe-{sender_id}-{step // 8}"


def apply_row(state, write, row):
    if write.operation == "delete":
        return state._replace(**{write.table: KeyState._field_defaults[write.table]})
    if write.table == "scans":
        count, total, _, probes = state.scans
        if row.tag.startswith("probe"):
            probes += ((row.tag, row.grams),)
        return state._replace(scans=(count + 1, total + row.grams, row.grams, probes))
    if write.table == "totals":
        return state._replace(totals=(row.grams + (state.totals or [0])[0], row.tag))
    if write.operation == "put":
        return state._replace(shipments=(row.grams, row.tag))
    if write.operation == "update" and not state.shipments:
        return state
    return state._replace(shipments=(row.grams, state.shipments and state.shipments[1]))


def list_contributions(state):
    """Yields what one key adds to the answers, as (measure, count, sum)."""
    scan_count, scan_sum, latest_grams, probes = state.scans
    for tag, grams in probes:
        yield f"scans/{tag}", 1, grams
    if scan_count:
        yield "scans", scan_count, scan_sum
        yield "latest", 1, latest_grams
        if state.shipments:
            yield "join", scan_count, scan_sum + scan_count * state.shipments[0]
        else:
            yield "anti_join", scan_count, scan_sum
    for table, row in ("shipments", state.shipments), ("totals", state.totals):
        if row:
            yield table, 1, row[0]
            if row[1] and row[1].startswith("probe"):
                yield f"{table}/{row[1]}", 1, row[0]
    if state.shipments and state.totals:
        yield "totals_join", 1, state.shipments[0] + state.totals[0]


class SenderModel:
    def __init__(self, sender_id):
        self.sender_id, self.lock = sender_id, threading.Lock()
        self.key_states = collections.defaultdict(KeyState)
        # For each measure, its (step, (count, sum)) at each change.
        self.changes = collections.defaultdict(lambda: [(0, (0, 0))])
        self.visible_step = self.last_step = 0

    def add_step(self, writes):
        """Call this just before the first request that can make `writes` visible."""
        deltas = collections.defaultdict(lambda: [0, 0])

        def add_contributions(contributions, sign):
            for measure, count, total in contributions:
                deltas[measure][0] += sign * count
                deltas[measure][1] += sign * total

        for write in writes:
            for row in write.rows:
                state = self.key_states[row.shipment_id]
                add_contributions(list_contributions(state), -1)
                state = self.key_states[row.shipment_id] = apply_row(state, write, row)
                add_contributions(list_contributions(state), 1)
        with self.lock:
            self.last_step += 1
            for measure, (count, total) in deltas.items():
                old_count, old_total = self.changes[measure][-1][1]
                self.changes[measure].append(
                    (self.last_step, (old_count + count, old_total + total))
                )
        record_event(
            sender=self.sender_id,
            step=self.last_step,
            writes=[(write.table, write.operation, len(write.rows)) for write in writes],
        )

    def mark_visible(self, step):
        with self.lock:
            self.visible_step = max(self.visible_step, step)

    def find_steps(self, values, steps):
        """Returns those of `steps` at which each measure had its entry of `values`."""

        def get_value(measure, step):
            changes = self.changes[measure]
            return changes[bisect.bisect(changes, step, key=lambda change: change[0]) - 1][1]

        with self.lock:
            return [
                step
                for step in steps
                if all(get_value(measure, step) == value for measure, value in values.items())
            ]

    def check_values(self, description, values, first_step):
        """`first_step` was `visible_step` before the query was sent."""
        last_step = self.last_step
        if steps := self.find_steps(values, range(first_step, last_step + 1)):
            self.mark_visible(steps[0])
            return
        stale_steps = self.find_steps(values, range(first_step))
        check_equal(
            f"{time.strftime('%T')} {description} sender={self.sender_id} {values=}",
            f"stale steps {stale_steps[-3:]}" if stale_steps else "the state after no step",
            f"a step from {first_step} to {last_step}",
        )
