"""Checks monitoring.md under load: a real Prometheus must fire each alert for its fault, and clear it."""

import json
import math
import re
import shutil
import signal
import threading
import time

import yaml

import cluster
import routine_loads
import traffic
from assertions import (
    check_equal,
    check_match,
    check_sql,
    check_within,
    exit_with_counts,
    map_concurrently,
    run_checks,
)
from client import (
    BASE_PORT,
    COORDINATORS,
    connect,
    fetch_page,
    format_credentials,
    run_sql,
    send_http,
    send_load,
    send_second_phase,
)
from cluster import CHECKOUT, DIRECTORY, NODES, VOTERS, fetch_metric
from faults import run_until_applied
from node_client import define_replica, fetch_node_info, fetch_replicas, send_order

PROMETHEUS_INDEX = 90
ALERT_RULES = (CHECKOUT / "distribution/src/conf/alerts.yml").read_text()
# The thresholds that this cluster cannot reach are moved.
THRESHOLDS = {"> 500": "> 150", "< 5 * 2^30": "< 2^60"}
# These also depend on the machine's speed or on the moved threshold.
UNCONTROLLED_ALERTS = {"LoadsSlow", "QueriesSlow", "JournalDiskLow"}
# These have no series before their first job, slow node, listed table or logged pre-commit.
OPTIONAL_METRICS = tuple(
    f"yardmaster_{name}_"
    for name in ("routine_load", "rewrite", "slow_node", "table", "load_redo_log")
)
NODE_QUOTA = "1GiB"
fired_alerts = set()


def start_prometheus():
    """Uses the shipped rules with ranges of 20 s and delays of 2 s. Returns the alerts' names."""
    text = ALERT_RULES
    for old, new in THRESHOLDS.items():
        text = text.replace(old, new)
    (DIRECTORY / "alerts.yml").write_text(
        re.sub(r"for: \w+", "for: 2s", re.sub(r"\[\d+m]", "[20s]", text))
    )
    guide = (CHECKOUT / "docs/monitoring.md").read_text()
    config = yaml.safe_load(re.search("```yaml(.*?)```", guide, re.S)[1])
    targets = [f"127.0.0.1:{BASE_PORT + index}" for index in COORDINATORS]
    config["scrape_configs"][0].update(scrape_interval="1s", static_configs=[dict(targets=targets)])
    config.update({"rule_files": ["alerts.yml"], "global": {"evaluation_interval": "1s"}})
    (DIRECTORY / "prometheus.yml").write_text(yaml.dump(config))
    options = [
        f"--config.file={DIRECTORY}/prometheus.yml",
        f"--storage.tsdb.path={DIRECTORY}/prometheus",
        f"--web.listen-address=127.0.0.1:{BASE_PORT + PROMETHEUS_INDEX}",
    ]
    cluster.start_process("prometheus", ["prometheus", *options], {})
    names = set(re.findall(r"alert: Yardmaster(\w+)", text))
    check_equal("runbook sections", set(re.findall(r"### (\w+)", guide)), names)
    return names


def fetch_firing_alerts():
    alerts = json.loads(fetch_page(PROMETHEUS_INDEX, "/api/v1/alerts")[1])["data"]["alerts"]
    return {
        alert["labels"]["alertname"].removeprefix("Yardmaster")
        for alert in alerts
        if alert["state"] == "firing"
    }


def check_firing(*names, timeout=40):
    fired_alerts.update(names)
    for name in names:
        check_within(f"{name} fires", lambda: name in fetch_firing_alerts(), timeout)


def check_no_alerts():
    def require_no_alerts():
        names = fetch_firing_alerts() - UNCONTROLLED_ALERTS
        assert not names, names
        return True

    check_within("all alerts clear", require_no_alerts, 90)


def fetch_overview(index):
    return send_http(index, "GET", "/console/overview", {})["data"]


def check_counters():
    """Runs before the background traffic, so that the counts are exact."""
    prefixes = [
        f'yardmaster_load_duration_seconds_count{{status="{status}"'
        for status in ("success", "fail")
    ]

    def fetch_counts():
        return [sum(fetch_metric(name, prefix) for name in VOTERS) for prefix in prefixes]

    for index in COORDINATORS * 2:
        traffic.load_rows(-10 - index, index)
        send_load("traffic", "parcels", {}, "invalid", index)
    check_within(
        "3 successful and 6 failed loads are counted", lambda: fetch_counts() == [3, 6], 10
    )


