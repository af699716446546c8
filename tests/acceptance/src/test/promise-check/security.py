"""Checks security.md under load: TLS on all ports, the secrets, passwords, grants and the logs."""

import http.client
import json
import re
import ssl
import subprocess

import cluster
import traffic
from assertions import (
    check_equal,
    check_match,
    check_sql,
    check_within,
    execute_sql,
    exit_with_counts,
    get_error_number,
    map_concurrently,
    run_checks,
)
from client import BASE_PORT, COORDINATORS, connect, format_credentials, send_http, send_load
from cluster import DIRECTORY, VOTERS, WORK_DIRECTORY

PASSWORD = "correct-horse-7"
CERTIFICATE_FILE = str(WORK_DIRECTORY / "cluster.pem")
# This coordinator requires TLS of its clients. The others are "being moved over".
STRICT_INDEX = 2


def create_certificate(name):
    """Returns the settings for mutual TLS with a new self-signed certificate."""
    certificate, key = WORK_DIRECTORY / f"{name}.pem", WORK_DIRECTORY / f"{name}.key"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=check -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(
        [*command.split(), "-out", certificate, "-keyout", key], check=True, capture_output=True
    )
    return dict(
        peer_tls_certificate_file=certificate,
        peer_tls_key_file=key,
        peer_tls_ca_file=CERTIFICATE_FILE,
    )


def create_secret(name):
    (WORK_DIRECTORY / name).write_text(name * 8)
    return WORK_DIRECTORY / name


def check_client_tls():
    for load_id, version in (-1, ssl.TLSVersion.TLSv1_2), (-2, ssl.TLSVersion.TLSv1_3):
        context = ssl.create_default_context(cafile=CERTIFICATE_FILE)
        context.minimum_version = context.maximum_version = version
        connection = http.client.HTTPSConnection(
            "127.0.0.1", BASE_PORT + STRICT_INDEX, context=context, timeout=30
        )
        connection.request(
            "PUT",
            "/api/traffic/parcels/_stream_load",
            traffic.format_body(load_id),
            format_credentials(),
        )
        check_equal(
            f"load with {version.name}", json.load(connection.getresponse())["Status"], "Success"
        )
        check_sql(
            connect(STRICT_INDEX, ssl=context),
            f"SELECT count(*) FROM traffic.parcels WHERE id = {load_id}",
            [(traffic.ROW_COUNT,)],
        )
    check_match("login without TLS", get_error_number(connect, STRICT_INDEX), "1045|3159")
    traffic.load_rows(-3, STRICT_INDEX)
    check_equal("load without TLS is visible", -3 in traffic.count_rows(), False)
    command = f"mariadb --no-defaults -h 127.0.0.1 -P {BASE_PORT + 40 + STRICT_INDEX} -u root --ssl-ca={CERTIFICATE_FILE} -Ne"
    check_equal("mariadb with TLS", subprocess.check_output([*command.split(), "SELECT 7"]), b"7\n")


def check_peer_authentication():
    """`export` connects as a coordinator does, so it shows which configurations are admitted."""
    original = cluster.get_config_file(VOTERS[0]).read_text()
    configurations = {
        "admitted": (original, {}),
        "wrong-secret": (original, dict(cluster_secret_file=token_file)),
        "wrong-certificate": (original, create_certificate("other")),
        "no-certificate": (re.sub("peer_tls.*\n", "", original), {}),
    }
    for name, (text, settings) in configurations.items():
        cluster.get_config_file(name).write_text(text)
        cluster.append_settings(name, **settings)

    def export_manifest(name):
        cluster.run_command(
            "export", "--output", DIRECTORY / f"{name}.jsonl", name=name, check=False
        )
        return (DIRECTORY / f"{name}.jsonl").exists()

    names = list(configurations)
    check_equal(
        f"exports of {names}",
        [export_manifest(names[0])] + map_concurrently(export_manifest, names[1:]),
        [True, False, False, False],
    )


def check_passwords():
    for text in [
        f"CREATE USER native IDENTIFIED BY '{PASSWORD}' /* secret comment */",
        f"CREATE USER hashed IDENTIFIED WITH caching_sha2_password BY '{PASSWORD}'",
        "CREATE USER imported IDENTIFIED BY PASSWORD '*2470C0C06DEE42FD1618BB99005ADCA2EC9D1E19'",
        "CREATE USER 'remote'@'10.0.%'",
        "CREATE USER 'nearby'@'127.0.0._'",
        f"SET PASSWORD FOR 'nearby'@'127.0.0._' = PASSWORD('{PASSWORD}')",
        "CREATE USER altered",
        f'ALTER USER altered IDENTIFIED BY "{PASSWORD}"',
    ]:
        check_sql(root, text)
    for user, password, expected in [
        ("native", PASSWORD, None),
        ("hashed", PASSWORD, None),
        ("imported", "password", None),
        ("nearby", PASSWORD, None),
        ("altered", PASSWORD, None),
        ("altered", "", 1045),
        ("hashed", "wrong", 1045),
        ("remote", "", 1045),
    ]:
        check_equal(
            f"login of {user=} {password=}", get_error_number(connect, 1, user, password), expected
        )
        reply = send_http(1, "GET", "/api/backends", format_credentials(user, password))
        check_equal(f"HTTP login of {user=} {password=}", reply.get("code"), 401 if expected else 0)
    number, message = execute_sql(root, f"CREATE USER x IDENTIFIED BY BY '{PASSWORD}'")
    check_equal(f"syntax error {message}", (number, PASSWORD in message), (1064, False))

    def is_right_password_refused():
        map_concurrently(lambda _: get_error_number(connect, 1, "nearby", "wrong"), range(12))
        return get_error_number(connect, 1, "nearby", PASSWORD)

    check_within("throttled logins", is_right_password_refused, 5)
    check_within("the throttle ends", lambda: connect(1, "nearby", PASSWORD), 10)


