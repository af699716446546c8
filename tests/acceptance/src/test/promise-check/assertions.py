"""Assertions that report a failure and continue, so that one run lists all failures."""

import collections
import concurrent.futures
import re
import sys
import time
import traceback

import pymysql

from cluster import wait_until

counts = collections.Counter(checks=0, failures=0)


def check_equal(description, actual, expected):
    counts["checks"] += 1
    if actual != expected:
        counts["failures"] += 1
        print(f"VIOLATION {description:.400}: actual={actual!s:.400} expected={expected!s:.200}")


def check_match(description, actual, pattern):
    check_equal(description, pattern if re.search(pattern, str(actual), re.S) else actual, pattern)


def check_within(description, condition, timeout=60):
    try:
        check_equal(description, bool(wait_until(condition, "it", timeout)), True)
    except TimeoutError as error:
        check_equal(description, error, True)


def execute_sql(connection, text):
    """Returns the rows or the error number, and the server's message."""
    try:
        with connection.cursor() as cursor:
            cursor.execute(text)
            return list(cursor.fetchall()), (cursor._result.message or b"").decode(errors="replace")
    except pymysql.MySQLError as error:
        return error.args


def check_sql(connection, text, expected=()):
    """expected is the rows, or an error number."""
    actual, message = execute_sql(connection, text)
    check_equal(
        f"{text:.100} {message}", actual, expected if isinstance(expected, int) else list(expected)
    )


def get_error_number(call, *arguments, **options):
    try:
        call(*arguments, **options)
    except pymysql.MySQLError as error:
        return error.args[0]


def map_concurrently(function, items):
    with concurrent.futures.ThreadPoolExecutor(len(items)) as executor:
        return list(executor.map(function, items))


def run_checks(*functions):
    for function in functions:
        start = time.monotonic()
        try:
            function()
        except Exception:
            counts["failures"] += 1
            traceback.print_exc()
        print(f"{function.__name__} {time.monotonic() - start:.0f} s")


def exit_with_counts():
    print(dict(counts))
    sys.exit(counts["failures"] > 0)
