"""Minimal MySQL and Stream Load clients for the local test cluster."""

import base64
import http.client
import json
import random
import socket
import threading

import pymysql

BASE_PORT = 29000
COORDINATORS = [0, 1, 2]
local = threading.local()


def connect(index, user="root", password="", database=None):
    return pymysql.connect(
        host="127.0.0.1",
        port=BASE_PORT + 40 + index,
        user=user,
        password=password,
        database=database,
        autocommit=True,
        connect_timeout=3,
        read_timeout=45,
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


AUTHORIZATION = "Basic " + base64.b64encode(b"root:").decode()


def send_http(index, method, path, headers, body=b"", timeout=50):
    connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT + index, timeout=timeout)
    try:
        try:
            connection.connect()
        except OSError:
            return {"Status": "NotSent"}
        connection.request(method, path, body, {"Authorization": AUTHORIZATION, **headers})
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
                    "Authorization": AUTHORIZATION,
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
