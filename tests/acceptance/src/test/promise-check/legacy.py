"""The coordinator that a cut-over replaces, written from SPEC.md and manifest.md.

It has the table of traffic.py, and keeps its catalog as the lines of a manifest.
"""

import collections
import copy
import hashlib
import itertools
import json
import random
import socket
import struct
import threading
import zlib

import traffic
from client import BASE_PORT
from cluster import NODES, get_address
from node_client import define_columns, define_replica, fetch_node_info, protocol, send_request

DATABASE_ID, TABLE_ID, NODE_IDS = 10, 20, [1, 2, 3, 4]
# The last id is that of a dropped column, whose values are still on the nodes.
COLUMN_IDS = [0, 1, 4, 5]
REPORT_ADDRESS = ("127.0.0.1", BASE_PORT + 99)


def select_lines(lines, line_type):
    return [line for line in lines if line["type"] == line_type]


def read_manifest(file):
    """Omits the `end` line."""
    return [json.loads(line) for line in file.read_text().splitlines()[:-1]]


def write_manifest(file, lines):
    ordered_lines = sorted(lines, key=lambda line: line["type"] == "label") + [dict(type="end")]
    file.write_text("".join(json.dumps(line) + "\n" for line in ordered_lines))
    return file


def create_catalog():
    ids = itertools.count(100)
    placements = itertools.cycle(itertools.combinations(NODE_IDS, 3))
    password_hash = "*" + hashlib.sha1(hashlib.sha1(b"old").digest()).hexdigest().upper()

    def create_tablet():
        return dict(
            id=next(ids), replicas=[dict(id=next(ids), node_id=i) for i in next(placements)]
        )

    return [
        dict(type="header", format_version=1, cluster_id=4711, next_id=1000, next_txn_id=1),
        *[dict(type="node", id=i, address=get_address(NODES[i - 1])) for i in NODE_IDS],
        dict(
            type="role", name="reader", grants=[dict(privilege="SELECT_PRIV", database="traffic")]
        ),
        dict(type="user", name="analyst", password_hash=password_hash, roles=["reader"]),
        dict(type="database", id=DATABASE_ID, name="traffic"),
        dict(
            type="table",
            id=TABLE_ID,
            database_id=DATABASE_ID,
            ddl=traffic.DDL.format("parcels"),
            column_ids=dict(zip(["n", "id", "v"], COLUMN_IDS)),
            next_column_id=COLUMN_IDS[-1] + 1,
        ),
        dict(
            type="view",
            database_id=DATABASE_ID,
            name="first_load",
            query="SELECT v FROM parcels WHERE id = 1",
            default_database="traffic",
        ),
        *[
            dict(
                type="partition",
                id=next(ids),
                table_id=TABLE_ID,
                name=f"p{n}",
                values=f"[('{n}'), ('{n + 1}'))",
                visible_version=1,
                tablets=[create_tablet() for _ in range(traffic.BUCKET_COUNT)],
            )
            for n in range(traffic.PARTITION_COUNT)
        ],
    ]


