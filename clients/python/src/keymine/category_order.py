"""Declares the order of categories, since Parquet stores their values without it."""

from collections.abc import Sequence
from typing import Any

from keymine import duckdb_relations
from keymine.tables import ArrowStream, DuckDbRelation, is_pandas_frame, is_polars_frame

# The coordinators keep the declarations in memory, with the snapshot and with each of its jobs.
_MAX_TOTAL_BYTES = 1500
_UNKNOWN_ORDER = "enum"


def list_category_types(table: object) -> dict[str, str]:
    """Returns the ``column_types`` of the ordered categories of a result of ``open_stream``.

    A job refuses to order a column whose categories are too many to declare, or are not text.
    """
    types = {}
    remaining_bytes = _MAX_TOTAL_BYTES
    for name, categories in _list_categories(table).items():
        declaration = _format_enum(categories) if categories else _UNKNOWN_ORDER
        size_bytes = len(ascii(declaration)) + declaration.count('"')
        types[name] = declaration if size_bytes <= remaining_bytes else _UNKNOWN_ORDER
        remaining_bytes -= size_bytes if size_bytes <= remaining_bytes else 0
    return types


def _format_enum(categories: Sequence[str]) -> str:
    return "enum:" + ",".join(
        each if each.isalnum() else '"' + each.replace('"', '""') + '"' for each in categories
    )


def _list_categories(table: object) -> dict[str, list[str]]:
    """Returns the categories of each ordered column, or an empty list if they are unknown."""
    # Each module imports an optional dependency.
    if is_polars_frame(table):
        from keymine import polars_frames

        return polars_frames.list_categories(table.collect_schema())
    if is_pandas_frame(table):
        from keymine import pandas_frames

        return pandas_frames.list_categories(table)
    if isinstance(table, DuckDbRelation):
        return duckdb_relations.list_categories(table)
    if isinstance(table, ArrowStream):
        # The server reads a dictionary's flag `ordered`. arro3 drops it, but keeps this metadata.
        reader: Any = table
        return {
            column["field_name"]: []
            for column in (reader.schema.pandas_metadata or {}).get("columns", [])
            if (column["metadata"] or {}).get("ordered")
            and column["field_name"] in reader.schema.names
        }
    return {}
