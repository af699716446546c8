"""Sends a request to a follower that was paused while a DDL statement was acknowledged."""

import base64
import os
import signal
import sys
import threading

from client import COORDINATORS, run_sql, send_http, send_load
from cluster import VOTERS, get_pid

DATABASE = "stale"
failure_count = 0
roles = [send_http(i, "GET", "/api/health", {})["data"]["role"] for i in COORDINATORS]
master, follower = roles.index("master"), roles.index("follower")
pid = get_pid(VOTERS[follower])
run_sql(f"CREATE DATABASE {DATABASE}", master)
run_sql(f"USE {DATABASE}", master)
CASES = {
    "replace": [
        "ALTER TABLE {t} REPLACE WITH TABLE {t}_other PROPERTIES ('discard_concurrent_loads' = 'true')"
    ],
    "rename": [
        "ALTER TABLE {t} RENAME {t}_x",
        "ALTER TABLE {t}_other RENAME {t}",
        "ALTER TABLE {t}_x RENAME {t}_other",
    ],
    "add_column": ["ALTER TABLE {t} ADD COLUMN w INT"],
    "recreate_column": ["ALTER TABLE {t} DROP COLUMN v", "ALTER TABLE {t} ADD COLUMN v INT"],
    "truncate": ["TRUNCATE TABLE {t}"],
    "revoke": [f"REVOKE LOAD_PRIV ON {DATABASE}.* FROM {DATABASE}"],
}
run_sql(f"CREATE USER {DATABASE}", master)
authorization = {"Authorization": "Basic " + base64.b64encode(f"{DATABASE}:".encode()).decode()}
for name, statements in CASES.items():
    outcomes = []
    for repeat, paused in enumerate([True, True, True, False, False, False]):
        table = f"{name}{repeat}"
        run_sql(f"GRANT LOAD_PRIV ON {DATABASE}.* TO {DATABASE}", master)
        for t in table, table + "_other":
            run_sql(
                f"CREATE TABLE {t} (k INT, v INT) DUPLICATE KEY(k) DISTRIBUTED BY HASH(k)"
                " BUCKETS 1",
                master,
            )
        run_sql(f"SELECT * FROM {DATABASE}.{table}", follower)
        if paused:
            os.kill(pid, signal.SIGSTOP)
        try:
            for statement in statements:
                run_sql(statement.format(t=table), master)
        finally:
            if paused:
                threading.Timer(0.05, os.kill, (pid, signal.SIGCONT)).start()
        reply = send_load(
            DATABASE, table, {"format": "json", **authorization}, '{"k":1,"v":2,"w":3}', follower
        )
        rows = run_sql(f"SELECT * FROM {table}", master)
        expected = [] if name == "revoke" else [(1, 2, 3)] if name == "add_column" else [(1, 2)]
        outcomes.append(
            "ok"
            if rows == expected
            else (
                f"paused={paused}",
                reply.get("Status"),
                reply.get("Retryable"),
                reply.get("Message")[:60],
                rows,
                run_sql(f"SELECT * FROM {table}_other", master),
            )
        )
    if set(map(str, outcomes)) != {"ok"}:
        failure_count += 1
        print(name, outcomes)
run_sql(f"DROP DATABASE {DATABASE} FORCE", master)
run_sql(f"DROP USER {DATABASE}", master)
print(f"cases={len(CASES)} failures={failure_count}")
sys.exit(failure_count > 0)
