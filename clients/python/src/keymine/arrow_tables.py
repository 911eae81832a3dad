"""Writes Arrow data as Parquet."""

import io
from pathlib import Path
from typing import Any

import pyarrow
import pyarrow.parquet

from keymine.arrow_extensions import convert_reader
from keymine.columns import check_column_names, create_column_error

_ROW_GROUP_BYTES = 64 << 20


def open_reader(stream: Any) -> Any:
    try:
        return pyarrow.RecordBatchReader.from_stream(stream)
    except pyarrow.ArrowInvalid as error:
        raise TypeError(f"Expected a table, not {type(stream)}: {error}") from error


def write_stream(stream: Any, path: Path, *, allow_repr: bool) -> None:
    """Writes an object that has ``__arrow_c_stream__``, one row group at a time."""
    reader = open_reader(stream)
    check_column_names(reader.schema.names)
    for field in reader.schema:
        check_field(field)
    reader = convert_reader(reader, allow_repr)
    with pyarrow.parquet.ParquetWriter(path, reader.schema) as writer:
        batches = []
        byte_count = 0
        for batch in reader:
            batches.append(batch)
            byte_count += batch.nbytes
            if byte_count >= _ROW_GROUP_BYTES:
                writer.write_table(pyarrow.Table.from_batches(batches))
                batches, byte_count = [], 0
        if batches:
            writer.write_table(pyarrow.Table.from_batches(batches))


def check_field(field: Any) -> None:
    try:
        pyarrow.parquet.ParquetWriter(io.BytesIO(), pyarrow.schema([field])).close()
    except pyarrow.ArrowException as error:
        raise create_column_error(field.name, field.type, error) from error
