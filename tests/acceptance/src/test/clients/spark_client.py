"""Usage: python spark_client.py CONNECTOR_JAR,JDBC_JAR HTTP_ADDRESS MYSQL_PORT DATABASE"""

import os
import sys
import time

from pyspark.sql import SparkSession

jars, http_address, mysql_port, database = sys.argv[1:]
os.environ["JAVA_HOME"] = os.path.join(sys.prefix, "lib", "jvm")
os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
spark = (
    SparkSession.builder.master("local[2]")
    .config("spark.jars", jars)
    .config("spark.ui.enabled", "false")
    .config("spark.sql.session.timeZone", "UTC")
    .getOrCreate()
)
options = {
    "doris.fenodes": http_address,
    "doris.query.port": mysql_port,
    "doris.table.identifier": f"{database}.scans",
    "user": "root",
    "password": "",
}


def write_rows(row_count, mode, sink_options):
    rows = spark.range(row_count).selectExpr(
        "id",
        "concat('note ', id) note",
        "CAST(id / 4 AS DECIMAL(12, 2)) weight",
        "id % 2 = 0 late",
        "timestamp_seconds(1800000000 + id) seen",
    )
    start_seconds = time.monotonic()
    rows.write.format("doris").options(**options, **sink_options).mode(mode).save()
    print(f"Spark {mode} of {row_count} rows: {time.monotonic() - start_seconds:.1f} s")


write_rows(10, "append", {})
write_rows(100_000, "overwrite", {})
write_rows(1_000_000, "overwrite", {})
write_rows(1_000, "append", {"doris.sink.enable-2pc": "true", "doris.sink.properties.format": "json"})
try:
    spark.read.format("doris").options(**options).load().collect()
except Exception as error:
    print("The read failed:", error)
