"""Forwards the members' advertised ports, and holds back bytes for the pairs in blocked.json."""

import json
import os
import socket
import threading
import time

from cluster import DIRECTORY, MEMBERS, PROXY_OFFSET, get_listen_port, get_pid

blocked_pairs = set()


def find_client(client_port, server_port):
    """Returns the member that opened the connection, or None for another process."""
    with open("/proc/net/tcp") as ipv4, open("/proc/net/tcp6") as ipv6:
        rows = [line.split() for line in [*ipv4, *ipv6] if f":{client_port:04X} " in line]
    links = {
        f"socket:[{row[9]}]"
        for row in rows
        if row[1].endswith(f":{client_port:04X}") and row[2].endswith(f":{server_port:04X}")
    }
    for name in MEMBERS:
        try:
            entries = list(os.scandir(f"/proc/{get_pid(name)}/fd"))
        except OSError:
            continue
        for entry in entries:
            try:
                if os.readlink(entry.path) in links:
                    return name
            except OSError:
                continue
    return None


def forward_connection(connection, server_name):
    ports, client_names = (connection.getpeername()[1], connection.getsockname()[1]), []

    def is_blocked(toward_server):
        if not blocked_pairs:
            return False
        if not client_names:
            client_names.append(find_client(*ports))
        pair = (client_names[0], server_name)
        return (pair if toward_server else pair[::-1]) in blocked_pairs

    def copy_bytes(source, destination, toward_server):
        try:
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                data = source.recv(1 << 18)
                while is_blocked(toward_server):
                    time.sleep(0.05)
                if not data:
                    break
                destination.sendall(data)
        except OSError:
            pass
        try:
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    with connection:
        try:
            upstream = socket.create_connection(("127.0.0.1", get_listen_port(server_name)))
        except OSError:
            return
        with upstream:
            thread = threading.Thread(target=copy_bytes, args=(upstream, connection, False))
            thread.start()
            copy_bytes(connection, upstream, True)
            thread.join()


def accept_connections(name):
    listener = socket.create_server(
        ("127.0.0.1", get_listen_port(name) + PROXY_OFFSET), backlog=256
    )
    while True:
        threading.Thread(target=forward_connection, args=(listener.accept()[0], name)).start()


for member in MEMBERS:
    threading.Thread(target=accept_connections, args=(member,)).start()
while True:
    blocked_pairs = set(map(tuple, json.loads((DIRECTORY / "blocked.json").read_text())))
    time.sleep(0.05)