class LegacyCoordinator:
    def __init__(self):
        # It owns the port to which the nodes report, and reads no report.
        self.listener = socket.create_server(REPORT_ADDRESS)
        self.lines, self.lock, self.published_transactions = create_catalog(), threading.RLock(), []
        self.register_nodes(epoch=70)
        for partition, tablet in self.list_tablets():
            for replica in tablet["replicas"]:
                definition = define_replica(
                    COLUMN_IDS,
                    table_id=TABLE_ID,
                    partition_id=partition["id"],
                    tablet_id=tablet["id"],
                    replica_id=replica["id"],
                )
                assert (
                    self.call_node(replica["node_id"], create_replicas=definition).status
                    == protocol.OK
                )

    def list_tablets(self):
        return [
            (partition, tablet)
            for partition in select_lines(self.lines, "partition")
            for tablet in partition["tablets"]
        ]

    def call_node(self, node_id, **body):
        """Returns an empty reply if the node is down."""
        try:
            return send_request(
                NODES[node_id - 1],
                cluster_id=self.lines[0]["cluster_id"],
                node_id=node_id,
                epoch=self.epoch,
                **body,
            )
        except OSError:
            return protocol.Reply()

    def send_heartbeat(self, node_id):
        incarnation_id = fetch_node_info(NODES[node_id - 1]).incarnation_id
        return self.call_node(
            node_id,
            heartbeat=dict(incarnation_id=incarnation_id, master_address="%s:%d" % REPORT_ADDRESS),
        ).status

    def register_nodes(self, epoch):
        self.epoch = epoch
        for node_id in NODE_IDS:
            assert self.send_heartbeat(node_id) == protocol.OK, f"{node_id=} refused {epoch=}"

    def has_majorities(self, results):
        counts = collections.Counter(
            result.tablet_id for result in results if result.status == protocol.OK
        )
        return all(counts[tablet["id"]] >= 2 for _, tablet in self.list_tablets())

    def write_rows(self, load_id, txn_id):
        items_by_node = collections.defaultdict(list)
        for partition, tablet in self.list_tablets():
            rows = [
                (n, load_id, v, 666)
                for n, _, v in traffic.generate_rows(load_id)
                if partition["name"] == f"p{n}"
                and partition["tablets"][zlib.crc32(struct.pack("<i", v)) % traffic.BUCKET_COUNT]
                is tablet
            ]
            vectors = [
                dict(values=b"".join(struct.pack("<i", row[i]) for row in rows)) for i in range(4)
            ]
            item = dict(
                tablet_id=tablet["id"],
                batch=dict(row_count=len(rows), columns=vectors),
                last=True,
                total_row_count=len(rows),
            )
            for replica in tablet["replicas"]:
                items_by_node[replica["node_id"]].append(dict(item, replica_id=replica["id"]))
        results = []
        for node_id, items in items_by_node.items():
            request = dict(txn_id=txn_id, columns=define_columns(COLUMN_IDS), items=items)
            results += self.call_node(node_id, write_rows=request).write_rows.results
        return self.has_majorities(results)

    def stage_load(self, load_id):
        """Returns the txn_id, or None without a majority."""
        with self.lock:
            txn_id = self.lines[0]["next_txn_id"]
            self.lines[0]["next_txn_id"] += 1
        return txn_id if self.write_rows(load_id, txn_id) else None

    def precommit_load(self, load_id, txn_id):
        fields = dict(txn_id=txn_id, table_id=TABLE_ID, label=f"l{load_id}")
        partitions = [dict(id=line["id"]) for line in select_lines(self.lines, "partition")]
        transaction = dict(
            fields, type="transaction", partitions=partitions, precommit_timeout_millis=3600000
        )
        with self.lock:
            self.lines += [transaction, dict(fields, type="label", database_id=DATABASE_ID)]
        return transaction

    def list_committed_transactions(self):
        transactions = [
            line
            for line in select_lines(self.lines, "transaction")
            if not line.get("precommit_timeout_millis")
        ]
        return sorted(transactions, key=lambda line: line["partitions"][0]["version"])

    def commit_transaction(self, transaction):
        """Every transaction touches every partition, so their versions are equal."""
        with self.lock:
            version = (
                self.list_tablets()[0][0]["visible_version"]
                + len(self.list_committed_transactions())
                + 1
            )
            for partition in transaction["partitions"]:
                partition["version"] = version
            del transaction["precommit_timeout_millis"]

    def publish_transaction(self, transaction):
        version, results = transaction["partitions"][0]["version"], []
        partitions = [
            dict(partition_id=p["id"], version=p["version"]) for p in transaction["partitions"]
        ]
        request = dict(transactions=[dict(txn_id=transaction["txn_id"], partitions=partitions)])
        for node_id in NODE_IDS:
            results += self.call_node(node_id, publish_versions=request).publish_versions.results
        return self.has_majorities(
            result for result in results if result.contiguous_version >= version
        )

    def publish_committed_transactions(self):
        for transaction in self.list_committed_transactions():
            if not self.publish_transaction(transaction):
                return False
            self.lines.remove(transaction)
            self.published_transactions.append(transaction)
            for partition in select_lines(self.lines, "partition"):
                partition["visible_version"] = transaction["partitions"][0]["version"]
        return True

    def load_rows(self, load_id):
        with self.lock:
            is_new = all(
                line["label"] != f"l{load_id}" for line in select_lines(self.lines, "label")
            )
            if is_new:
                if not (txn_id := self.stage_load(load_id)):
                    return "Fail"
                self.commit_transaction(self.precommit_load(load_id, txn_id))
            if not self.publish_committed_transactions():
                return "Publish Timeout"
            return "Success" if is_new else "FINISHED"

    def scan_replica(self, partition, tablet, replica):
        """Returns the row count of each load, or None if the node refuses the visible version."""
        plan = dict(
            nodes=[dict(scan=dict(columns=define_columns(COLUMN_IDS[1:2])))],
            scan_replicas=[
                dict(
                    tablet_ids=[tablet["id"]],
                    replica_ids=[replica["id"]],
                    versions=[partition["visible_version"]],
                )
            ],
        )
        request = dict(
            query_id=random.getrandbits(62),
            plan=plan,
            inline_first_page=True,
            output_buffer_bytes=1 << 22,
            timeout_millis=20000,
        )
        page = self.call_node(replica["node_id"], execute_fragment=request).execute_fragment.page
        values = b"".join(batch.columns[0].values for batch in page.batches)
        return collections.Counter(memoryview(values).cast("i")) if page.last else None

    def count_rows(self):
        """Reads every replica. Those that have the visible version must be equal."""
        row_counts = collections.Counter()
        with self.lock:
            tablets = copy.deepcopy(self.list_tablets())
        for partition, tablet in tablets:
            scans = [
                self.scan_replica(partition, tablet, replica) for replica in tablet["replicas"]
            ]
            scans = [scan for scan in scans if scan is not None]
            if not scans:
                raise ConnectionError(f"No replica of tablet_id={tablet['id']} answers")
            assert scans.count(scans[0]) == len(scans), f"The replicas of {tablet} differ"
            row_counts += scans[0]
        return row_counts

    def export_lines(self):
        with self.lock:
            return copy.deepcopy(self.lines)

    def import_manifest(self, file, epoch):
        self.lines = [line for line in read_manifest(file) if not line.get("drop_time_millis")]
        assert self.lines[0]["format_version"] == 1, self.lines[0]
        self.register_nodes(epoch)
        assert self.publish_committed_transactions(), "A committed transaction has no majority"
