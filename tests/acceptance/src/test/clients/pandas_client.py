"""Usage: python pandas_client.py mysql+pymysql://USER@HOST:PORT/DATABASE"""

import sys
import time

import pandas
import sqlalchemy

engine = sqlalchemy.create_engine(sys.argv[1])
for row_count in (10_000, 100_000):
    scans = pandas.DataFrame(
        {
            "rate": [index / 3 for index in range(row_count)],
            "hub": ["Düsseldorf", None] * (row_count // 2),
            "late": [True, False] * (row_count // 2),
            "seen": pandas.date_range("2027-01-01", periods=row_count, freq="s", tz="UTC"),
        }
    )
    start_seconds = time.monotonic()
    scans.to_sql("scans", engine, if_exists="replace")
    print(f"to_sql of {row_count} rows: {time.monotonic() - start_seconds:.1f} s")
    stored = pandas.read_sql("SELECT rate, hub, late, seen FROM scans ORDER BY `index`", engine)
    stored["seen"] = stored["seen"].dt.tz_localize("UTC")
    pandas.testing.assert_frame_equal(stored.astype(scans.dtypes), scans, check_exact=True)
