"""Loads odd spellings of every type in every format, and compares the stored values with Python's."""

import collections
import datetime
import decimal
import gzip
import json
import math
import random
import re
import sys
from decimal import Decimal

from client import run_sql, send_load

decimal.getcontext().prec = 2000
random.seed(1)
REJECTED = "rejected"
WHITESPACE = " \t\r\n\x0b\x0c"


def parse_number(text):
    return (
        Decimal(text)
        if re.fullmatch(r"[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d{1,3})?", text, re.ASCII)
        else None
    )


def create_integer_parser(bit_count):
    def parse_integer(text):
        number = parse_number(text)
        return (
            int(number)
            if number is not None
            and number == int(number)
            and -(2 ** (bit_count - 1)) <= number < 2 ** (bit_count - 1)
            else REJECTED
        )

    return parse_integer


def create_decimal_parser(precision, scale):
    def parse_decimal(text):
        if (number := parse_number(text)) is None:
            return REJECTED
        number = number.quantize(Decimal(1).scaleb(-scale), decimal.ROUND_HALF_UP)
        return number if abs(number) < 10 ** (precision - scale) else REJECTED

    return parse_decimal


def parse_double(text):
    return (
        float(text) if parse_number(text) is not None and math.isfinite(float(text)) else REJECTED
    )


def create_time_parser(precision):
    """precision=None parses a DATE."""

    def parse_time(text):
        match = re.fullmatch(
            r"(\d{4})[-/](\d\d?)[-/](\d\d?)(?:[ T](\d\d?):(\d\d?):(\d\d?)(\.\d+)?(Z|[+-]\d\d:\d\d)?)?",
            text,
            re.ASCII,
        )
        if not match:
            return REJECTED
        try:
            value = datetime.datetime(*(int(part or 0) for part in match.groups()[:6]))
            fraction = Decimal((match[7] or "0")[:7])
            if match[8] and match[8] != "Z":
                value -= datetime.datetime.strptime(match[8], "%z").utcoffset()
            if precision is None:
                return (
                    value.date() if value.time() == datetime.time() and not fraction else REJECTED
                )
            return value + datetime.timedelta(
                microseconds=int(
                    fraction.quantize(Decimal(1).scaleb(-precision), decimal.ROUND_HALF_UP) * 10**6
                )
            )
        except (ValueError, OverflowError):
            return REJECTED

    return parse_time


def generate_digits(length):
    return "".join(
        random.choices(random.choice(["0123456789", "0123456789", "9", "0", "059"]), k=length)
    )


def generate_number():
    integer = random.choice(
        [
            generate_digits(
                random.choice([0, 1, 1, 2, 3, 5, 7, 8, 9, 10, 12, 16, 17, 18, 19, 20, 29, 38, 39])
            ),
            str(2 ** random.choice([7, 15, 31, 32, 53, 63, 64]) + random.randint(-1, 1)),
        ]
    )
    text = (
        random.choice(["", "", "", "-", "-", "+"])
        + integer
        + random.choice(
            ["", "." + generate_digits(random.choice([0, 1, 2, 3, 6, 7, 9, 10, 18, 19, 31]))]
        )
    )
    if random.random() < 0.15:
        index = random.randint(0, len(text))
        return text[:index] + random.choice(" -+.,:/_x٣\0é") + text[index:]
    return text + random.choice([""] * 12 + ["e2", "E-3", "e+18", "e400", "e", "d", "f"])


def generate_time():
    choice = random.choice
    text = choice("---/").join(
        [
            choice(["0001", "1582", "1900", "1969", "1970", "2000", "2024", "2026", "9999"]),
            choice(["01", "02", "02", "04", "10", "12", "12", "13", "00", "3"]),
            choice(["01", "10", "28", "29", "30", "31", "31", "32", "00", "5"]),
        ]
    )
    if random.random() < 0.7:
        text += choice(" T") + choice(
            [
                "00:00:00",
                "23:59:59",
                "23:59:59",
                "12:34:56",
                "24:00:00",
                "23:60:00",
                "23:59:60",
                "1:2:3",
                "01:02:-3",
                "01:02:3." + generate_digits(1),
            ]
        )
        if "." not in text:
            text += choice(["", "." + generate_digits(random.randint(1, 9))])
        text += choice([""] * 6 + ["Z", "+05:30", "-08:00"])
    if random.random() < 0.1:
        index = random.randrange(len(text))
        text = text[:index] + choice("x٣\0") + text[index + 1 :]
    return text


def generate_string():
    return "".join(
        random.choices(
            [
                "a",
                "N",
                " ",
                '"',
                "'",
                "\\",
                ",",
                "\t",
                "\n",
                "\r",
                "\0",
                "|",
                "§",
                "¨",
                "é",
                "€",
                "😀",
                "\ufeff",
                "\ufffd",
                "\u2028",
                "x" * 900,
            ],
            k=random.randint(0, 6),
        )
    )


