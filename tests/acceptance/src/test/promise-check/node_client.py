"""A client of the storage protocol, written from protocol/SPEC.md."""

import importlib
import socket
import struct
import subprocess
import sys

from cluster import CHECKOUT, WORK_DIRECTORY, get_listen_port

SOURCE_DIRECTORY = CHECKOUT / "protocol/src/main/protobuf"
subprocess.run(
    [
        "protoc",
        f"-I{SOURCE_DIRECTORY}",
        f"--python_out={WORK_DIRECTORY}",
        *SOURCE_DIRECTORY.rglob("*.proto"),
    ],
    check=True,
)
sys.path.append(str(WORK_DIRECTORY))
protocol = importlib.import_module("yardmaster.protocol.storage_pb2")


def send_request(name, **request):
    """Calls the node's own port, so that no blocked pair of the proxy applies."""
    with (
        socket.create_connection(("127.0.0.1", get_listen_port(name)), 30) as connection,
        connection.makefile("rb") as reader,
    ):
        for fields in dict(hello=dict(protocol_version=1)), request:
            data = protocol.Frame(call_id=1, request=fields).SerializeToString()
            connection.sendall(struct.pack(">I", len(data)) + data)
            frame = protocol.Frame.FromString(reader.read(int.from_bytes(reader.read(4))))
            if not frame.HasField("reply"):
                raise ConnectionError(f"{name} closed the connection")
    return frame.reply


def fetch_node_info(name):
    """The node refuses this heartbeat, and still describes itself."""
    return send_request(name, heartbeat={}).heartbeat.node_info


def send_order(name, info, **body):
    """Stamps the order with the ids and the epoch of the NodeInfo `info`."""
    return send_request(
        name, cluster_id=info.cluster_id, node_id=info.node_id, epoch=info.epoch, **body
    )


def fetch_replicas(name):
    return list(send_request(name, get_replicas=dict(all=True)).get_replicas.replicas)


def define_columns(column_ids):
    return [dict(column_id=column_id, type=dict(kind="INT")) for column_id in column_ids]


def define_replica(column_ids, **ids):
    schema = dict(key_model="DUPLICATE", key_column_count=2, columns=define_columns(column_ids))
    return dict(replicas=[dict(schema=schema, **ids)])
