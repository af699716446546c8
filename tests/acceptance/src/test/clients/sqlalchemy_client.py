"""Usage: python3 sqlalchemy_client.py mysql+pymysql://USER@HOST:PORT/DATABASE"""

import datetime
import decimal
import sys
import warnings

import sqlalchemy

# The MySQL dialect skips Doris's clauses, such as DISTRIBUTED BY, with this warning.
warnings.filterwarnings("ignore", "Unknown schema content")

engine = sqlalchemy.create_engine(sys.argv[1])
with engine.begin() as connection:
    connection.exec_driver_sql(
        "CREATE TABLE parcels (id INT NOT NULL, hub VARCHAR(8) DEFAULT 'DUB' COMMENT 'IATA code',"
        " weight DECIMAL(6,2), day DATE) UNIQUE KEY(id)"
    )
    connection.exec_driver_sql("CREATE VIEW hubs AS SELECT DISTINCT hub FROM parcels")

inspector = sqlalchemy.inspect(engine)
assert inspector.get_table_names() == ["parcels"]
assert inspector.get_view_names() == ["hubs"]
assert not inspector.has_table("missing")
assert [column["name"] for column in inspector.get_columns("hubs")] == ["hub"]

parcels = sqlalchemy.Table("parcels", sqlalchemy.MetaData(), autoload_with=engine)
assert [(column.name, str(column.type), column.nullable) for column in parcels.columns] == [
    ("id", "INTEGER", False),
    ("hub", "VARCHAR(8)", True),
    ("weight", "DECIMAL(6, 2)", True),
    ("day", "DATE", True),
]
assert parcels.c.hub.comment == "IATA code"

expected_rows = [
    (1, "O'Hare", decimal.Decimal("1.50"), datetime.date(2024, 1, 2)),
    (2, None, None, None),
]
with engine.begin() as connection:
    connection.execute(parcels.insert(), [dict(zip(parcels.c.keys(), row)) for row in expected_rows])
    assert connection.execute(parcels.select().order_by(parcels.c.id)).all() == expected_rows
print("passed")
