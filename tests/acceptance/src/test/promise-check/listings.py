"""Reads the tables of diagnosis.md and the process list, as root and as a restricted user."""

import random

import pymysql

from assertions import check_equal, check_match
from client import COORDINATORS, connect
from cluster import COORDINATOR_NAMES
from faults import run_until_applied
from step_clients import count_error, events
from step_model import DATABASE, PANELS, record_event

USER, VISIBLE_TABLE = "analyst", "totals"
PASSWORDS = {"root": "", USER: "analyst-password"}
NODE_TABLES = ["slow_backends", "backend_latency"]
ACTIVITY_TABLES = [
    f"{subject}_activity{suffix}"
    for subject in ("table", "statement")
    for suffix in ("", "_history")
]


def create_user():
    run_until_applied(f"CREATE USER {USER} IDENTIFIED BY '{PASSWORDS[USER]}'")
    run_until_applied(f"GRANT SELECT_PRIV ON {DATABASE}.{VISIBLE_TABLE} TO {USER}")


def fetch_rows(cursor, text):
    cursor.execute(text)
    return [{name.lower(): value for name, value in row.items()} for row in cursor.fetchall()]


def check_processes(cursor, user, name):
    own_id = fetch_rows(cursor, "SELECT CONNECTION_ID() AS id")[0]["id"]
    rows = fetch_rows(cursor, "SHOW FULL PROCESSLIST")
    ids = [row["id"] for row in rows]
    check_equal("repeated ids in the process list", len(ids), len(set(ids)))
    if own_id not in ids:
        # A coordinator also omits itself if its own reply takes over 2 s.
        warnings = fetch_rows(cursor, "SHOW WARNINGS")
        check_match(f"warnings of a process list without {own_id=}", warnings, f"omits.*{name}")
        events["process list without its own coordinator"] += 1
    if user == USER:
        check_equal("other users in the process list", {row["user"] for row in rows} - {USER}, set())
    elif len({row["coordinator"] for row in rows}) > 1:
        events["process list of several coordinators"] += 1


def check_table(cursor, user, table):
    rows = fetch_rows(cursor, f"SELECT * FROM information_schema.{table}")
    record_event(listing=table, user=user, row_count=len(rows))
    events[f"rows of {table}"] += bool(rows)
    # Every look-up, and most INSERT statements, have such a literal.
    check_equal(f"literals in {table}", [row for row in rows if "probe-" in str(row)], [])
    if user == USER:
        leaked_rows = [
            row
            for row in rows
            if row.get("table_name") != VISIBLE_TABLE and row.get("user_name") != USER
        ]
        check_equal(f"rows of {table} that {USER} may not see", leaked_rows, [])


def check_listings():
    user, index = random.choice(list(PASSWORDS)), random.choice(COORDINATORS)
    try:
        with connect(index, user, PASSWORDS[user]) as connection:
            cursor = connection.cursor(pymysql.cursors.DictCursor)
            cursor.execute(PANELS[VISIBLE_TABLE])
            check_processes(cursor, user, COORDINATOR_NAMES[index])
            # USER is denied a table of the nodes, which ends this round.
            for table in [*ACTIVITY_TABLES, random.choice(NODE_TABLES)]:
                check_table(cursor, user, table)
    except (pymysql.MySQLError, OSError) as error:
        count_error("listing", error)
