"""Writes the Parquet file in this directory with pyarrow. The build does not run it."""

import datetime
import pathlib

import pyarrow
import pyarrow.parquet

times = pyarrow.array([datetime.datetime(2027, 1, 1, hour) for hour in (9, 12, 15)])
pyarrow.parquet.write_table(
    pyarrow.table(
        {"local": times, "zoned": times.cast(pyarrow.timestamp("us", "UTC"))}
    ),
    pathlib.Path(__file__).with_name("local-and-zoned.parquet"),
    use_deprecated_int96_timestamps=True,
)
