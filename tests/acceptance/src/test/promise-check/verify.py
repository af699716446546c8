"""Checks a history. With --mutate, corrupts it in several ways and requires that each is reported.

Usage: verify.py HISTORY_FILE [--mutate]
"""

import collections
import json
import sys

from checker import find_violations, group_events


def read_history():
    with open(sys.argv[1]) as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]


def select_events(history, kind, **fields):
    return [event for event in history if event["kind"] == kind and fields.items() <= event.items()]


def find_final_read(history):
    return next(
        read for read in select_events(history, "read", final=True) if len(read["rows"]) > 5
    )


def list_visible_loads(history, mode="stream"):
    visible_ids = {
        row[0] for read in select_events(history, "read", final=True) for row in read["rows"]
    }
    return [
        load
        for load in select_events(history, "attempt", mode=mode, status="Success")
        if load["attempt"] in visible_ids
    ]


def lose_load(history, status):
    load = list_visible_loads(history)[0]
    load["status"] = status
    for read in select_events(history, "read", final=True):
        read["rows"] = [row for row in read["rows"] if row[0] != load["attempt"]]


def add_row(history):
    find_final_read(history)["rows"][0][2] += 1


def fork_snapshots(history):
    read = find_final_read(history)
    history.append({**read, "rows": read["rows"][1:]})
    read["rows"].pop()


def update_finishes(history, **fields):
    for finish in select_events(history, "finish"):
        finish.update(fields)


def abort_visible_load(history):
    load = list_visible_loads(history, "two_phase")[0]
    history.append(
        dict(
            kind="finish",
            label=load["label"],
            operation="abort",
            start=load["end"] + 1,
            end=load["end"] + 2,
            reply={"status": "Success"},
        )
    )


def add_retry(history, **fields):
    history.append({**list_visible_loads(history)[0], "attempt": -1, **fields})


def reorder_backfills(history):
    previous_indexes = {}
    for index, event in enumerate(history):
        if event.get("pipelined"):
            previous_index = previous_indexes.get(event["owner"])
            if previous_index and event["shape"] == "backfill":
                history[previous_index], history[index] = event, history[previous_index]
            previous_indexes[event["owner"]] = index
        elif event["kind"] == "own_read":
            previous_indexes.pop(event["owner"], None)


MUTATIONS = {
    "STALE_OR_LOST": lambda history: lose_load(history, "Success"),
    "WENT_BACKWARD": lambda history: lose_load(history, "Unknown"),
    "PARTIAL_OR_DUPLICATED": add_row,
    "INCOMPARABLE_SNAPSHOTS": fork_snapshots,
    "REFUSED_ATTEMPT_VISIBLE": lambda history: list_visible_loads(history)[0].update(status="Fail"),
    "LABEL_TWICE": lambda history: list_visible_loads(history)[0].update(
        label=list_visible_loads(history)[1]["label"]
    ),
    "FINISHED_IN_OTHER_TABLE": lambda history: add_retry(history, status="FINISHED", table="other"),
    "VALID_LOAD_NOT_RETRYABLE": lambda history: add_retry(history, status="Fail", retryable=False),
    "UNCOMMITTED_VISIBLE": lambda history: update_finishes(history, operation="abort"),
    "PRECOMMIT_LOST": lambda history: update_finishes(history, reply={"status": "Fail"}),
    "ABORTED_VISIBLE": abort_visible_load,
    "KEY_STATE": reorder_backfills,
    "MIXED_WRITERS": lambda history: select_events(history, "shared_read")[-1].update(
        rows=[[1, 3], [2, 3]]
    ),
    "COUNTER": lambda history: select_events(history, "counter_read")[-1].update(rows=[[1], [1]]),
    "INCOMPLETE_HISTORY": list.pop,
}


def find_missed_mutations():
    missed = []
    for expected, mutate_history in MUTATIONS.items():
        history = read_history()
        mutate_history(history)
        if all(name != expected for name, *_ in find_violations(history)):
            missed.append(expected)
    print(f"mutations={len(MUTATIONS)} missed={missed}")
    return missed


def report_violations():
    history = read_history()
    for kind, events in group_events(history, "kind").items():
        print(
            kind,
            len(events),
            dict(collections.Counter(event["status"] for event in events if "status" in event))
            or "",
        )
    loads = select_events(history, "attempt", status="Success")
    print(
        "loads in shared transactions",
        sum(
            len(group)
            for txn_id, group in group_events(loads, "txn").items()
            if txn_id and len(group) > 1
        ),
    )
    print(
        "streamed loads",
        sum(load["large"] for load in loads),
        "keyed writes",
        dict(collections.Counter(event["shape"] for event in history if "shape" in event)),
    )
    violations = group_events(find_violations(history), 0)
    if not any(load["large"] for load in loads[len(loads) // 2 :]):
        violations["STALLED"] = ["The second half of the successful loads has no streamed one"]
    print("violations", {name: len(examples) for name, examples in violations.items()})
    for examples in violations.values():
        for example in examples[:3]:
            print(f"{example!s:.1500}")
    return violations


sys.exit(bool(find_missed_mutations() if "--mutate" in sys.argv else report_violations()))
