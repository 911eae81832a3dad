"""Refuses to compare categories by order, since Parquet stores their values without their order."""

import re
from collections.abc import Iterator, Mapping
from typing import Any

from keymine import duckdb_relations
from keymine.tables import ArrowStream, DuckDbRelation, PandasFrame, PolarsFrame

_CONDITION = r"""(?<![\w.]){0}"?\s*(<(?!>)|>|between\b)"""
_PATTERNS_BY_OPTION = {"keep_by": r"(?<![\w.]){0}(?!\w)", "where": _CONDITION}


def check_category_order(table: object, options: Mapping[str, object]) -> None:
    """Raises if a job's ``options`` order a column of ``table`` that has its own order.

    ``table`` is a result of ``open_stream``.
    """
    _check_unordered(
        _list_reordered_columns(table),
        options,
        "has ordered categories, which {option} would compare by their text;"
        " use a column of their codes, or list the categories with IN",
    )
    if isinstance(table, DuckDbRelation):
        _check_unordered(
            duckdb_relations.list_wide_integers(table),
            options,
            "is stored as text, which {option} would compare by its bytes; cast it to HUGEINT",
        )


def _check_unordered(names: list[str], options: Mapping[str, object], reason: str) -> None:
    for name in names:
        # A quoted name doubles its quotes.
        name_pattern = re.escape(name).replace('"', '"+')
        for option, text in _list_texts("", options):
            pattern = _PATTERNS_BY_OPTION.get(option)
            if pattern and re.search(pattern.format(name_pattern), text, re.IGNORECASE):
                raise ValueError(f"Column {name!r} {reason.format(option=option)}")


def _list_reordered_columns(table: object) -> list[str]:
    # Each module imports an optional dependency.
    if isinstance(table, PolarsFrame):
        from keymine import polars_frames

        return polars_frames.list_reordered_columns(table)
    if isinstance(table, PandasFrame):
        from keymine import pandas_frames

        return pandas_frames.list_reordered_columns(table)
    if isinstance(table, DuckDbRelation):
        return duckdb_relations.list_reordered_columns(table)
    if isinstance(table, ArrowStream):
        from keymine import arrow_tables

        reader: Any = table
        return arrow_tables.list_ordered_fields(reader.schema)
    return []


def _list_texts(key: str, value: object) -> Iterator[tuple[str, str]]:
    """Yields each string in ``value`` with the nearest key above it."""
    if isinstance(value, str):
        yield key, value
    elif isinstance(value, Mapping):
        for child_key, child in value.items():
            yield from _list_texts(child_key, child)
    elif isinstance(value, list | tuple):
        for child in value:
            yield from _list_texts(key, child)
