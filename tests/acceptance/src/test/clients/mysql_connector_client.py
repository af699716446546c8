"""Usage: python mysql_connector_client.py HOST:PORT DATABASE

Uses Oracle's Python driver with the options and call patterns of dbt's Doris adapter.
"""

import sys

import mysql.connector
from mysql.connector.constants import FieldType

host, port = sys.argv[1].split(":")
connection = mysql.connector.connect(
    host=host, port=port, user="root", database=sys.argv[2], buffered=True, charset="utf8", get_warnings=True
)
cursor = connection.cursor()
cursor.execute("DROP TABLE IF EXISTS hubs; CREATE TABLE hubs (id INT, name VARCHAR(16));\n\n")
while cursor.nextset():
    pass
cursor.execute("INSERT INTO hubs VALUES (%s, %s)", (1, "Düsseldorf"))
assert cursor.rowcount == 1
cursor.execute("SELECT * FROM hubs WHERE false LIMIT 0")
assert [column[:2] for column in cursor.description] == [("id", FieldType.LONG), ("name", FieldType.VAR_STRING)]
cursor.execute("SELECT * FROM hubs")
assert cursor.fetchall() == [(1, "Düsseldorf")]
connection.close()
