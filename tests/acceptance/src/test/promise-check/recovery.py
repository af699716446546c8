"""Destroys all three journals under load, and follows recovery.md with an older manifest."""

import itertools
import sys
import threading
import time

import cluster
from cluster import run_command
from traffic import ROW_COUNT, count_rows, create_table, load_rows

MANIFEST = cluster.WORK_DIRECTORY / "manifest.jsonl"
load_ids, statuses, stop = itertools.count(1), {}, threading.Event()


def send_loads():
    while not stop.wait(0.01):
        load_id = next(load_ids)
        statuses[load_id] = load_rows(load_id)


create_table()
assert load_rows(0) == "Success"
threads = [threading.Thread(target=send_loads, daemon=True) for _ in range(6)]
for thread in threads:
    thread.start()
time.sleep(1)
run_command("export", "--output", MANIFEST)
time.sleep(2)
cluster.kill_members(cluster.VOTERS)
stop.set()
for thread in threads:
    thread.join()
# The nodes can still hold tables that the previous step has just dropped.
cluster.recover_journal(MANIFEST, "--accept", "UNKNOWN_PARTITION")
row_counts = count_rows()
acknowledged = {load_id for load_id, status in statuses.items() if status == "Success"}
lost, partial = (
    acknowledged - set(row_counts),
    {load_id for load_id, count in row_counts.items() if count != ROW_COUNT},
)
print(f"acknowledged={len(acknowledged)} lost={sorted(lost)} partial={sorted(partial)}")
assert (load_rows(0), load_rows(next(load_ids))) == ("FINISHED", "Success")
sys.exit(bool(lost or partial))
