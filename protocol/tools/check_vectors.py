#!/usr/bin/env python3
"""Checks ../vectors against references that share no code with the engine.

Usage: check_vectors.py MARIADB_OPTION...    (such as --socket=/tmp/mariadb.sock --user=root)

Functions are evaluated by that MariaDB server, which needs its time zone tables. hash64 is computed
by xxhsum, and the batch encoding and the bucket hash by Python's struct and zlib.
"""

import collections
import datetime
import decimal
import json
import math
import pathlib
import re
import struct
import subprocess
import sys
import zlib

VECTOR_DIRECTORY = pathlib.Path(__file__).resolve().parent.parent / "vectors"
VALUE = r'(?:([A-Z]+(?:\(\d+,\d+\))?) )?("(?:[^"\\]|\\.)*"|[^\s,()]+)'
LINE = re.compile(rf"(\w+)\((.*)\) -> {VALUE}(?: # differs: (.+))?")
Value = collections.namedtuple("Value", "type text")
Vector = collections.namedtuple("Vector", "function arguments result difference")
ERROR = object()

INFIX_OPERATORS = {
    "and": "AND", "or": "OR", "xor": "XOR", "equal": "=", "not_equal": "<>", "less": "<",
    "less_or_equal": "<=", "greater": ">", "greater_or_equal": ">=", "null_safe_equal": "<=>",
    "add": "+", "subtract": "-", "multiply": "*", "divide": "/", "int_divide": "DIV",
    "modulo": "%", "regexp_like": "REGEXP",
}
TEMPLATES = {
    "not": "NOT {0}", "is_null": "{0} IS NULL", "is_not_null": "{0} IS NOT NULL", "negate": "-{0}",
    "bit_and": "CAST({0} & {1} AS SIGNED)", "bit_or": "CAST({0} | {1} AS SIGNED)",
    "bit_xor": "CAST({0} ^ {1} AS SIGNED)", "bit_not": "CAST(~{0} AS SIGNED)",
    "shift_left": "CAST({0} << {1} AS SIGNED)", "shift_right": "CAST({0} >> {1} AS SIGNED)",
    "leading_zeros": "64 - LENGTH(TRIM(LEADING '0' FROM BIN({0})))",
    "cbrt": "SIGN({0}) * POW(ABS({0}), 1e0 / 3)", "sinh": "(EXP({0}) - EXP(-{0})) / 2",
    "cosh": "(EXP({0}) + EXP(-{0})) / 2", "tanh": "1 - 2 / (EXP(2 * {0}) + 1)",
    "truncate/1": "TRUNCATE({0}, 0)", "trim/2": "TRIM(BOTH {1} FROM {0})",
    "ltrim/2": "TRIM(LEADING {1} FROM {0})", "rtrim/2": "TRIM(TRAILING {1} FROM {0})",
    "starts_with": "LEFT({0}, CHAR_LENGTH({1})) = {1}", "ends_with": "RIGHT({0}, CHAR_LENGTH({1})) = {1}",
    "chr": "CHAR({0} USING utf32)", "like/2": "{0} LIKE {1}", "like/3": "{0} LIKE {1} ESCAPE {2}",
}
TRUNCATIONS = {
    "year": "DATE_FORMAT({0}, '%Y-01-01')", "month": "DATE_FORMAT({0}, '%Y-%m-01')",
    "quarter": "MAKEDATE(YEAR({0}), 1) + INTERVAL QUARTER({0}) - 1 QUARTER",
    "week": "DATE({0}) - INTERVAL WEEKDAY({0}) DAY", "day": "DATE({0})",
    "hour": "DATE_FORMAT({0}, '%Y-%m-%d %H:00:00')", "minute": "DATE_FORMAT({0}, '%Y-%m-%d %H:%i:00')",
    "second": "DATE_FORMAT({0}, '%Y-%m-%d %T')",
    "millisecond": "{0} - INTERVAL MICROSECOND({0}) % 1000 MICROSECOND",
}
WITHOUT_COUNTERPART = {"raise_error", "regexp_extract", "split_part"}
SQL_TYPES = {"TINYINT": "SIGNED", "SMALLINT": "SIGNED", "INT": "SIGNED", "BIGINT": "SIGNED",
             "DATETIME": "DATETIME(6)", "STRING": "CHAR"}
