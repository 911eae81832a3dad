"""Converts Arrow extension types whose storage, which Parquet keeps, has other values."""

from typing import Any

import pyarrow

from keymine.columns import create_column_error

# DuckDB sends these as opaque types if arrow_lossless_conversion is set, and BIGNUM always.
_DUCKDB_TYPE_NAMES = {"hugeint", "uhugeint", "bignum", "time_tz"}


def convert_reader(reader: Any, allow_repr: bool) -> Any:
    if not any(map(_needs_conversion, reader.schema.types)):
        return reader
    names = reader.schema.names

    def convert_columns(columns: list[Any]) -> Any:
        return pyarrow.record_batch(_convert_arrays(names, columns, allow_repr), names=names)

    empty_columns = [pyarrow.nulls(0, data_type) for data_type in reader.schema.types]
    return pyarrow.RecordBatchReader.from_batches(
        convert_columns(empty_columns).schema, (convert_columns(batch.columns) for batch in reader)
    )


def _get_extension_name(data_type: Any) -> str | None:
    return getattr(data_type, "extension_name", None)


def _needs_conversion(data_type: Any) -> bool:
    if pyarrow.types.is_struct(data_type):
        return any(_needs_conversion(field.type) for field in data_type)
    extension_name = _get_extension_name(data_type)
    return extension_name == "arrow.bool8" or (
        extension_name == "arrow.opaque"
        and data_type.vendor_name == "DuckDB"
        and data_type.type_name in _DUCKDB_TYPE_NAMES
    )


def _convert_arrays(names: list[str], arrays: list[Any], allow_repr: bool) -> list[Any]:
    return [
        _convert_array(name, array, allow_repr) for name, array in zip(names, arrays, strict=True)
    ]


def _convert_array(name: str, array: Any, allow_repr: bool) -> Any:
    if not _needs_conversion(array.type):
        return array
    if pyarrow.types.is_struct(array.type):
        names = [field.name for field in array.type]
        paths = [f"{name}.{field_name}" for field_name in names]
        for path, field in zip(paths, array.type, strict=True):
            if _get_extension_name(field.type) == "arrow.bool8":
                # DuckDB 1.5 declares bytes there, but writes bits.
                cause = "DuckDB's arrow_lossless_conversion corrupts booleans in structs"
                raise create_column_error(path, field.type, cause)
        children = _convert_arrays(paths, array.flatten(), allow_repr)
        return pyarrow.StructArray.from_arrays(children, names, mask=array.is_null())
    if array.type.extension_name == "arrow.bool8":
        return array.storage.cast(pyarrow.bool_())
    if array.type.type_name == "hugeint":
        # Both are little-endian two's complement, and this is DuckDB's default type for it.
        return array.storage.view(pyarrow.decimal128(38, 0))
    if allow_repr:
        # A profile tests only equality, which the bytes keep.
        return array.storage
    raise create_column_error(name, array.type, "it has DuckDB's internal bytes")