def check_endpoints():
    run_sql("CREATE USER observer_user")
    master, metrics = cluster.find_master(), ""
    for index in COORDINATORS:
        check_match("/api/ready", fetch_page(index, "/api/ready"), "200.*ready")
        page = fetch_page(index, "/metrics")[1]
        metrics += page
        check_equal(
            f"metrics of alert rules that {VOTERS[index]} lacks",
            {
                name
                for name in re.findall(r"\b(?:yardmaster|disk)_\w+", ALERT_RULES)
                if not re.search(rf"\n{name}\b", page) and not name.startswith(OPTIONAL_METRICS)
            },
            set(),
        )
        check_equal(
            f"{VOTERS[index]} has the master's metrics",
            "\nyardmaster_master_" in page,
            "is the master in epoch" in (DIRECTORY / f"{VOTERS[index]}.log").read_text(),
        )
        overview = fetch_overview(index)
        roles = {member["name"]: member["role"] for member in overview["coordinators"]}
        check_equal(
            "console roles",
            roles,
            {name: "master" if name == master else "follower" for name in VOTERS},
        )
        check_equal("console nodes", [node["alive"] for node in overview["nodes"]], [True] * 3)
        check_equal("console epoch", overview["epoch"], fetch_node_info(NODES[0]).epoch)
    check_equal("names in /metrics", re.findall("traffic|parcels|observer_user", metrics), [])
    guides = "".join(file.read_text() for file in CHECKOUT.glob("docs/*.md"))
    for name in set(re.findall(r"`((?:yardmaster|jvm)_\w+)", guides)):
        if not name.startswith(OPTIONAL_METRICS):
            check_equal(f"{name} is exported", f"\n{name}" in metrics, True)
    check_equal("metrics without a description", re.findall(r"# HELP (\w+) *\n", metrics), [])
    for headers in {}, format_credentials("observer_user"):
        check_equal(
            "console data without ADMIN_PRIV",
            "coordinator-" in fetch_page(0, "/console/overview", headers)[1],
            False,
        )
    links = re.findall('(?:src|href)="(?!data:)(.*?)"', fetch_page(0, "/", format_credentials())[1])
    check_equal(f"console files {links}", {fetch_page(0, f"/{link}")[0] for link in links}, {200})
    free_bytes = fetch_metric(master, "disk_free_bytes"), shutil.disk_usage(DIRECTORY).free
    check_equal(f"disk_free_bytes {free_bytes}", math.isclose(*free_bytes, rel_tol=0.1), True)
    check_firing("JournalDiskLow")


def check_slow_requests():
    def generate_body():
        yield b"1\n"
        time.sleep(2)

    run_sql("CREATE TABLE traffic.numbers (k INT) DISTRIBUTED BY HASH(k) BUCKETS 1")
    map_concurrently(lambda _: send_load("traffic", "numbers", {}, generate_body()), range(15))
    check_firing("LoadsSlow")
    cluster.signal_members(NODES[:3], signal.SIGSTOP)
    threading.Timer(1.8, cluster.signal_members, (NODES[:3], signal.SIGCONT)).start()
    map_concurrently(lambda k: run_sql(f"SELECT k + {k} FROM traffic.numbers"), range(15))
    check_firing("QueriesSlow")


def check_slow_node():
    """The node runs for a fifth of the time."""
    stop = threading.Event()

    def throttle_node():
        while not stop.wait(0.1):
            cluster.signal_members(NODES[:1], signal.SIGSTOP)
            time.sleep(0.4)
            cluster.signal_members(NODES[:1], signal.SIGCONT)

    thread = threading.Thread(target=throttle_node)
    thread.start()
    try:
        check_firing("NodeSlow", timeout=60)
        for index in COORDINATORS:
            rows = run_sql(
                "SELECT address FROM information_schema.slow_backends WHERE state = 'SLOW'", index
            )
            check_equal("slow nodes", set(rows), {(cluster.get_address(NODES[0]),)})
    finally:
        stop.set()
        thread.join()


def check_routine_load():
    routine_loads.start_broker()
    routine_loads.create_topics(["scans"])
    run_sql("CREATE DATABASE feeds")
    run_sql("CREATE TABLE feeds.scans (k INT) DISTRIBUTED BY HASH(k) BUCKETS 1")
    prefix = 'yardmaster_table_loaded_rows_total{database="feeds",table="scans"'
    check_within(f"{prefix} is 0", lambda: fetch_metric(VOTERS[0], prefix) == 0, 20)
    run_sql("INSERT INTO feeds.scans VALUES (1), (2)", 0)
    check_within(f"{prefix} is 2", lambda: fetch_metric(VOTERS[0], prefix) == 2, 20)
    run_sql(
        "CREATE ROUTINE LOAD feeds.feed ON scans FROM KAFKA"
        f" ('kafka_broker_list' = '{routine_loads.BROKER_ADDRESS}', 'kafka_topic' = 'scans')"
    )
    cluster.kill_members(["broker"])
    check_firing("RoutineLoadBehind", timeout=90)
    run_sql("STOP ROUTINE LOAD FOR feeds.feed")


