"""Stops and drops a coordinator while a load streams to it."""

import concurrent.futures
import signal
import time

import pymysql

import cluster
from client import connect, local, run_sql, send_load
from cluster import VOTERS, get_address, get_index
from faults import run_until_applied

ROW_COUNT = 40
executor = concurrent.futures.ThreadPoolExecutor()


def start_load(name, load_id):
    def generate_rows():
        for _ in range(ROW_COUNT):
            yield b"%d\n" % load_id
            time.sleep(0.1)

    load = executor.submit(send_load, "drained", "t", {}, generate_rows(), get_index(name))
    time.sleep(1)
    return load


def check_load(load, load_id, index):
    assert load.result()["Status"] == "Success", load.result()
    assert run_sql(f"SELECT count(*) FROM drained.t WHERE id = {load_id}", index) == [(ROW_COUNT,)]


run_sql("CREATE DATABASE drained")
run_sql("CREATE TABLE drained.t (id INT) DISTRIBUTED BY HASH(id) BUCKETS 1")
master = cluster.find_master()
load = start_load(master, 1)
cluster.signal_members([master], signal.SIGTERM)
check_load(load, 1, (get_index(master) + 1) % len(VOTERS))
cluster.wait_for_exit([master])
cluster.start_members([master])
cluster.wait_for_coordinators()
time.sleep(2)


def drop_during_stall(load_id, stall_seconds):
    """Pauses the third voter between the drain and the removal. No member may stay drained."""
    local.connections.clear()
    master = cluster.find_master()
    master_index = get_index(master)
    target, bystander = [name for name in VOTERS if name != master]
    load = start_load(target, load_id)
    statement = f"ALTER SYSTEM DROP FOLLOWER '{get_address(target)}'"
    removal = executor.submit(connect(master_index).query, statement)
    time.sleep(1)
    cluster.signal_members([bystander], signal.SIGSTOP)
    try:
        check_load(load, load_id, master_index)
        concurrent.futures.wait([removal], stall_seconds)
    finally:
        cluster.signal_members([bystander], signal.SIGCONT)
    try:
        removal.result()
    except pymysql.MySQLError as error:
        outcome = f"refused with {error}"
    else:
        outcome = "removed and added again"
        cluster.wait_for_exit([target])
        cluster.wipe_disk(target)
        cluster.start_members([target])
        run_until_applied(statement.replace("DROP", "ADD"), index=master_index)
    start = time.monotonic()
    cluster.wait_for_coordinators()
    print(f"{outcome}; all voters answer after {time.monotonic() - start:.0f} s")
    assert send_load("drained", "t", {}, "0", get_index(target))["Status"] == "Success"


drop_during_stall(2, stall_seconds=4)
time.sleep(2)
drop_during_stall(3, stall_seconds=30)
run_sql("DROP DATABASE drained FORCE")
