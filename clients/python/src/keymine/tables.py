"""The kinds of table that a client accepts."""

import contextlib
import inspect
import os
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol, TypeAlias, TypeGuard, runtime_checkable

from keymine import duckdb_relations


@dataclass(frozen=True)
class Snapshot:
    """A snapshot on the cluster. With ``id``, another snapshot of the same name is refused."""

    name: str
    id: str | None = None


class PandasFrame(Protocol):
    @property
    def index(self) -> Any: ...

    @property
    def to_parquet(self) -> Any: ...


class PolarsFrame(Protocol):
    def lazy(self) -> Any: ...

    def collect_schema(self) -> Any: ...


@runtime_checkable
class ArrowStream(Protocol):
    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


@runtime_checkable
class DuckDbRelation(Protocol):
    @property
    def columns(self) -> list[str]: ...

    @property
    def types(self) -> list[Any]: ...

    def sql_query(self) -> str: ...


LocalTable: TypeAlias = PandasFrame | PolarsFrame | ArrowStream | str | os.PathLike[str]
"""A data frame, an Arrow table, or the path of a local file."""

Table: TypeAlias = Snapshot | LocalTable


def is_pandas_frame(table: object) -> TypeGuard[PandasFrame]:
    return _has_static_attributes(table, "index", "to_parquet")


def is_polars_frame(table: object) -> TypeGuard[PolarsFrame]:
    return _has_static_attributes(table, "lazy", "collect_schema")


def _has_static_attributes(table: object, *names: str) -> bool:
    """Ignores columns that ``__getattr__`` exposes, unlike ``isinstance`` in Python 3.11."""
    return all(inspect.getattr_static(table, name, None) is not None for name in names)


def open_stream(table: LocalTable) -> LocalTable:
    """Returns a reader of a plain Arrow stream, whose schema outlives its rows, or ``table``."""
    if not isinstance(table, ArrowStream) or isinstance(table, DuckDbRelation):
        return table
    if is_polars_frame(table) or is_pandas_frame(table):
        return table
    from keymine import arrow_tables

    reader: ArrowStream = arrow_tables.open_reader(table)
    return reader


@contextlib.contextmanager
def open_table_file(table: LocalTable, *, allow_repr: bool = False) -> Iterator[Path]:
    """Yields the file of ``table``. A data frame is written to a temporary Parquet file.

    With ``allow_repr``, a pandas column with both ``17`` and ``"17"`` is stored as the ``repr()``
    of its values. These equal no literal and no other table's values, so only a profile may use it.
    """
    if isinstance(table, str | os.PathLike):
        # A local failure must not be retried as a failure of the connection.
        Path(table).open("rb").close()
        yield Path(table)
        return
    with tempfile.TemporaryDirectory(prefix="keymine-") as directory:
        path = Path(directory, "dataframe.parquet")
        _write_parquet(table, path, allow_repr)
        yield path


def _write_parquet(table: object, path: Path, allow_repr: bool) -> None:
    # Each module imports an optional dependency.
    if is_polars_frame(table):
        from keymine import polars_frames

        polars_frames.write_frame(table, path, allow_repr=allow_repr)
    elif is_pandas_frame(table):
        from keymine import pandas_frames

        pandas_frames.write_frame(table, path, allow_repr=allow_repr)
    elif isinstance(table, ArrowStream):
        from keymine import arrow_tables

        if isinstance(table, DuckDbRelation):
            stream = duckdb_relations.create_stream(table)
            if arrow_tables.write_stream(stream, path, allow_repr=allow_repr) == 0:
                duckdb_relations.check_empty_result(table)
        else:
            arrow_tables.write_stream(table, path, allow_repr=allow_repr)
    else:
        raise TypeError(
            "Expected a pandas or Polars frame, an Arrow table, a path or a Snapshot,"
            f" not {type(table)}"
        )