def check_rowsets():
    labels = [f"rowset{index}" for index in range(160)]
    for label in labels:
        send_load("traffic", "numbers", {"label": label, "two_phase_commit": "true"}, "1")
    check_firing("RowsetsHigh")
    for label in labels:
        send_second_phase("traffic", label, "abort")


def check_unknown_replica():
    def send_current_order(**body):
        send_order(NODES[0], fetch_node_info(NODES[0]), **body)

    key = dict(tablet_id=900003, replica_id=900004)
    send_current_order(
        create_replicas=define_replica([0, 1], table_id=900001, partition_id=900002, **key)
    )
    check_firing("OperatorAlert")
    for index in COORDINATORS:
        check_equal("console alerts", len(fetch_overview(index)["repair"]["alerts"]), 1)
    replica_ids = [replica.replica_id for replica in fetch_replicas(NODES[0])]
    check_equal("the unknown replica stays", key["replica_id"] in replica_ids, True)
    send_current_order(drop_replicas=dict(replicas=[key]))


def check_dead_nodes():
    cluster.kill_members(NODES[:1])
    check_firing("NodeDead", "RepairStalled")
    check_equal(
        "dead nodes in SHOW BACKENDS",
        len(run_sql("SHOW BACKENDS WHERE Alive = 'false' AND ErrMsg != ''")),
        1,
    )
    traffic.load_rows(-1, two_phase_commit="true")
    kill_time = time.monotonic()
    cluster.kill_members(NODES[1:2])
    check_equal(
        "commit without a majority",
        send_second_phase("traffic", "l-1", "commit").get("state"),
        "COMMITTED",
    )
    check_firing("LoadsFailing")
    check_firing("PublishStuck", timeout=80)
    check_equal("PublishStuck fires only after 60 s", time.monotonic() - kill_time > 60, True)
    tables = [
        table["name"] for table in fetch_overview(0)["tables"] if table["unpublishedVersions"]
    ]
    check_equal("console tables with unpublished versions", tables, ["traffic.parcels"])
    cluster.append_settings(NODES[0], disk_quota_bytes="100KiB")
    cluster.start_members(NODES[:2])
    check_firing("NodeDiskHigh")
    cluster.kill_members(NODES[:1])
    cluster.append_settings(NODES[0], disk_quota_bytes=NODE_QUOTA)
    cluster.start_members(NODES[:1])
    check_within("the stuck load becomes visible", lambda: -1 in traffic.count_rows())


def check_coordinator_faults():
    for _ in range(5):
        run_until_applied("ALTER SYSTEM TRANSFER MASTER")
        time.sleep(2)
    check_firing("FrequentElections")
    # One voter is lost for good, and another one reboots.
    survivor = connect(0)
    cluster.kill_members(VOTERS[1:])
    cluster.clear_watermark(VOTERS[1])
    cluster.start_members(VOTERS[1:2])
    check_sql(survivor, "SELECT count(*) FROM traffic.parcels", 1105)
    check_firing("CoordinatorDown", "NoMaster", "CoordinatorRecovering", "CoordinatorDisconnected")
    check_equal("/api/ready without a master", fetch_page(0, "/api/ready")[0], 503)
    check_match("/api/health without a master", fetch_page(0, "/api/health"), "200.*journal_state")
    for path, status in ("/api/ready", 503), ("/api/health", 200):
        check_match(
            f"{path} names the missing voter",
            fetch_page(1, path),
            f"{status}.*{cluster.get_address(VOTERS[2])}",
        )
    cluster.run_command("force-recovery", name=VOTERS[1])
    check_within("ready after force-recovery", lambda: fetch_page(1, "/api/ready")[0] == 200)
    clients.wait_for_progress()
    cluster.wipe_disk(VOTERS[2])
    cluster.start_members(VOTERS[2:])


cluster.create_cluster(
    dict(report_interval="2s", disk_quota_bytes=NODE_QUOTA),
    dead_node_grace_period="2s",
    load_publish_timeout="3s",
    max_journaled_load_bytes=0,  # Two alerts are triggered with staged pre-commits.
    max_logged_load_bytes=0,
    metrics_tables="feeds.*",
)
cluster.start_cluster()
alert_names = start_prometheus()
traffic.create_table()
check_counters()
clients = traffic.Traffic()
clients.wait_for_progress()
run_checks(
    check_endpoints,
    check_no_alerts,
    check_slow_node,
    check_routine_load,
    check_slow_requests,
    check_rowsets,
    check_unknown_replica,
    check_dead_nodes,
    check_coordinator_faults,
    check_no_alerts,
    clients.stop_and_check,
)
check_equal("provoked alerts", fired_alerts, alert_names)
exit_with_counts()