def check_roles():
    user = connect(1, "native", PASSWORD)
    query = "SELECT count(*) FROM traffic.parcels WHERE id = 0"
    for connection, text, *expected in [
        (user, query, 1142),
        (root, "CREATE ROLE analyst"),
        (root, "GRANT SELECT_PRIV, GRANT_PRIV ON traffic.* TO ROLE 'analyst'"),
        (root, "GRANT 'analyst' TO native"),
        (user, query, [(0,)]),
        (user, "GRANT SELECT_PRIV ON traffic.parcels TO hashed"),
        (user, "GRANT LOAD_PRIV ON traffic.parcels TO hashed", 1142),
        (root, "GRANT ALTER_PRIV ON traffic.parcels TO native"),
        (user, "ALTER TABLE traffic.parcels RENAME other", 1142),
        (user, f"KILL {root.thread_id()}", 1142),
        (root, "DROP ROLE analyst"),
        (user, query, 1142),
        (root, "GRANT 'admin' TO native"),
        (user, query, [(0,)]),
        (user, "ALTER SYSTEM TRANSFER MASTER", 1142),
    ]:
        check_sql(connection, text, *expected)


def check_logs():
    check_sql(root, f"DELETE FROM traffic.parcels WHERE id IN ({'0, ' * 2000}0)")
    check_sql(root, "SELECT 'unaudited'", [("unaudited",)])
    check_sql(
        connect(STRICT_INDEX, ssl=dict(ca=CERTIFICATE_FILE)), "SELECT 'audited'", [("audited",)]
    )
    send_load("traffic", "parcels", format_credentials("loader", PASSWORD), "", 0)

    def read_entries(logger):
        text = "".join((DIRECTORY / f"{name}.log").read_text() for name in VOTERS)
        return [json.loads(entry) for entry in re.findall(f" {logger}: (.*)", text)]

    for logger, fields in [
        ("audit", dict(event="login", user="imported", outcome="OK")),
        ("audit", dict(user="hashed", outcome="AUTHENTICATION_FAILED")),
        ("audit", dict(user="loader", outcome="AUTHENTICATION_FAILED")),
        (
            "audit",
            dict(user="root", host="127.0.0.1", text="CREATE USER native IDENTIFIED BY '***'"),
        ),
        (
            "audit",
            dict(
                user="native",
                outcome="ACCESS_DENIED",
                text="SELECT count(*) FROM traffic.parcels WHERE id = 0",
            ),
        ),
        ("audit", dict(text="SELECT 'audited'")),
        ("slow_query", dict(text="SELECT 'audited'")),
    ]:
        check_within(
            f"{logger} entry {fields}",
            lambda: any(fields.items() <= entry.items() for entry in read_entries(logger)),
            5,
        )
    texts = [entry.get("text", "") for entry in read_entries("audit")]
    check_equal(
        "length of a cut text", [len(text) for text in texts if text.startswith("DELETE")], [4096]
    )
    check_equal("permitted reads in the log", [text for text in texts if "unaudited" in text], [])
    files = subprocess.run(["grep", "-rl", PASSWORD, DIRECTORY], capture_output=True).stdout
    check_equal("logs, journals and manifests with the password", files, b"")


def check_changed_secrets():
    """Restarts the voters with another cluster secret, and with a root password."""
    cluster.kill_members(VOTERS)
    for name in VOTERS:
        cluster.append_settings(
            name,
            cluster_secret_file=create_secret("changed"),
            root_password_file=create_secret("root"),
        )
    cluster.start_members(VOTERS)
    connection = cluster.wait_until(lambda: connect(0, password="root" * 8), "root's login")
    check_equal("root without a password", get_error_number(connect, 0), 1045)
    check_equal("user with a hash", get_error_number(connect, 0, "native", PASSWORD), None)
    check_sql(connection, "SET PASSWORD = PASSWORD('stored')")
    check_equal(
        "root with the file's password", get_error_number(connect, 0, password="root" * 8), 1045
    )
    check_equal(
        "root with the stored password", get_error_number(connect, 0, password="stored"), None
    )


peer_settings, token_file = create_certificate("cluster"), create_secret("token")
cluster.create_cluster(
    dict(token_file=token_file),
    storage_token_file=token_file,
    cluster_secret_file=create_secret("secret"),
    client_tls_certificate_file=CERTIFICATE_FILE,
    client_tls_key_file=peer_settings["peer_tls_key_file"],
    **peer_settings,
)
for name in VOTERS[:STRICT_INDEX]:
    cluster.append_settings(name, client_tls_required="false")
cluster.append_settings(VOTERS[STRICT_INDEX], audit_queries="true", slow_query_threshold="0ms")
COORDINATORS.remove(STRICT_INDEX)
cluster.start_cluster()
traffic.create_table()
clients, root = traffic.Traffic(), connect(0)
run_checks(
    check_client_tls,
    check_passwords,
    check_roles,
    check_peer_authentication,
    check_logs,
    clients.stop_and_check,
    check_changed_secrets,
)
exit_with_counts()
