"""Reads the types of a DuckDB relation that its Arrow stream does not show."""

from collections.abc import Iterable, Iterator
from typing import Any

# The stream makes a UHUGEINT from 2^127 negative, and has the internal bytes of a BIGNUM (VARINT).
_WIDE_INTEGER_TYPE_IDS = {"uhugeint", "bignum", "varint"}

# Equal to U+00E9 under NOCASE, under NOACCENT, and under NFC and the ICU collations.
# Each is compared in double quotes, which make it valid for a JSON column too.
_COLLATION_PROBES = ("\u00c9", "e", "e\u0301")


def create_stream(relation: Any) -> Any:
    """Returns a new relation whose Arrow stream has all rows and values of ``relation``.

    The stream of ``relation`` itself would continue after the rows that were fetched from it.
    """
    _check_types(relation)
    _check_collations(relation)
    expressions = []
    for index, (name, column_type) in enumerate(zip(relation.columns, relation.types, strict=True)):
        cast = f"::{_format_stream_type(column_type)}" if _has_wide_integer(column_type) else ""
        expressions.append(f"#{index + 1}{cast} AS {_quote_name(name)}")
    # On a join, a position would also count the hidden copy of each join column.
    return relation.select("*").select(", ".join(expressions))


def check_empty_result(relation: Any) -> None:
    """Raises if ``relation`` may have no rows only because an Arrow reader in it was consumed."""
    if "ARROW_SCAN" in relation.explain():
        raise ValueError(
            "The relation has no rows, and reads Arrow data, which has none once its reader has"
            " been consumed; pass to_arrow_table() of a relation over new data"
        )


def _has_wide_integer(column_type: Any) -> bool:
    fields = _flatten_structs([("", column_type)])
    return any(field_type.id in _WIDE_INTEGER_TYPE_IDS for _, field_type in fields)


def _format_stream_type(field_type: Any) -> str:
    """Returns the SQL of ``field_type``, with text in place of each wide integer."""
    if field_type.id == "struct":
        fields = (
            f"{_quote_name(name)} {_format_stream_type(child)}"
            for name, child in _list_children(field_type)
        )
        return f"STRUCT({', '.join(fields)})"
    return "VARCHAR" if field_type.id in _WIDE_INTEGER_TYPE_IDS else str(field_type)


def _list_children(struct_type: Any) -> Iterator[tuple[str, Any]]:
    """Names the fields of an unnamed struct ``v1``, ``v2`` and so on."""
    for number, (name, child) in enumerate(struct_type.children, 1):
        yield name or f"v{number}", child


def _quote_name(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def _check_types(relation: Any) -> None:
    """Raises if the Arrow stream of ``relation`` would make distinct values equal."""
    for name, field_type in _list_fields(relation):
        if field_type.id == "time with time zone":
            raise ValueError(
                f"Column {name!r} is a TIMETZ, whose offsets Arrow drops; cast it to VARCHAR"
            )


def _check_collations(relation: Any) -> None:
    """Raises if DuckDB compares a text column other than by its bytes, which no type name shows."""
    fields = [
        field
        for index, (name, column_type) in enumerate(
            zip(relation.columns, relation.types, strict=True)
        )
        for field in _list_text_fields(name, f"#{index + 1}", column_type)
    ]
    if not fields:
        return
    # An aggregate of no rows is a NULL with the collation of its column, and reads no input.
    no_rows = relation.select("*").limit(0)
    columns = no_rows.select(
        ", ".join(f"{sql} AS c{index}" for index, (_, sql) in enumerate(fields))
    )
    tests = (
        " OR ".join(
            f"coalesce(first(c{index}), '\"\u00e9\"') = '\"{text}\"'" for text in _COLLATION_PROBES
        )
        for index in range(len(fields))
    )
    results = columns.aggregate(", ".join(tests)).fetchall()[0]
    for (name, _), has_collation in zip(fields, results, strict=True):
        if has_collation:
            raise ValueError(
                f"Column {name!r} has a collation, under which different text can be equal;"
                " select it with COLLATE C to compare its bytes, after lower() for NOCASE,"
                " and after a cast to VARCHAR for JSON"
            )


def _list_text_fields(name: str, sql: str, field_type: Any) -> Iterator[tuple[str, str]]:
    """Yields the name and the SQL of each text column or field in the expression ``sql``."""
    if field_type.id == "varchar":
        yield name, sql
    elif field_type.id == "struct":
        for number, (key, child) in enumerate(_list_children(field_type), 1):
            yield from _list_text_fields(
                f"{name}.{key}", f"struct_extract_at({sql}, {number})", child
            )


def list_categories(relation: Any) -> dict[str, list[str]]:
    """Returns the values of each enum column and struct field."""
    return {
        name: dict(field_type.children)["values"]
        for name, field_type in _list_fields(relation)
        if field_type.id == "enum"
    }


def _list_fields(relation: Any) -> Iterator[tuple[str, Any]]:
    return _flatten_structs(zip(relation.columns, relation.types, strict=True))


def _flatten_structs(fields: Iterable[tuple[str, Any]]) -> Iterator[tuple[str, Any]]:
    for name, field_type in fields:
        if field_type.id == "struct":
            children = _list_children(field_type)
            yield from _flatten_structs((f"{name}.{key}", child) for key, child in children)
        else:
            yield name, field_type
