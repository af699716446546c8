"""Minimal MySQL and Stream Load clients for the local test cluster."""

import base64
import contextlib
import http.client
import json
import os
import random
import socket
import threading

import pymysql

BASE_PORT = int(os.environ["PROMISE_CHECK_PORT"])
VOTER_COUNT = int(os.environ.get("VOTER_COUNT", 3))
OBSERVER_COUNT = int(os.environ.get("OBSERVER_COUNT", 0))
COORDINATORS = list(range(VOTER_COUNT + OBSERVER_COUNT))
local = threading.local()
# Set during an adoption, before the loaders are pointed at the new coordinators.
http_disabled = threading.Event()


def connect(index, user="root", password="", database=None, read_timeout=45, **options):
    return pymysql.connect(
        host="127.0.0.1",
        port=BASE_PORT + 40 + index,
        user=user,
        password=password,
        database=database,
        autocommit=True,
        connect_timeout=3,
        read_timeout=read_timeout,
        **options,
    )


def run_sql(text, index=None):
    index = random.choice(COORDINATORS) if index is None else index
    connections = local.__dict__.setdefault("connections", {})
    try:
        if index not in connections:
            connections[index] = connect(index)
        with connections[index].cursor() as cursor:
            cursor.execute(text)
            local.message = (cursor._result.message or b"").decode(errors="replace")
            return list(cursor.fetchall())
    except Exception as error:
        if not (error.args and isinstance(error.args[0], int) and 1000 < error.args[0] < 2000):
            connections.pop(index, None)
        raise


def format_credentials(user="root", password=""):
    return {"Authorization": "Basic " + base64.b64encode(f"{user}:{password}".encode()).decode()}


def fetch_page(index, path, headers=None):
    """Returns the HTTP status and the text."""
    connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT + index, timeout=30)
    with contextlib.closing(connection):
        connection.request("GET", path, headers=headers or {})
        response = connection.getresponse()
        return response.status, response.read().decode()


def send_http(index, method, path, headers, body=b"", timeout=50):
    connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT + index, timeout=timeout)
    try:
        try:
            connection.connect()
        except OSError:
            return {"Status": "NotSent"}
        if http_disabled.is_set():
            return {"Status": "NotSent"}
        connection.request(method, path, body, {**format_credentials(), **headers})
        response = connection.getresponse()
        text = response.read()
        if response.status != 200:
            return {"Status": "Unknown", "Message": f"{response.status} {text[:300]}"}
        return json.loads(text)
    except (OSError, http.client.HTTPException) as error:
        return {"Status": "Unknown", "Message": type(error).__name__}
    finally:
        connection.close()


def send_load(database, table, headers, body, index=None, timeout=50):
    index = random.choice(COORDINATORS) if index is None else index
    return send_http(
        index,
        "PUT",
        f"/api/{database}/{table}/_stream_load",
        headers,
        body.encode() if isinstance(body, str) else body,
        timeout,
    )


def get_status(reply):
    status = reply.get("Status", "Malformed")
    return reply.get("ExistingJobStatus") if status == "Label Already Exists" else status


def fetch_load_state(database, label, index=None):
    index = random.choice(COORDINATORS) if index is None else index
    return send_http(index, "GET", f"/api/{database}/get_load_state?label={label}", {}).get("data")


def send_second_phase(database, label, operation, index=None):
    index = random.choice(COORDINATORS) if index is None else index
    headers = {"label": label, "txn_operation": operation}
    return send_http(index, "PUT", f"/api/{database}/_stream_load_2pc", headers)


def send_pipeline(database, table, requests):
    replies = []
    try:
        with socket.create_connection(
            ("127.0.0.1", BASE_PORT + random.choice(COORDINATORS)), 50
        ) as connection:
            data = ""
            for headers, body in requests:
                lines = {
                    "Host": "x",
                    **format_credentials(),
                    "Content-Length": len(body),
                    **headers,
                }
                data += (
                    f"PUT /api/{database}/{table}/_stream_load HTTP/1.1\r\n"
                    + "".join(f"{k}: {v}\r\n" for k, v in lines.items())
                    + "\r\n"
                    + body
                )
            connection.sendall(data.encode())
            reader = connection.makefile("rb")
            for _ in requests:
                status = reader.readline().split()[1]
                text = reader.read(int(http.client.parse_headers(reader)["content-length"]))
                replies.append(json.loads(text) if status == b"200" else {"Status": "Unknown"})
    except (OSError, IndexError, ValueError, TypeError):
        pass
    return replies + [{"Status": "Unknown"}] * (len(requests) - len(replies))


def format_csv(rows, columns):
    return "".join(
        "\t".join("\\N" if row[c] is None else str(row[c]) for c in columns) + "\n" for row in rows
    )
