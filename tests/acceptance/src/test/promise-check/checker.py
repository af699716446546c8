"""Finds the violations in a history. Each check yields tuples of a violation's name and its details."""

import bisect
import collections
import math
import re

REFUSED_STATUSES = ("Fail", "FINISHED", "RUNNING", "PRECOMMITTED", "NotSent")
INVISIBLE_STATES = ("COMMITTED", "PRECOMMITTED", "ABORTED", "PREPARE", "UNKNOWN")


def group_events(events, field):
    groups = collections.defaultdict(list)
    for event in events:
        groups[event[field]].append(event)
    return groups


def is_acknowledged(attempt):
    return attempt["status"] == "Success" and attempt["mode"] != "two_phase"


def parse_label_holder(attempt):
    """Returns the table and the state that a `LABEL_EXISTS` failure names, or two Nones."""
    match = re.search(r"was used for table '(\w+)'.* state=(\w+)", attempt["message"] or "")
    return match.groups() if match else (None, None)


class Label:
    """What the replies prove about one label."""

    def __init__(self, attempts, finishes):
        self.attempts = attempts
        self.requests = group_events(finishes, "operation")
        self.successes = group_events(
            (finish for finish in finishes if finish["reply"].get("status") == "Success"),
            "operation",
        )
        proofs = [
            attempt
            for attempt in attempts
            if is_acknowledged(attempt)
            or attempt["status"] == "FINISHED"
            or parse_label_holder(attempt)[1] == "VISIBLE"
        ]
        proofs += [
            commit
            for commit in self.requests["commit"]
            if commit["reply"].get("state") == "VISIBLE"
        ]
        self.visible_time = min((proof["end"] for proof in proofs), default=math.inf)
        self.first_commit_time = min(
            (commit["start"] for commit in self.requests["commit"]), default=math.inf
        )
        self.is_committed = bool(
            self.successes["commit"] or self.count_attempts("Publish Timeout", "RUNNING")
        )

    def count_attempts(self, *statuses):
        return sum(attempt["status"] in statuses for attempt in self.attempts)

    def may_be_held_by_other_table(self, attempt):
        table, _ = parse_label_holder(attempt)
        return table != attempt["table"] and any(
            other["table"] == table
            and other["start"] < attempt["end"]
            and other["status"] not in REFUSED_STATUSES
            for other in self.attempts
        )

    def check_replies(self):
        if sum(map(is_acknowledged, self.attempts)) + self.count_attempts("Publish Timeout") > 1:
            yield "LABEL_ACKNOWLEDGED_TWICE", self.attempts
        # An abort frees the label for a delayed attempt, which can then be committed.
        if (
            self.successes["commit"]
            and self.successes["abort"]
            and self.count_attempts("Success", "Unknown") == 1
        ):
            yield "COMMITTED_AND_ABORTED", self.attempts
        commit_failed = (
            self.requests["commit"] and not self.requests["abort"] and not self.is_committed
        )
        for attempt in self.attempts:
            if (
                commit_failed
                and attempt["mode"] == "two_phase"
                and attempt["status"] in ("Success", "PRECOMMITTED")
            ):
                yield "PRECOMMIT_LOST", attempt
            if attempt["status"] == "Success" and attempt["loaded"] not in (None, attempt["count"]):
                yield "ROW_COUNT", attempt
            if attempt["retryable"] is False and not (
                attempt["invalid"] or self.may_be_held_by_other_table(attempt)
            ):
                yield "VALID_LOAD_NOT_RETRYABLE", attempt


def check_present_loads(read, attempts, labels):
    seen_labels = set()
    for attempt_id, *content in read["rows"]:
        attempt = attempts.get(attempt_id)
        if not attempt or attempt["start"] > read["end"]:
            yield "UNSENT_ROWS", attempt_id
            continue
        label = labels[attempt["label"]]
        if label in seen_labels:
            yield "LABEL_TWICE", attempt
        seen_labels.add(label)
        if content != [attempt["table"], attempt["count"], attempt["total"]]:
            yield "PARTIAL_OR_DUPLICATED", attempt, content
        for retry in label.attempts:
            if retry["status"] == "FINISHED" and retry["table"] != attempt["table"]:
                yield "FINISHED_IN_OTHER_TABLE", retry
        if attempt["invalid"] or attempt["status"] in REFUSED_STATUSES:
            yield "REFUSED_ATTEMPT_VISIBLE", attempt
        if attempt["mode"] == "two_phase":
            if label.first_commit_time > read["end"]:
                yield "UNCOMMITTED_VISIBLE", attempt
            if attempt["status"] == "Success" and any(
                attempt["end"] < abort["start"] for abort in label.successes["abort"]
            ):
                yield "ABORTED_VISIBLE", attempt


