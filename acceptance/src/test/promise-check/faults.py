"""The fault schedules. Coordinator faults and node faults run concurrently."""

import os
import random
import re
import shutil
import signal
import struct
import subprocess
import threading
import time

import cluster
from client import COORDINATORS, run_sql
from cluster import (
    DIRECTORY,
    MEMBERS,
    NODES,
    VOTERS,
    get_address,
    get_index,
    kill_members,
    signal_members,
    start_members,
    wait_until,
)

COORDINATOR_FAULTS = [
    "isolate master",
    "kill master",
    "pause follower",
    "cut_from_voters master",
    "drain follower",
    "pause master",
    "wipe master",
    "block_inbound master",
    "transfer master",
    "drop master",
    "block_outbound master",
    "roll_back master",
    "isolate follower",
    "long_pause master",
    "zero_log_tail master",
    "cut_from_nodes master",
    "pause voters",
    "drain master",
]
NODE_FAULTS = [
    "add node",
    "kill node",
    "wipe node",
    "add node",
    "pause node",
    "isolate node",
    "decommission node",
    "add node",
    "long_pause nodes",
    "roll_back node",
    "cancel_decommission node",
    "block_outbound node",
    "decommission nodes",
    "add node",
    "add node",
    "kill nodes",
]
FINAL_FAULTS = ["tear_write all"]
UNKNOWN_NODE = "(?i)already|unknown (backend|node)|does not exist|no (backend|node|storage node)"


def find_write_ahead_log(name):
    return max((DIRECTORY / name / "journal/log").glob("*.log"))


def append_torn_record(name):
    """Appends a RocksDB log record whose second sector was never written."""
    with open(find_write_ahead_log(name), "ab") as log:
        offset = log.tell()
        length = min(1500, 32768 - offset % 32768 - 7)
        record = bytearray(
            struct.pack("<IHB", random.getrandbits(32), max(length, 0), 1) + os.urandom(1500)
        )
        hole_index = 7 + -(offset + 7) % 512
        record[hole_index : hole_index + 512] = bytes(512)
        log.write(record)


def list_blocked_pairs(action, name):
    peers = [
        peer
        for peer in {"cut_from_voters": VOTERS, "cut_from_nodes": NODES}.get(action, MEMBERS)
        if peer != name
    ]
    outbound, inbound = [(name, peer) for peer in peers], [(peer, name) for peer in peers]
    return {"block_outbound": outbound, "block_inbound": inbound}.get(action, outbound + inbound)


def divert_clients(names, seconds):
    """Keeps most clients working. Each coordinator also has a reader that is never diverted."""
    indexes = [get_index(name) for name in names if name in VOTERS]
    time.sleep(0.1)
    for index in indexes:
        COORDINATORS.remove(index)
    time.sleep(seconds - 0.4)
    COORDINATORS.extend(indexes)
    time.sleep(0.3)


def list_members(statement, index=None):
    rows = wait_until(lambda: run_sql(statement, index), statement)
    return [
        name
        for name in MEMBERS
        if any(
            str(value) in (get_address(name), get_address(name).split(":")[1])
            for row in rows
            for value in row[:5]
        )
    ]


def run_until_applied(statement, applied_message="already", index=None):
    """Repeats a statement whose outcome a concurrent fault left unknown."""

    def try_statement():
        try:
            run_sql(statement, index)
        except Exception as error:
            if not re.search(applied_message, str(error)):
                raise
        return True

    wait_until(try_statement, statement)


