"""The fault schedules. Coordinator faults and node faults run concurrently."""

import os
import random
import re
import resource
import shutil
import signal
import struct
import subprocess
import threading
import time

import cluster
from client import COORDINATORS, http_disabled, run_sql
from cluster import (
    COORDINATOR_NAMES,
    DIRECTORY,
    MEMBERS,
    NODES,
    OBSERVERS,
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
FIVE_VOTER_FAULTS = [
    "advance_clock master",
    "kill minority",
    "split minority",
    "delay_clock master",
    "wipe_and_pause minority",
    "fill_disk master",
    "long_pause minority",
    "corrupt_snapshot follower",
    "drop master",
    "pause majority",
    "split minority",
    "transfer master",
]
OBSERVER_FAULTS = [
    f"{action} observer"
    for action in "isolate advance_clock long_pause wipe cut_from_voters roll_back drain fill_disk"
    " block_inbound drop cut_from_nodes".split()
]
DISK_AND_CLOCK_FAULTS = [
    f"{action} node" for action in "advance_clock add fill_disk delay_clock decommission".split()
]
# A schedule is a list of phases. The fault lists of one phase run concurrently.
SCHEDULES = {
    "three-voters": [[COORDINATOR_FAULTS, NODE_FAULTS], [["tear_write all"]]],
    "five-voters": [
        [FIVE_VOTER_FAULTS, OBSERVER_FAULTS, DISK_AND_CLOCK_FAULTS],
        [["tear_write all"]],
    ],
    "export": [[["add node", "readopt master", "kill master", "add node", "readopt master"]]],
}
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
    indexes = [get_index(name) for name in names if name not in NODES]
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
        if target in ("master", "follower", "minority"):
            master = cluster.find_master()
            follower = random.choice([name for name in VOTERS if name != master])
            return {"master": [master], "follower": [follower]}.get(target, [master, follower])
        return {
            "node": random.sample(self.nodes, 1),
            "nodes": random.sample(self.nodes, 2),
            "voters": random.sample(VOTERS, 2),
            "majority": random.sample(VOTERS, len(VOTERS) // 2 + 1),
            "observer": OBSERVERS[:1],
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
        elif action == "split":
            # The last observer stays connected to the deposed master.
            side = names + OBSERVERS[-1:]
            pairs = [(a, b) for a in side for b in COORDINATOR_NAMES if b not in side]
            self.set_blocked_pairs(names[0], pairs + [pair[::-1] for pair in pairs])
            divert_clients(side, 6)
            self.set_blocked_pairs(names[0], [])
        elif action == "wipe_and_pause":
            self.wipe_during_pause(*names)
        elif action == "readopt":
            self.readopt_nodes(names[0])
        elif action == "transfer":
            run_until_applied("ALTER SYSTEM TRANSFER MASTER")
        elif action == "drop":
            self.replace_coordinator(names[0])
        elif action == "add":
            names = [next(name for name in NODES if name not in self.nodes)]
            run_until_applied(f"ALTER SYSTEM ADD BACKEND '{get_address(names[0])}'")
            self.nodes += names
            time.sleep(6)
        elif action in ("decommission", "cancel_decommission"):
            self.decommission_nodes(names, action != "decommission")
        else:
            self.restart_members(action, names)
        if names[0] not in NODES:
            cluster.wait_for_coordinators()
        return names

    def set_blocked_pairs(self, name, pairs):
        with self.lock:
            self.pairs_by_member[name] = pairs
            cluster.block_pairs(sum(self.pairs_by_member.values(), []))

    def replace_coordinator(self, name):
        role = "FOLLOWER" if name in VOTERS else "OBSERVER"
        other_index = (get_index(name) + 1) % len(VOTERS)
        run_until_applied(
            f"ALTER SYSTEM DROP {role} '{get_address(name)}'", "No coordinator has", other_index
        )
        cluster.wait_for_exit([name])
        cluster.wipe_disk(name)
        start_members([name])
        if name in VOTERS:
            run_until_applied(f"ALTER SYSTEM ADD {role} '{get_address(name)}'", index=other_index)

    def wipe_during_pause(self, wiped_name, paused_name):
        """The wiped voter must serve again after voter_replacement_delay, without the other."""
        signal_members([paused_name], signal.SIGSTOP)
        COORDINATORS.remove(get_index(paused_name))
        try:
            self.restart_members("wipe", [wiped_name])
            wait_until(
                lambda: run_sql("SHOW DATABASES", get_index(wiped_name)),
                f"an answer from {wiped_name}",
            )
        finally:
            COORDINATORS.append(get_index(paused_name))
            signal_members([paused_name], signal.SIGCONT)

    def readopt_nodes(self, master):
        """Exports as for a rollback, and lets coordinators with empty disks adopt that manifest."""
        manifest_file, _ = cluster.export_for_rollback(master)
        http_disabled.set()
        for name in COORDINATOR_NAMES:
            cluster.wipe_disk(name)
        cluster.bootstrap_voters()
        for step in "fence", "run":
            cluster.run_command("adopt", step, "--manifest", manifest_file)
        http_disabled.clear()

    def decommission_nodes(self, names, cancel):
        addresses = cluster.format_addresses(names)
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
        if action == "fill_disk":
            # Every write then fails, and the member must exit by itself.
            resource.prlimit(cluster.get_pid(names[0]), resource.RLIMIT_FSIZE, (0, 0))
        else:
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
        elif action in ("advance_clock", "delay_clock"):
            cluster.clock_offsets[names[0]] = "+2d" if action == "advance_clock" else "-2d"
        elif action == "corrupt_snapshot":
            files = [file for file in directory.glob("journal/snapshots/*/*") if file.is_file()]
            cluster.flip_bit(max(files, key=os.path.getsize))
        elif action == "tear_write":
            for name in VOTERS:
                append_torn_record(name)
                cluster.clear_watermark(name)
        start_members(names)
        if loses_replicas:
            self.wait_for_repair()
        if action.endswith("_clock") and names[0] in VOTERS:
            cluster.wait_for_coordinators()
            run_until_applied(f"ALTER SYSTEM TRANSFER MASTER TO '{get_address(names[0])}'")