STRUCT_FORMATS = {"BOOLEAN": "<b", "TINYINT": "<b", "SMALLINT": "<h", "INT": "<i", "BIGINT": "<q",
                  "FLOAT": "<f", "DOUBLE": "<d"}


def parse_value(type_name, token):
    if token.startswith('"'):
        return Value(type_name or "STRING", json.loads(token))
    return Value(type_name or "BIGINT", {"NULL": None, "ERROR": ERROR}.get(token, token))


def parse_vector(line):
    function, arguments, result_type, result, difference = LINE.fullmatch(line).groups()
    values = [parse_value(*match) for match in re.findall(VALUE, arguments)]
    return Vector(function, values, parse_value(result_type, result), difference)


def convert_to_python(value):
    if value.text in (None, ERROR) or value.type == "STRING":
        return value.text
    if value.type.startswith("DATE"):
        return datetime.datetime.fromisoformat(value.text)
    return float(value.text) if value.type in ("FLOAT", "DOUBLE") else decimal.Decimal(value.text)


def encode_value(value):
    content = convert_to_python(value)
    if value.type == "STRING":
        return content.encode()
    if value.type.startswith("DECIMAL"):
        precision, scale = map(int, re.findall(r"\d+", value.type))
        return int(content.scaleb(scale)).to_bytes(8 if precision <= 18 else 16, "little", signed=True)
    if value.type.startswith("DATE"):
        age = content - datetime.datetime(1970, 1, 1)
        return struct.pack("<i", age.days) if value.type == "DATE" else struct.pack("<q", age // age.resolution)
    return struct.pack(STRUCT_FORMATS[value.type], content if isinstance(content, float) else int(content))


def encode_column(values):
    type_name = values[0].type
    zero_text = "" if type_name == "STRING" else "1970-01-01" if type_name.startswith("DATE") else "0"
    parts = [encode_value(Value(type_name, zero_text) if value.text is None else value) for value in values]
    bits = sum(1 << row for row, value in enumerate(values) if value.text is not None)
    validity = b"" if bits + 1 == 1 << len(values) else bits.to_bytes((len(values) + 7) // 8, "little")
    ends = [len(b"".join(parts[:count])) for count in range(len(parts) + 1)] if type_name == "STRING" else []
    return "/".join(buffer.hex() for buffer in (validity, b"".join(parts), struct.pack(f"<{len(ends)}i", *ends)))


def normalize_zero(value):
    return Value(value.type, "0") if value.type in ("FLOAT", "DOUBLE") and value.text == "-0" else value


def compute_bucket(bucket_count, *values):
    encoding = b"".join(bytes(4) if value.text is None else encode_value(value) for value in values)
    return str(zlib.crc32(encoding) % int(bucket_count.text))


def compute_hash64(value):
    output = subprocess.check_output(["xxhsum", "-H3"], input=encode_value(normalize_zero(value)))
    digest = bytes.fromhex(re.search("[0-9a-f]{16}", output.decode()).group())
    return str(int.from_bytes(digest, "big", signed=True))


def format_literal(value):
    if value.text is None:
        return "NULL"
    if value.type == "STRING":
        return f"(_utf8mb4 X'{value.text.encode().hex()}' COLLATE utf8mb4_nopad_bin)"
    if value.type.startswith("DATE"):
        return f"{'DATE' if value.type == 'DATE' else 'TIMESTAMP'} '{value.text}'"
    return f"CAST('{value.text}' AS {value.type})" if value.type in ("FLOAT", "DOUBLE") else f"({value.text})"


def format_call(vector):
    name, result_type = vector.function, vector.result.type
    operands = [format_literal(argument) for argument in vector.arguments]
    template = TEMPLATES.get(f"{name}/{len(operands)}", TEMPLATES.get(name))
    if template:
        return template.format(*operands)
    if name in INFIX_OPERATORS:
        return f" {INFIX_OPERATORS[name]} ".join(operands)
    match name:
        case "cast" if result_type == "BOOLEAN":
            return f"{operands[0]} <> 0"
        case "cast":
            return f"CAST({operands[0]} AS {SQL_TYPES.get(result_type, result_type)})"
        case "in":
            return f"{operands[0]} IN ({', '.join(operands[1:])})"
        case "case":
            return ("CASE" + " WHEN {} THEN {}" * (len(operands) // 2) + " ELSE {} END").format(*operands)
        case "date_trunc":
            return TRUNCATIONS[vector.arguments[1].text.lower()].format(operands[0])
        case "date_add" | "date_sub":
            return f"{name}({operands[0]}, INTERVAL {operands[1]} {vector.arguments[2].text})"
        case "timestampdiff":
            operands[0] = vector.arguments[0].text
    return f"{name}({', '.join(operands)})"


def evaluate_in_mariadb(vector, client_options):
    call = format_call(vector)
    if vector.result.type.startswith("DECIMAL"):
        call = f"CAST({call} AS {vector.result.type})"
    statement = f"SET NAMES utf8mb4, div_precision_increment = 30; SELECT HEX(CAST({call} AS CHAR))"
    if vector.function in ("unix_timestamp", "from_unixtime"):
        value, zone = map(format_literal, vector.arguments)
        statement = f"SET time_zone = {zone}; SELECT HEX(CAST({vector.function}({value}) AS CHAR))"
    client = subprocess.run(["mariadb", *client_options, "-N", "-B", "-e", statement], capture_output=True, text=True)
    if re.search(r"ERROR (1064|1046|1305|1582|20\d\d)", client.stderr):
        sys.exit(f"Cannot run statement={statement}: {client.stderr}")
    if client.returncode != 0:
        return ERROR
    return None if client.stdout == "NULL\n" else bytes.fromhex(client.stdout).decode(errors="replace")


def compute_reference(vector, client_options):
    match vector.function:
        case "encode":
            return encode_column(vector.arguments)
        case "bucket":
            return compute_bucket(*vector.arguments)
        case "stream":
            return compute_bucket(*map(normalize_zero, vector.arguments))
        case "hash64":
            return compute_hash64(*vector.arguments)
    return evaluate_in_mariadb(vector, client_options)


def is_equal_result(vector, reference_text):
    if reference_text == vector.result.text:
        return True
    try:
        expected = convert_to_python(vector.result)
        actual = convert_to_python(Value(vector.result.type, reference_text))
    except ValueError:  # Year 0, or one of MariaDB's zero dates.
        return False
    if isinstance(expected, float) and isinstance(actual, float):
        return math.isclose(expected, actual, rel_tol=1e-14)
    if vector.function.startswith("json_") and isinstance(actual, str):
        actual = actual.replace(", ", ",").replace('": ', '":')
    return expected == actual


def main(client_options):
    decimal.getcontext().prec = 80
    counts = collections.Counter()
    for path in sorted(VECTOR_DIRECTORY.glob("*.txt")):
        for line in filter(None, path.read_text(encoding="utf-8").splitlines()):
            vector = parse_vector(line)
            if vector.function in WITHOUT_COUNTERPART:
                counts["without counterpart"] += 1
                continue
            reference_text = compute_reference(vector, client_options)
            if is_equal_result(vector, reference_text) == bool(vector.difference):
                counts["failed"] += 1
                print(f"{line}\n  reference: {'ERROR' if reference_text is ERROR else reference_text}")
            else:
                counts["different as marked" if vector.difference else "equal"] += 1
    print(dict(counts))
    return 1 if counts["failed"] else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]) if sys.argv[1:] else __doc__)
