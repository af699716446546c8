"""Forwards the members' advertised ports, and holds back bytes for the pairs in blocked.json."""

import contextlib
import json
import os
import socket
import threading
import time

from cluster import DIRECTORY, MEMBERS, MOVE_OFFSET, NODES, PROXY_OFFSET, get_listen_port, get_pid

blocked_pairs = set()
clients, clients_time, clients_lock = {}, 0, threading.Lock()


def list_clients():
    """Returns the member that has each TCP socket, by its local and its remote port."""
    with open("/proc/net/tcp") as ipv4, open("/proc/net/tcp6") as ipv6:
        rows = [line.split() for file in (ipv4, ipv6) for line in file.read().splitlines()[1:]]
    addresses_by_link = {f"socket:[{row[9]}]": row[1:3] for row in rows}
    names_by_ports = {}
    for name in MEMBERS:
        with contextlib.suppress(OSError):
            for entry in list(os.scandir(f"/proc/{get_pid(name)}/fd")):
                with contextlib.suppress(OSError, KeyError):
                    addresses = addresses_by_link[os.readlink(entry.path)]
                    names_by_ports[tuple(int(address[-4:], 16) for address in addresses)] = name
    return names_by_ports


def find_client(ports, accept_time):
    """Returns the member that opened the connection, or None for another process.

    All connections share one listing, because one for each would stall the unblocked ones too.
    """
    global clients, clients_time
    with clients_lock:
        if clients_time < accept_time:
            clients_time, clients = time.monotonic(), list_clients()
        return clients.get(ports)


def forward_connection(connection, server_name, server_port):
    ports, client_names = (connection.getpeername()[1], connection.getsockname()[1]), []
    accept_time = time.monotonic()

    def is_blocked(toward_server):
        if not blocked_pairs:
            return False
        if not client_names:
            client_names.append(find_client(ports, accept_time))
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
            upstream = socket.create_connection(("127.0.0.1", server_port))
        except OSError:
            return
        with upstream:
            thread = threading.Thread(target=copy_bytes, args=(upstream, connection, False))
            thread.start()
            copy_bytes(connection, upstream, True)
            thread.join()


def accept_connections(name, port):
    listener = socket.create_server(("127.0.0.1", port + PROXY_OFFSET), backlog=256)
    while True:
        threading.Thread(target=forward_connection, args=(listener.accept()[0], name, port)).start()


for member in MEMBERS:
    for offset in (0, MOVE_OFFSET) if member in NODES else (0,):
        arguments = member, get_listen_port(member) + offset
        threading.Thread(target=accept_connections, args=arguments).start()
while True:
    blocked_pairs = set(map(tuple, json.loads((DIRECTORY / "blocked.json").read_text())))
    time.sleep(0.05)
