"""Reads the types of a DuckDB relation that its Arrow stream does not show."""

from collections.abc import Iterable
from typing import Any


def list_reordered_fields(fields: Iterable[tuple[str, Any]]) -> list[str]:
    """Returns the enums in ``fields`` and their structs whose text has another order."""
    names = []
    for name, field_type in fields:
        if field_type.id == "struct":
            names += list_reordered_fields(field_type.children)
        elif field_type.id == "enum":
            values = dict(field_type.children)["values"]
            if values != sorted(values):
                names.append(name)
    return names
