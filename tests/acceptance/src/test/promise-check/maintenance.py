"""The procedures of operations.md for stopping and moving nodes, under checked traffic."""

import random
import re
import signal
import time

import cluster
from assertions import check_equal
from client import run_sql
from cluster import DIRECTORY, NODES, VOTERS, format_addresses, get_address, get_index
from faults import run_until_applied
from step_clients import events
from step_model import TABLES, record_event

SAFETY_TIMEOUT = 10
UNAVAILABLE_TABLET = "(?i)^(load|commit|query|transaction|update) error.*(majority|no replica)"


def get_zone(name):
    return f"zone-{get_index(name) % len(VOTERS)}"


def select_zone():
    """Returns a zone and its nodes."""
    zone = get_zone(random.choice(NODES))
    return zone, [name for name in NODES if get_zone(name) == zone]


def list_backends(condition="TRUE"):
    """Returns the id of each matching backend, by its address."""
    rows = cluster.wait_until(lambda: [run_sql(f"SHOW BACKENDS WHERE {condition}")], "backends")[0]
    return {f"{row[1]}:{row[2]}": row[0] for row in rows}


def wait_for_safety(selection):
    """Returns False if the stop is still unsafe after SAFETY_TIMEOUT."""

    def is_safe():
        rows = run_sql(f"SHOW STOP SAFETY FOR {selection}")
        record_event(stop_safety=selection, rows=rows)
        return rows[0][0] == "true"

    try:
        return cluster.wait_until(is_safe, f"a safe stop of {selection}", SAFETY_TIMEOUT)
    except TimeoutError:
        events["unsafe stop"] += 1
        return False


def check_stopped_nodes(names, clients, sender):
    """Each table must take a load and answer a scan while `names` are down."""
    previous_events = events.copy()
    cluster.signal_members(names, random.choice([signal.SIGTERM, signal.SIGKILL]))
    cluster.wait_for_exit(names)
    try:
        for table in TABLES:
            sender.load_write(sender.generate_write(table, "logged"))
        clients.check_panels(None, TABLES, False)
        time.sleep(4)
        errors = [
            name for name in events.copy() - previous_events if re.search(UNAVAILABLE_TABLET, name)
        ]
        check_equal(f"errors during the safe stop of {names}", errors, [])
    finally:
        cluster.start_members(names)
    events["safe stop"] += 1


def restart_drained_nodes(clients, sender):
    """Stops a zone, or else one node: a zone can have two of a tablet's four replicas."""
    zone, zone_nodes = select_zone()
    node = random.sample(zone_nodes, 1)
    for selection, names in (
        (f"ZONE '{zone}'", zone_nodes),
        (f"BACKEND {format_addresses(node)}", node),
    ):
        run_until_applied(f"ALTER SYSTEM DRAIN {selection} POSTPONE REPAIR FOR '1h'")
        if random.random() < 0.5:
            run_until_applied("ALTER SYSTEM TRANSFER MASTER")
        drained = set(list_backends("Drained = 'true'"))
        check_equal("drained nodes", drained, set(map(get_address, names)))
        try:
            if wait_for_safety(selection):
                check_stopped_nodes(names, clients, sender)
                return names
        finally:
            run_until_applied(f"CANCEL DRAIN {selection}")
    return []


def modify_address(old_address, name):
    backend_id = list_backends()[old_address]
    statement = f"ALTER SYSTEM MODIFY BACKEND '{old_address}' HOSTNAME '{get_address(name)}'"
    run_until_applied(statement, applied_message="^$")
    check_equal(f"id after {statement}", list_backends().get(get_address(name)), backend_id)
    cluster.wait_for_nodes()


def move_node():
    name = random.choice(NODES)
    old_address = get_address(name)
    cluster.kill_members([name])
    cluster.toggle_port(name)
    cluster.start_members([name])
    modify_address(old_address, name)
    return [name]


def exchange_nodes():
    """Until the statement, each of two nodes answers at the address of the other."""
    first, second = names = select_zone()[1]
    cluster.kill_members(names)
    for source, destination in (first, "exchanged"), (second, first), ("exchanged", second):
        (DIRECTORY / source).rename(DIRECTORY / destination)
    cluster.start_members(names)
    time.sleep(5)
    modify_address(get_address(first), second)
    return names
