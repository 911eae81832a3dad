"""Reads the types of a DuckDB relation that its Arrow stream does not show."""

from collections.abc import Iterable, Iterator
from typing import Any


def check_types(relation: Any) -> None:
    """Raises if the Arrow stream of ``relation`` would make distinct values equal."""
    for name, field_type in _list_fields(relation):
        if field_type.id == "time with time zone":
            raise ValueError(
                f"Column {name!r} is a TIMETZ, whose offsets Arrow drops; cast it to VARCHAR"
            )


def list_reordered_columns(relation: Any) -> list[str]:
    """Returns the enums whose text has another order."""
    return [
        name
        for name, field_type in _list_fields(relation)
        if field_type.id == "enum"
        and (values := dict(field_type.children)["values"]) != sorted(values)
    ]


def _list_fields(relation: Any) -> Iterator[tuple[str, Any]]:
    return _flatten_structs(zip(relation.columns, relation.types, strict=True))


def _flatten_structs(fields: Iterable[tuple[str, Any]]) -> Iterator[tuple[str, Any]]:
    for name, field_type in fields:
        if field_type.id == "struct":
            yield from _flatten_structs(field_type.children)
        else:
            yield name, field_type
