"""Writes a Polars frame as Parquet, without pyarrow."""

from pathlib import Path
from typing import Any

import polars

from keymine.columns import check_column_names, create_column_error


def write_frame(frame: Any, path: Path, *, allow_repr: bool) -> None:
    schema = frame.collect_schema()
    check_column_names(schema.names())
    for name, column_type in schema.items():
        if column_type == polars.Object:
            raise create_column_error(name, column_type, "it holds Python objects")
    # A profile tests only equality, which the bytes keep.
    stored_types = {} if allow_repr else {name: convert_type(each) for name, each in schema.items()}
    changed_types = {name: each for name, each in stored_types.items() if each != schema[name]}
    try:
        frame.lazy().cast(changed_types).sink_parquet(path)
    except (polars.exceptions.InvalidOperationError, polars.exceptions.ComputeError) as error:
        if not changed_types:
            raise
        raise ValueError(
            f"The 128-bit integers of {list(changed_types)} may have at most 38 digits;"
            f" cast identifiers to polars.String ({error})"
        ) from error


def convert_type(column_type: Any) -> Any:
    """Replaces 128-bit integers, which Polars would store as little-endian bytes."""
    if isinstance(column_type, polars.Struct):
        return polars.Struct({each.name: convert_type(each.dtype) for each in column_type.fields})
    # Older releases of Polars lack these types.
    return polars.Decimal(38, 0) if str(column_type) in ("Int128", "UInt128") else column_type


def list_categories(types_by_name: Any) -> dict[str, list[str]]:
    """Returns the categories of each enum column and struct field."""
    categories: dict[str, list[str]] = {}
    for name, field_type in types_by_name.items():
        if isinstance(field_type, polars.Struct):
            fields = list_categories(field_type.to_schema())
            categories |= {f"{name}.{path}": each for path, each in fields.items()}
        elif isinstance(field_type, polars.Enum):
            categories[name] = field_type.categories.to_list()
    return categories
