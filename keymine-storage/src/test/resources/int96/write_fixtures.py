"""Writes the Parquet file in this directory with pyarrow. The build does not run it."""

import datetime
import pathlib

import pyarrow
import pyarrow.parquet

times = pyarrow.array(
    [
        datetime.datetime.fromisoformat(f"2027-01-01T{hour:02}:00")
        for hour in (9, 12, 15)
    ]
)
pyarrow.parquet.write_table(
    pyarrow.table(
        {"local": times, "zoned": times.cast(pyarrow.timestamp("us", "UTC"))}
    ),
    pathlib.Path(__file__).with_name("local-and-zoned.parquet"),
    use_deprecated_int96_timestamps=True,
)
