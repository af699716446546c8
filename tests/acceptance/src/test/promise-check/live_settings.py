"""ADMIN SET and SET GLOBAL. Every coordinator must show a value once it is acknowledged."""

import math
import random
import time

import pymysql

from assertions import check_equal
from client import COORDINATORS, run_sql
from cluster import wait_until
from schema_changes import try_statement
from step_clients import count_error, events
from step_model import PANELS

# The default of each setting, followed by its other values.
SETTINGS = {
    "max_concurrent_moves": ["32", "0", "2"],
    "max_concurrent_repairs": ["64", "8"],
    "max_clones_per_node": ["4", "2", "8"],
    "dead_node_grace_period": ["10m", "4s"],
    "recycle_bin_retention": ["1d", "3s"],
    "query_large_concurrency": ["6", "3", "12"],
    "query_hedging_enabled": ["true", "false"],
}
# A statement with an unknown outcome can take effect after later ones, until its fault has ended.
MAX_DELAY_SECONDS = 45
failure_times = {}


def may_apply_late(name, value):
    return time.monotonic() < failure_times.get((name, value), -math.inf) + MAX_DELAY_SECONDS


def read_everywhere(text):
    """Yields the rows of each coordinator that answers, from a session that stays open."""
    for index in COORDINATORS.copy():
        try:
            # A statement takes its variables before its own read barrier.
            run_sql("SHOW DATABASES", index)
            yield run_sql(text, index)
        except (pymysql.MySQLError, OSError) as error:
            count_error("listing", error)


def change_value(kind, statement, name, value, listing, column_index):
    """Returns whether `statement` was acknowledged."""
    if not try_statement(kind, statement):
        failure_times[name, value] = time.monotonic()
        return False
    for rows in read_everywhere(listing):
        actual = str(rows[0][column_index])
        if not may_apply_late(name, actual):
            check_equal(f"{listing} after {statement}", actual, value)
    return True


def change_setting():
    name = random.choice(list(SETTINGS))
    value = random.choice(SETTINGS[name])
    statement = f"ADMIN SET FRONTEND CONFIG ('{name}' = '{value}')"
    if value == SETTINGS[name][0]:
        statement = f"ADMIN RESET FRONTEND CONFIG ('{name}')"
    change_value("ADMIN SET", statement, name, value, f"SHOW FRONTEND CONFIG LIKE '{name}'", 1)


def disable_cache_briefly():
    name = "enable_result_cache"
    is_acknowledged = change_value(
        "SET GLOBAL", f"SET GLOBAL {name} = false", name, "0", f"SELECT @@{name}", 0
    )
    if is_acknowledged and not may_apply_late(name, "1"):
        for plan in read_everywhere(f"EXPLAIN ANALYZE {PANELS['shipments']}"):
            is_maintained = "source=maintained" in str(plan)
            check_equal(f"use of the disabled cache: {plan}", is_maintained, False)
            events["plan without the cache"] += 1
    time.sleep(1)
    reset = f"UNSET GLOBAL VARIABLE {name}"
    wait_until(lambda: change_value("SET GLOBAL", reset, name, "1", f"SELECT @@{name}", 0), reset)
