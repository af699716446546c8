"""Journaled, logged and staged two-phase loads into one table, for the checks of their durability."""

from assertions import check_equal, check_within
from client import get_status, run_sql, send_load, send_second_phase

TABLE = "traffic.prepared"
# Row counts. LOGGED exceeds max_journaled_load_bytes, and STAGED max_logged_load_bytes=1MiB.
JOURNALED, LOGGED, STAGED = 10, 8_000, 100_000
committed_row_counts = {}


def create_table():
    run_sql(
        f"CREATE TABLE {TABLE} (name VARCHAR(30), k INT) DUPLICATE KEY(name)"
        " DISTRIBUTED BY HASH(k) BUCKETS 2"
    )


def check_visible_rows():
    rows = run_sql(
        f"SELECT /*+ SET_VAR(enable_result_cache=0) */ name, count(*) FROM {TABLE} GROUP BY name"
    )
    check_equal("row counts of two-phase loads", dict(rows), committed_row_counts)


class Precommit:
    def __init__(self, label, row_count):
        self.label, self.row_count = label, row_count
        check_equal(f"pre-commit of {label=}", self.send_rows(), "Success")

    def send_rows(self):
        body = "".join(f"{self.label}\t{k}\n" for k in range(self.row_count))
        headers = dict(label=self.label, two_phase_commit="true")
        return get_status(send_load("traffic", "prepared", headers, body))

    def send_operation(self, operation):
        return send_second_phase("traffic", self.label, operation)

    def check_commit(self):
        check_visible_rows()
        check_equal(f"retry of {self.label} before its commit", self.send_rows(), "PRECOMMITTED")
        check_within(
            f"commit of {self.label}", lambda: self.send_operation("commit")["state"] == "VISIBLE"
        )
        committed_row_counts[self.label] = self.row_count
        check_equal("repeated commit", self.send_operation("commit").get("status"), "Success")
        check_equal(f"retry of {self.label} after its commit", self.send_rows(), "FINISHED")
        check_visible_rows()