def check_window(reads, attempts, labels):
    """Checks the reads of one window of labels against its attempts, which are keyed by id."""
    snapshots = [{row[0] for row in read["rows"]} for read in reads]
    first_seen_times = collections.defaultdict(lambda: math.inf)
    for read, snapshot in zip(reads, snapshots):
        for attempt_id in snapshot:
            first_seen_times[attempt_id] = min(first_seen_times[attempt_id], read["end"])
    for read, snapshot in zip(reads, snapshots):
        yield from check_present_loads(read, attempts, labels)
        present = [attempts[attempt_id] for attempt_id in snapshot & attempts.keys()]
        transactions = {attempt["txn"] for attempt in present} - {None, -1}
        present_labels = {attempt["label"] for attempt in present}
        for attempt_id in attempts.keys() - snapshot:
            attempt, start = attempts[attempt_id], read["start"]
            if is_acknowledged(attempt) and attempt["end"] < start:
                yield "STALE_OR_LOST", attempt, start
            elif first_seen_times[attempt_id] < start:
                yield "WENT_BACKWARD", attempt, start
            elif is_acknowledged(attempt) and attempt["txn"] in transactions:
                yield "PARTIAL_TRANSACTION", attempt, start
            label = labels[attempt["label"]]
            is_required = label.visible_time < start or (read["final"] and label.is_committed)
            if is_required and attempt["label"] not in present_labels:
                yield "LABEL_MISSING", attempt["label"], start
    snapshots.sort(key=len)
    for smaller, larger in zip(snapshots, snapshots[1:]):
        if not smaller <= larger:
            yield "INCOMPARABLE_SNAPSHOTS", smaller - larger, larger - smaller


def check_labeled_loads(events_by_kind):
    finishes = group_events(events_by_kind["finish"], "label")
    labels = {
        name: Label(attempts, finishes[name])
        for name, attempts in group_events(events_by_kind["attempt"], "label").items()
    }
    for label in labels.values():
        yield from label.check_replies()
    for event in events_by_kind["state"]:
        label = labels.get(event["label"])
        if label and label.visible_time < event["start"] and event["state"] in INVISIBLE_STATES:
            yield "STALE_LOAD_STATE", event
    attempts = group_events(events_by_kind["attempt"], "window")
    for window, reads in group_events(events_by_kind["read"], "window").items():
        yield from check_window(
            reads, {attempt["attempt"]: attempt for attempt in attempts[window]}, labels
        )


def apply_write(rows_by_key, write):
    """Models the three keyed tables of record.py."""
    table, operation = write["table"], write["operation"]
    for row in write["rows"]:
        key, old = row["k"], rows_by_key.get(row["k"])
        given = {column: row[column] for column in "abc" if column in row}
        new = {"a": None, "b": 5, "c": None, **given}
        if operation == "sql_delete" and table == "sequenced" and old:
            old["deleted"] = True
        elif operation == "sql_delete":
            rows_by_key.pop(key, None)
        elif operation == "sql_update":
            if old and old["a"] is not None:
                old["a"] += 1
        elif table == "folded":
            if old and old["a"] is not None:
                new["a"] = old["a"] + (new["a"] or 0)
            if old and new["c"] is None:
                new["c"] = old["c"]
            rows_by_key[key] = new
        elif table == "sequenced" and old and old["c"] > row["c"]:
            continue
        elif operation == "delete" or row.get("flag") == 1:
            rows_by_key[key] = {**new, "deleted": True}
        elif operation == "partial" and old and not old.get("deleted"):
            old.update(given)
        else:
            rows_by_key[key] = new


def check_sender_order(events):
    """A read must show the sender's last visible write or a later one, and no earlier one than the last read."""
    rows_by_key, allowed_states = {}, [[]]
    for event in events:
        if event["kind"] == "write":
            apply_write(rows_by_key, event)
            if event["status"] in ("Success", "FINISHED"):
                allowed_states.clear()
            allowed_states.append(
                sorted(
                    [key, row["a"], row["b"], row["c"]]
                    for key, row in rows_by_key.items()
                    if not row.get("deleted")
                )
            )
            continue
        state = sorted(event["rows"], key=lambda row: row[0])
        if state not in allowed_states:
            yield "KEY_STATE", event, allowed_states
            return
        del allowed_states[: allowed_states.index(state)]


def check_counters(increments, reads):
    acknowledgment_times = sorted(
        event["end"] for event in increments if event["status"] == "Success"
    )
    attempt_times = sorted(event["start"] for event in increments if event["status"] != "Fail")
    for read in reads:
        lowest, highest = (
            bisect.bisect(acknowledgment_times, read["start"]),
            bisect.bisect(attempt_times, read["end"]),
        )
        if read["rows"] not in ([[value], [value]] for value in range(lowest, highest + 1)):
            yield "COUNTER", read, lowest, highest


def find_violations(events):
    events_by_kind = group_events(events, "kind")
    yield from check_labeled_loads(events_by_kind)
    for sender_events in group_events(
        (event for event in events if "owner" in event), "owner"
    ).values():
        yield from check_sender_order(sender_events)
    yield from check_counters(events_by_kind["increment"], events_by_kind["counter_read"])
    for read in events_by_kind["shared_read"]:
        if [row_count for _, row_count in read["rows"]] not in ([], [6]):
            yield "MIXED_WRITERS", read
    for event in events_by_kind["unexpected"] + [
        error for error in events_by_kind["read_error"] if error.get("final")
    ]:
        yield "UNEXPECTED", event["message"]
    if not events_by_kind["complete"]:
        yield "INCOMPLETE_HISTORY", len(events)
