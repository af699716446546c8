"""Compares columns with constants of other types, through the plan cache and lifted filters."""

import collections
import datetime
import operator
import random
import sys
from decimal import Decimal

import pymysql

from client import run_sql

random.seed(2)
NUMBERS = [
    "0",
    "1",
    "-1",
    "2",
    "1.5",
    "-1.5",
    "1.50",
    "0.25",
    "0.251",
    "2.0",
    "127",
    "128",
    "-128",
    "-129",
    "257",
    "4294967297",
    "9007199254740992",
    "9007199254740993",
    "9223372036854775807",
    "9223372036854775808",
    "1.0000000000000000001",
    "0.9999999999999999999",
    "20260102",
]
TIMES = [
    "2026-01-01",
    "2026-01-02",
    "2026-01-02 00:00:00",
    "2026-01-02 12:00:00",
    "2026-01-02 12:00:00.4",
    "2026-01-02 12:00:00.5",
    "2026-01-02 12:00:00.500400",
    "2026-01-01 23:59:59.999999",
    "2026-01-03 00:00:00.000001",
    "2026-01-04",
]
COLUMNS = {
    "tiny": ("TINYINT", ["0", "1", "-1", "2", "127", "-128"]),
    "big": (
        "BIGINT",
        ["0", "1", "2", "-1", "9007199254740992", "9007199254740993", "9223372036854775807"],
    ),
    "amount": ("DECIMAL(9,2)", ["0", "1", "1.5", "-1.5", "0.25"]),
    "flag": ("BOOLEAN", ["0", "1"]),
    "day": ("DATE", ["2026-01-01", "2026-01-02", "2026-01-03"]),
    "seen": ("DATETIME", ["2026-01-02 00:00:00", "2026-01-02 12:00:00", "2026-01-02 12:00:01"]),
    "scanned": (
        "DATETIME(3)",
        ["2026-01-02 00:00:00", "2026-01-02 12:00:00.4", "2026-01-02 12:00:00.5"],
    ),
}
OPERATORS = {
    "=": operator.eq,
    "<=>": operator.eq,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
    "<>": operator.ne,
}


def is_temporal(column):
    return COLUMNS[column][0].startswith("DATE")


def parse_value(column, text):
    return datetime.datetime.fromisoformat(text) if is_temporal(column) else Decimal(text)


def generate_constant(column):
    text = random.choice(TIMES if is_temporal(column) else NUMBERS)
    number = text.translate(str.maketrans("", "", "- :")) if is_temporal(column) else text
    return random.choice(
        [f"'{text}'", f"'{text}'" if is_temporal(column) and "." in text else number]
    ), parse_value(column, text)


def insert_rows(row_count):
    new_rows = [
        {column: random.choice(texts) for column, (_, texts) in COLUMNS.items()}
        for _ in range(row_count)
    ]
    values = ",".join(
        f"({len(rows) + index},{','.join(map(repr, row.values()))})"
        for index, row in enumerate(new_rows)
    )
    for table in LAYOUTS:
        run_sql(f"INSERT INTO converted.{table} VALUES {values}")
    rows.extend(
        {column: parse_value(column, text) for column, text in row.items()} for row in new_rows
    )


LAYOUTS = {
    "lifted": "DISTRIBUTED BY HASH(id) BUCKETS 2",
    "by_day": "AUTO PARTITION BY RANGE(date_trunc(day, 'day')) () DISTRIBUTED BY HASH(big)"
    " BUCKETS 2",
    "by_tiny": "AUTO PARTITION BY LIST(tiny) () DISTRIBUTED BY HASH(scanned) BUCKETS 2",
}
run_sql("DROP DATABASE IF EXISTS converted FORCE")
run_sql("CREATE DATABASE converted")
for table, layout in LAYOUTS.items():
    run_sql(
        f"CREATE TABLE converted.{table} (id INT,"
        f" {','.join(f'{name} {column[0]} NOT NULL' for name, column in COLUMNS.items())})"
        f" DUPLICATE KEY(id) {layout}"
    )
rows, counts = [], collections.Counter()
insert_rows(100)
for query_index in range(3000):
    if query_index % 300 == 0:
        insert_rows(3)
    column, symbol = (
        random.choice(list(COLUMNS)),
        random.choice([*OPERATORS, "IN", "NOT IN", "BETWEEN"] + ["="] * 6),
    )
    (first_text, first), (second_text, second) = (
        generate_constant(column),
        generate_constant(column),
    )
    if symbol == "BETWEEN":
        operand, matches = f"{first_text} AND {second_text}", lambda value: first <= value <= second
    elif symbol.endswith("IN"):
        operand, matches = (
            f"({first_text}, {second_text})",
            lambda value: (value in (first, second)) == (symbol == "IN"),
        )
    else:
        operand, matches = first_text, lambda value: OPERATORS[symbol](value, first)
    text = (
        f"SELECT count(*), sum(id) FROM converted.{random.choice(list(LAYOUTS))} WHERE"
        f" {column} {symbol} {operand}"
    )
    row_ids = [row_id for row_id, row in enumerate(rows) if matches(row[column])]
    expected = [(len(row_ids), sum(row_ids) if row_ids else None)]
    try:
        actual = run_sql(text, 0)
    except pymysql.MySQLError as error:
        actual = error
    counts["queries"] += 1
    counts["differences"] += actual != expected
    if actual != expected and counts["differences"] < 20:
        print(text, f"actual={actual} expected={expected}")
run_sql("DROP DATABASE converted FORCE")
print(dict(counts))
sys.exit(counts["differences"] > 0)