class FaultInjector:
    def __init__(self, tables):
        self.tables = tables
        self.nodes = list(cluster.INITIAL_NODES)
        self.lock, self.pairs_by_member = threading.Lock(), {}

    def select_members(self, target):
        if target in ("master", "follower"):
            master = cluster.find_master()
            return [
                master
                if target == "master"
                else random.choice([name for name in VOTERS if name != master])
            ]
        return {
            "node": random.sample(self.nodes, 1),
            "nodes": random.sample(self.nodes, 2),
            "voters": random.sample(VOTERS, 2),
            "all": MEMBERS,
        }[target]

    def wait_for_repair(self):
        for table in self.tables:
            wait_until(
                lambda: all("OK" in row for row in run_sql(f"ADMIN CHECK TABLE {table}")),
                f"equal replicas of {table}",
            )

    def inject_fault(self, fault):
        """Returns the affected members, once the fault has ended."""
        action, target = fault.split()
        names = self.select_members(target)
        if action in ("pause", "long_pause"):
            signal_members(names, signal.SIGSTOP)
            divert_clients(names, 13 if action == "long_pause" else random.choice([1, 2, 4]))
            signal_members(names, signal.SIGCONT)
        elif action in (
            "isolate",
            "cut_from_voters",
            "cut_from_nodes",
            "block_inbound",
            "block_outbound",
        ):
            self.set_blocked_pairs(names[0], list_blocked_pairs(action, names[0]))
            divert_clients(names, 6)
            self.set_blocked_pairs(names[0], [])
        elif action == "transfer":
            run_until_applied("ALTER SYSTEM TRANSFER MASTER")
        elif action == "drop":
            self.replace_voter(names[0])
        elif action == "add":
            names = [next(name for name in NODES if name not in self.nodes)]
            run_until_applied(f"ALTER SYSTEM ADD BACKEND '{get_address(names[0])}'")
            self.nodes += names
            time.sleep(6)
        elif action in ("decommission", "cancel_decommission"):
            self.decommission_nodes(names, action != "decommission")
        else:
            self.restart_members(action, names)
        if names[0] in VOTERS:
            cluster.wait_for_voters()
        return names

    def set_blocked_pairs(self, name, pairs):
        with self.lock:
            self.pairs_by_member[name] = pairs
            cluster.block_pairs(sum(self.pairs_by_member.values(), []))

    def replace_voter(self, name):
        other_index = (get_index(name) + 1) % len(VOTERS)
        run_sql(f"ALTER SYSTEM DROP FOLLOWER '{get_address(name)}'", other_index)
        cluster.wait_for_exit([name])
        cluster.wipe_disk(name)
        start_members([name])
        run_until_applied(f"ALTER SYSTEM ADD FOLLOWER '{get_address(name)}'", index=other_index)

    def decommission_nodes(self, names, cancel):
        addresses = ",".join(f"'{get_address(name)}'" for name in names)
        run_until_applied(f"ALTER SYSTEM DECOMMISSION BACKEND {addresses}", UNKNOWN_NODE)
        if cancel:
            time.sleep(0.5)
            run_until_applied(f"CANCEL DECOMMISSION BACKEND {addresses}", UNKNOWN_NODE)
            if names[0] in list_members("SHOW BACKENDS"):
                return
        wait_until(
            lambda: not set(names) & set(list_members("SHOW BACKENDS")), f"the removal of {names}"
        )
        self.nodes = [name for name in self.nodes if name not in names]
        kill_members(names)
        for name in names:
            cluster.wipe_disk(name)
        start_members(names)

    def restart_members(self, action, names):
        directory, old_directory = DIRECTORY / names[0], DIRECTORY / f"{names[0]}.old"
        loses_replicas = action in ("wipe", "roll_back") and names[0] in NODES
        if action == "roll_back":
            signal_members(names, signal.SIGSTOP)
            time.sleep(0.2)
            subprocess.run(["cp", "-a", "--sparse=always", directory, old_directory])
            signal_members(names, signal.SIGCONT)
            time.sleep(4)
        signal_members(names, signal.SIGTERM if action == "drain" else signal.SIGKILL)
        cluster.wait_for_exit(names)
        if action == "wipe":
            cluster.wipe_disk(names[0])
        elif action == "roll_back":
            shutil.rmtree(directory)
            old_directory.rename(directory)
        elif action == "zero_log_tail":
            # Acknowledged entries are lost in a way that resembles a torn write.
            log = find_write_ahead_log(names[0])
            content = log.read_bytes()
            log.write_bytes(
                content[: max(0, len(content) // 512 - 1) * 512].ljust(len(content), b"\0")
            )
            cluster.clear_watermark(names[0])
        elif action == "tear_write":
            for name in VOTERS:
                append_torn_record(name)
                cluster.clear_watermark(name)
        start_members(names)
        if loses_replicas:
            self.wait_for_repair()
