"""Background loads and queries on one table, checked against promises 1 to 3 while they run."""

import itertools
import threading

import pymysql

from assertions import check_equal
from client import get_status, run_sql, send_load
from cluster import wait_until

ROW_COUNT, PARTITION_COUNT, BUCKET_COUNT = 24, 3, 2
DDL = (
    "CREATE TABLE {} (n INT NOT NULL, id INT NOT NULL, v INT NOT NULL) DUPLICATE KEY(n, id)"
    f" PARTITION BY RANGE(n) (FROM (0) TO ({PARTITION_COUNT}) INTERVAL 1)"
    f" DISTRIBUTED BY HASH(v) BUCKETS {BUCKET_COUNT}"
)


def create_table():
    run_sql("CREATE DATABASE traffic")
    run_sql(DDL.format("traffic.parcels"))


def generate_rows(load_id):
    return [(v % PARTITION_COUNT, load_id, v) for v in range(ROW_COUNT)]


def format_body(load_id):
    return "".join("%d\t%d\t%d\n" % row for row in generate_rows(load_id))


def load_rows(load_id, index=None, **headers):
    headers.update(label=f"l{load_id}", columns="n,id,v")
    return get_status(send_load("traffic", "parcels", headers, format_body(load_id), index))


def count_rows(index=None):
    """Returns the row count of each load."""
    return dict(run_sql("SELECT id, count(*) FROM traffic.parcels GROUP BY id", index))


class Traffic:
    """Uses positive load ids, and leaves the negative ones to the caller."""

    def __init__(self, load_rows=load_rows, count_rows=count_rows):
        self.load_rows, self.count_rows = load_rows, count_rows
        self.load_ids, self.visible_ids, self.answer_count = itertools.count(1), set(), 0
        self.stop, self.violations = threading.Event(), []
        self.start_threads()

    def start_threads(self):
        """Does not retry the loads that `stop_threads` left unsettled."""
        self.stop.clear()
        self.threads = [
            threading.Thread(target=target, daemon=True)
            for target in [self.send_loads] * 3 + [self.send_queries]
        ]
        for thread in self.threads:
            thread.start()

    def stop_threads(self):
        check_equal("client threads run", all(thread.is_alive() for thread in self.threads), True)
        self.stop.set()
        for thread in self.threads:
            thread.join()

    def send_loads(self):
        load_id = next(self.load_ids)
        while not self.stop.wait(0.2):
            if self.load_rows(load_id) in ("Success", "FINISHED"):
                self.visible_ids.add(load_id)
                load_id = next(self.load_ids)

    def send_queries(self):
        while not self.stop.wait(0.1):
            required_ids = self.visible_ids.copy()
            try:
                row_counts = self.count_rows()
            except (pymysql.MySQLError, OSError):
                continue
            self.violations += [
                (load_id, row_counts.get(load_id))
                for load_id in required_ids | row_counts.keys()
                if row_counts.get(load_id) != ROW_COUNT
            ]
            self.visible_ids.update(row_counts)
            self.answer_count += 1

    def wait_for_progress(self, load_count=20):
        load_count += len(self.visible_ids)
        wait_until(lambda: len(self.visible_ids) >= load_count, "more visible loads")
        answer_count = self.answer_count + 3
        wait_until(lambda: self.answer_count >= answer_count, "more answers")

    def stop_and_check(self):
        self.wait_for_progress()
        self.stop_threads()
        print(f"traffic: loads={len(self.visible_ids)} answers={self.answer_count}")
        check_equal("(load_id, row_count) of lost, partial or repeated loads", self.violations, [])
