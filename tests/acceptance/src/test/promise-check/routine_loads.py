"""A Kafka broker on loopback, and a routine load into each table of step_model."""

import random
import subprocess

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

import cluster
from client import BASE_PORT, run_sql
from step_clients import events, format_rows, writable_tables
from step_model import COLUMNS, DATABASE, TABLES

BROKER_ADDRESS, CONTROLLER_ADDRESS = (f"127.0.0.1:{BASE_PORT + offset}" for offset in (80, 81))
CLIENT_SETTINGS = {"bootstrap.servers": BROKER_ADDRESS, "log_level": 0}
PARTITION_COUNT = 2


def start_broker():
    config_file = cluster.get_config_file("broker")
    config_file.write_text(f"""
        process.roles=broker,controller
        node.id=0
        listeners=PLAINTEXT://{BROKER_ADDRESS},CONTROLLER://{CONTROLLER_ADDRESS}
        controller.listener.names=CONTROLLER
        controller.quorum.voters=0@{CONTROLLER_ADDRESS}
        log.dirs={cluster.DIRECTORY / "broker"}
        log.index.size.max.bytes=65536
    """)
    jdk = subprocess.check_output([cluster.CHECKOUT / "bin/find-jdk"], text=True).strip()
    class_path = (cluster.CHECKOUT / "tests/kafka-acceptance/target/test-class-path").read_text()
    jars = [jar for jar in class_path.split(":") if not jar.startswith(str(cluster.CHECKOUT))]
    java = [f"{jdk}/bin/java", "-Xmx512m", "-XX:TieredStopAtLevel=1"]
    environment = {"CLASSPATH": ":".join(jars)}
    arguments = ["format", "-t", "cHJvbWlzZS1jaGVjay0wMQ", "-c", config_file]
    subprocess.run(
        [*java, "kafka.tools.StorageTool", *arguments],
        env=environment,
        check=True,
        capture_output=True,
    )
    cluster.start_process("broker", [*java, "kafka.Kafka", config_file], environment)


def create_topics(names):
    admin = AdminClient(CLIENT_SETTINGS)
    topics = [NewTopic(name, PARTITION_COUNT, 1) for name in names]
    for future in admin.create_topics(topics, operation_timeout=30).values():
        future.result()


def start_jobs(clients):
    """Each Kafka partition has one sender, and each record is one of its steps."""
    create_topics(TABLES)
    producer = Producer(CLIENT_SETTINGS | {"enable.idempotence": True})

    def produce_record(sender, table, partition):
        if table not in writable_tables:
            return
        write = sender.generate_write(table, "small", random.choice(["put", "put", "delete"]))
        sender.add_step([write])
        value = format_rows(write).replace("\n", f"\t{write.operation}\n")
        producer.produce(table, value, partition=partition)
        # The producer discards its queue when the last of these threads ends.
        producer.flush(30)
        events["Kafka record"] += 1

    for table in TABLES:
        columns = f"COLUMNS({','.join(COLUMNS)}, operation)"
        if table == "shipments":
            columns = f"WITH MERGE {columns}, DELETE ON operation = 'delete'"
        run_sql(
            f"CREATE ROUTINE LOAD {DATABASE}.{table}_feed ON {table} {columns} FROM KAFKA"
            f" ('kafka_broker_list' = '{BROKER_ADDRESS}', 'kafka_topic' = '{table}',"
            " 'property.kafka_default_offsets' = 'OFFSET_BEGINNING')"
        )
        for partition in range(PARTITION_COUNT):
            clients.start_loop(0.1, produce_record, clients.add_sender(), table, partition)
