"""Usage: python superset_client.py mysql+pymysql://USER@HOST:PORT/DATABASE

Uploads a file and charts it through Superset's REST API. Its state goes to the working directory.
"""

import io
import os
import pathlib
import sys
import time

config_file = pathlib.Path("superset_config.py").resolve()
config_file.write_text(
    f"SECRET_KEY = '{os.urandom(32).hex()}'\nWTF_CSRF_ENABLED = False\nTALISMAN_ENABLED = False\n"
)
os.environ.update(SUPERSET_HOME=os.getcwd(), SUPERSET_CONFIG_PATH=str(config_file))

from superset import appbuilder, db, security_manager  # noqa: E402
from superset.app import create_app  # noqa: E402

app = create_app()
with app.app_context():
    db.create_all()
    appbuilder.add_permissions(update_perms=True)
    security_manager.sync_role_definitions()
    security_manager.add_user(
        "admin", "admin", "admin", "admin@localhost", security_manager.find_role("Admin"), "admin"
    )
client = app.test_client()
client.post("/login/", data={"username": "admin", "password": "admin"})


def post_request(path, **arguments):
    response = client.post(f"/api/v1/{path}", **arguments)
    assert response.status_code in (200, 201), response.text
    return response.json


database = {"database_name": "yardmaster", "sqlalchemy_uri": sys.argv[1], "allow_file_upload": True}
database_id = post_request("database/", json=database)["id"]
for dataset_id, row_count in enumerate((2_000, 20_000), start=1):
    table = f"rates_{row_count}"
    lines = (f"{index},2027-01-0{index % 2 + 1} 10:00:00,0.25\n" for index in range(row_count))
    file = io.BytesIO(("id,seen,rate\n" + "".join(lines)).encode())
    start_seconds = time.monotonic()
    post_request(
        f"database/{database_id}/csv_upload/",
        data={"file": (file, "rates.csv"), "table_name": table, "column_dates": "seen"},
    )
    print(f"Superset upload of {row_count} rows: {time.monotonic() - start_seconds:.1f} s")

    day = {"columnType": "BASE_AXIS", "sqlExpression": "seen", "label": "day", "timeGrain": "P1D"}
    total = {"expressionType": "SQL", "sqlExpression": "sum(rate)", "label": "total"}
    chart = {
        "datasource": {"id": dataset_id, "type": "table"},
        "queries": [{"columns": [day], "metrics": [total]}],
    }
    points = post_request("chart/data", json=chart)["result"][0]["data"]
    assert [point["total"] for point in points] == [row_count / 8] * 2, points

    query = {"database_id": database_id, "sql": f"SELECT count(*) AS n FROM {table}"}
    assert post_request("sqllab/execute/", json=query)["data"] == [{"n": row_count}]
