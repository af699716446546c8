"""Usage: python superset_client.py mysql+pymysql://USER@HOST:PORT/DATABASE

Drives Superset's REST API in this process, as its web pages do.
"""

import io
import os
import pathlib
import secrets
import sys
import time

import pandas
import pymysql
import sqlalchemy

ROW_COUNTS = (10_000, 100_000)
PANDAS_PERIODS_BY_TIME_GRAIN = {
    "PT1S": "s",
    "PT1M": "min",
    "PT1H": "h",
    "P1D": "D",
    "P1W": "W-SAT",
    "1969-12-29T00:00:00Z/P1W": "W-SUN",
    "P1M": "M",
    "P3M": "Q",
    "P1Y": "Y",
}


def start_superset():
    """Returns an HTTP client that is logged in as an administrator."""
    home_directory = pathlib.Path.cwd()
    config_file = home_directory / "superset_config.py"
    config_file.write_text("WTF_CSRF_ENABLED = False\nTALISMAN_ENABLED = False\nLOG_LEVEL = 'ERROR'\n")
    os.environ["SUPERSET_HOME"] = str(home_directory)
    os.environ["SUPERSET_CONFIG_PATH"] = str(config_file)
    os.environ["SUPERSET_SECRET_KEY"] = secrets.token_hex()
    pymysql.install_as_MySQLdb()  # Superset takes the names of column types from that module.
    import superset  # It reads the environment when it is imported.

    app = superset.create_app()
    password = secrets.token_hex()
    with app.app_context():
        superset.models.core.Database.metadata.create_all(superset.db.engine)
        superset.appbuilder.add_permissions(update_perms=True)
        accounts = superset.security_manager
        accounts.sync_role_definitions()
        accounts.add_user("admin", "admin", "admin", "admin@localhost", accounts.find_role("Admin"), password)
    client = app.test_client()
    login = client.post("/api/v1/security/login", json={"username": "admin", "password": password, "provider": "db"})
    client.environ_base["HTTP_AUTHORIZATION"] = "Bearer " + login.json["access_token"]
    return client


def call_api(method, path, **request):
    response = http_client.open(f"/api/v1/{path}", method=method, **request)
    assert response.status_code in (200, 201), f"{path}: {response.status_code} {response.text}"
    return response.json


def execute_in_sql_lab(sql, **options):
    request = {"database_id": database_id, "schema": schema, "sql": sql, **options}
    return call_api("POST", "sqllab/execute/", json=request)["data"]


def create_dataset(name, **options):
    request = {"database": database_id, "schema": schema, "table_name": name, **options}
    return call_api("POST", "dataset/", json=request)["id"]


def query_chart(dataset_id, **query):
    request = {"datasource": {"id": dataset_id, "type": "table"}, "queries": [{"metrics": ["count"], **query}]}
    return pandas.DataFrame(call_api("POST", "chart/data", json=request)["result"][0]["data"])


def upload_scans(row_count):
    scans = pandas.DataFrame(
        {
            "rate": [index / 4 for index in range(row_count)],
            "hub": ["Düsseldorf", "Düsseldorf", "Cork", None] * (row_count // 4),
            "seen": pandas.date_range("2026-12-01", periods=row_count, freq="97s"),
        }
    )
    form = {
        "file": (io.BytesIO(scans.to_csv(index=False).encode()), "scans.csv"),
        "table_name": "scans",
        "schema": schema,
        "already_exists": "replace",
        "column_dates": "seen",
    }
    start_seconds = time.monotonic()
    call_api("POST", f"database/{database_id}/csv_upload/", data=form)
    print(f"Superset's upload of {row_count} rows: {time.monotonic() - start_seconds:.1f} s")
    return scans


def check_time_series(dataset_id, scans):
    """Each chart has a filter, a time range, and only the series of the busiest hub."""
    times = scans.query("hub == 'Düsseldorf' and rate >= 10 and seen >= '2026-12-02'")["seen"]
    filters = [
        {"col": "rate", "op": ">=", "val": 10},
        {"col": "seen", "op": "TEMPORAL_RANGE", "val": "2026-12-02 : 2030-01-01"},
    ]
    for grain, period in PANDAS_PERIODS_BY_TIME_GRAIN.items():
        axis = {"columnType": "BASE_AXIS", "label": "seen", "sqlExpression": "seen", "timeGrain": grain}
        chart = query_chart(dataset_id, columns=[axis, "hub"], series_columns=["hub"], series_limit=1, filters=filters)
        counts = dict(zip(pandas.to_datetime(chart["seen"], unit="ms"), chart["count"]))
        assert counts == times.dt.to_period(period).dt.start_time.value_counts().to_dict(), grain


url = sys.argv[1]
schema = sqlalchemy.engine.make_url(url).database
http_client = start_superset()
database_id = call_api(
    "POST", "database/", json={"database_name": "warehouse", "sqlalchemy_uri": url, "allow_file_upload": True}
)["id"]
call_api("PUT", f"database/{database_id}", json={"allow_ctas": True, "allow_cvas": True, "allow_dml": True})
for upload_row_count in ROW_COUNTS:
    uploaded_scans = upload_scans(upload_row_count)
    assert execute_in_sql_lab("SELECT sum(rate) AS total FROM scans") == [{"total": uploaded_scans["rate"].sum()}]
for kind in ("TABLE", "VIEW"):
    execute_in_sql_lab("SELECT * FROM scans", select_as_cta=True, ctas_method=kind, tmp_table_name=f"as_{kind.lower()}")
tables = call_api("GET", f"database/{database_id}/tables/?q=(schema_name:{schema})")["result"]
assert {table["value"]: table["type"] for table in tables} == {"scans": "table", "as_table": "table", "as_view": "view"}
check_time_series(create_dataset("as_table"), uploaded_scans)
check_time_series(create_dataset("as_view"), uploaded_scans)
check_time_series(create_dataset("virtual", sql="SELECT * FROM scans WHERE hub IS NOT NULL"), uploaded_scans)
