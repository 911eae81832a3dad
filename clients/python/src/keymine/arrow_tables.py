"""Writes Arrow data as Parquet."""

import io
import weakref
from collections.abc import Sized
from pathlib import Path
from typing import Any

import pyarrow
import pyarrow.parquet

from keymine.arrow_extensions import convert_reader
from keymine.columns import check_column_names, create_column_error

_ROW_GROUP_BYTES = 64 << 20

# A reader that an earlier call has consumed looks like one of an empty table.
_consumed_readers: weakref.WeakSet[Any] = weakref.WeakSet()
_sources: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()


def open_reader(stream: Any) -> Any:
    try:
        reader = pyarrow.RecordBatchReader.from_stream(stream)
    except pyarrow.ArrowInvalid as error:
        raise TypeError(f"Expected a table, not {type(stream)}: {error}") from error
    is_reader = isinstance(stream, pyarrow.RecordBatchReader)
    _sources[reader] = _sources.get(stream, stream) if is_reader else stream
    return reader


def write_stream(stream: Any, path: Path, *, allow_repr: bool) -> int:
    """Writes an object that has ``__arrow_c_stream__``, and returns its row count."""
    reader = open_reader(stream)
    source = _sources[reader]
    is_reader = isinstance(source, pyarrow.RecordBatchReader)
    if is_reader and source in _consumed_readers:
        raise ValueError(
            "An earlier call has consumed this RecordBatchReader; create it again,"
            " or pass the table of its read_all()"
        )
    check_column_names(reader.schema.names)
    for field in reader.schema:
        check_field(field)
    reader = convert_reader(reader, allow_repr)
    row_count = 0
    with pyarrow.parquet.ParquetWriter(path, reader.schema) as writer:
        batches = []
        byte_count = 0
        for batch in reader:
            if is_reader:
                _consumed_readers.add(source)
            for name, array in zip(batch.schema.names, batch.columns, strict=True):
                _check_times(name, array)
            batches.append(batch)
            row_count += batch.num_rows
            byte_count += batch.nbytes
            if byte_count >= _ROW_GROUP_BYTES:
                writer.write_table(pyarrow.Table.from_batches(batches))
                batches, byte_count = [], 0
        if batches:
            writer.write_table(pyarrow.Table.from_batches(batches))
    if row_count == 0 and not isinstance(source, Sized):
        raise ValueError(
            "The Arrow stream has no rows, as when it has been consumed, or a later query of its"
            " DuckDB connection has ended it; pass pyarrow.table() of a new stream"
        )
    return row_count


def _check_times(name: str, array: Any) -> None:
    """Raises for a value that the writer's unchecked change of unit would make equal to another."""
    data_type = array.type
    if isinstance(data_type, pyarrow.BaseExtensionType):
        _check_times(name, array.storage)
    elif pyarrow.types.is_struct(data_type):
        for field, child in zip(data_type, array.flatten(), strict=True):
            _check_times(f"{name}.{field.name}", child)
    elif pyarrow.types.is_dictionary(data_type) and pyarrow.types.is_temporal(data_type.value_type):
        _check_times(name, array.dictionary_decode())
    else:
        try:
            if pyarrow.types.is_date64(data_type):
                # The cast to days refuses a time of day, and not an overflow.
                if not array.cast(pyarrow.date32()).cast(data_type).equals(array):
                    raise create_column_error(name, data_type, "a date exceeds 2^31 days")
            elif pyarrow.types.is_timestamp(data_type) and data_type.unit == "s":
                array.cast(pyarrow.timestamp("ms", data_type.tz))
            elif data_type == pyarrow.time32("s"):
                array.validate(full=True)
        except pyarrow.ArrowInvalid as error:
            raise create_column_error(name, data_type, error) from error


def check_field(field: Any) -> None:
    try:
        pyarrow.parquet.ParquetWriter(io.BytesIO(), pyarrow.schema([field])).close()
    except pyarrow.ArrowException as error:
        raise create_column_error(field.name, field.type, error) from error