TYPES = {
    name: (create_integer_parser(bits), generate_number)
    for name, bits in dict(TINYINT=8, SMALLINT=16, INT=32, BIGINT=64).items()
}
TYPES |= {
    f"DECIMAL({p},{s})": (create_decimal_parser(p, s), generate_number)
    for p, s in [(9, 2), (18, 0), (18, 6), (18, 18), (19, 0), (20, 2), (38, 9), (38, 30)]
}
TYPES |= {f"DATETIME({p})": (create_time_parser(p), generate_time) for p in (0, 3, 6)}
TYPES |= {
    "DATE": (create_time_parser(None), generate_time),
    "DOUBLE": (parse_double, generate_number),
    "VARCHAR(7)": (None, generate_string),
    "STRING": (None, generate_string),
}


def get_expected_value(type_name, text):
    if type_name == "STRING":
        return text
    if type_name == "VARCHAR(7)":
        return text if len(text.encode()) <= 7 else REJECTED
    return TYPES[type_name][0](text.strip(WHITESPACE)) if text else None


# Each format has its headers, and a function that returns a row's text, or None if it cannot hold the value.
FORMATS = {
    "csv": (
        {"trim_double_quotes": "false"},
        lambda row_id, text: (
            None
            if re.search(r"[\t\n]|\r$|^\\N$", text)
            else f"{row_id}\t{text}" + random.choice(["\n", "\r\n"])
        ),
    ),
    "long_delimiters": (
        {
            "trim_double_quotes": "false",
            "column_separator": r"|\x01|",
            "line_delimiter": r"|\x02\n",
            "columns": "v,id",
        },
        lambda row_id, text: (
            None if text == "\\N" or text.startswith("\ufeff") else f"{text}|\x01|{row_id}|\x02\n"
        ),
    ),
    "quoted": (
        {"column_separator": ",", "enclose": '"', "escape": "none", "compress_type": "gz"},
        lambda row_id, text: '%d,"%s"\r\n' % (row_id, text.replace('"', '""')),
    ),
    "json": (
        {"format": "json"},
        lambda row_id, text: json.dumps(
            {"V": text, "id": row_id}, ensure_ascii=random.random() < 0.5
        ),
    ),
    "json_lines": (
        {"format": "json", "read_json_by_line": "true"},
        lambda row_id, text: (
            '{"id":%d,"v":%s}\n'
            % (
                row_id,
                text
                if re.fullmatch(r"-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?", text, re.ASCII)
                else json.dumps(text, ensure_ascii=False),
            )
        ),
    ),
}


def split_randomly(body):
    offset = 0
    while offset < len(body):
        length = random.choice([1, 2, 3, 100, 5000])
        yield body[offset : offset + length]
        offset += length


def is_unfilterable(type_name, format_name, text, row):
    """A rejected CSV record fails the load if two of its lines could be rows (loading.md)."""
    return (
        format_name == "quoted"
        and get_expected_value(type_name, text) == REJECTED
        and sum("," in line for line in row.split("\n")) > 1
    )


def load_rows(table, headers, rows):
    body = "".join(rows).encode()
    return send_load(
        "typed",
        table,
        {"max_filter_ratio": "1", **headers},
        split_randomly(gzip.compress(body) if "compress_type" in headers else body),
    )


run_sql("DROP DATABASE IF EXISTS typed FORCE")
run_sql("CREATE DATABASE typed")
counts = collections.Counter()
for table_index, (type_name, (_, generate_text)) in enumerate(TYPES.items()):
    table, inputs = f"t{table_index}", []
    run_sql(
        f"CREATE TABLE typed.{table} (id INT, v {type_name}) DUPLICATE KEY(id) DISTRIBUTED BY"
        " HASH(id) BUCKETS 1"
    )
    for format_name, (headers, format_row) in FORMATS.items():
        rows = []
        for text in [generate_text() for _ in range(1000)]:
            if row := format_row(len(inputs), text):
                inputs.append((format_name, text))
                if is_unfilterable(type_name, format_name, text, row):
                    counts["unfilterable"] += 1
                    # The valid row has the same id, so it is a difference if it is stored.
                    reply = load_rows(table, headers, [format_row(len(inputs) - 1, "a"), row])
                    assert reply["Status"] == "Fail" and "stray quote" in reply["Message"], reply
                else:
                    rows.append(row)
        reply = load_rows(table, headers, rows)
        assert reply["Status"] == "Success" and reply["NumberTotalRows"] == len(rows), (
            type_name,
            format_name,
            len(rows),
            reply,
        )
    stored_values, differences = dict(run_sql(f"SELECT id, v FROM typed.{table}")), []
    for row_id, (format_name, text) in enumerate(inputs):
        expected, actual = get_expected_value(type_name, text), stored_values.get(row_id, REJECTED)
        counts["rejected" if expected == REJECTED else "stored"] += 1
        if actual != expected:
            differences.append(
                f"  {format_name} {text!r:.80}: actual={actual!s:.80} expected={expected!s:.80}"
            )
    counts["differences"] += len(differences)
    if differences:
        print(
            type_name,
            len(differences),
            *random.sample(differences, min(6, len(differences))),
            sep="\n",
        )
run_sql("DROP DATABASE typed FORCE")
print(dict(counts))
sys.exit(counts["differences"] > 0)
