from datetime import timedelta
from pathlib import Path
from typing import Any

import duckdb
import pandas
import polars
import pyarrow
import pyarrow.parquet
import pytest

import keymine
from keymine.tables import open_stream, open_table_file

DISTINCT_VALUES: dict[str, list[Any]] = {
    "text": ["", None],
    "large": [2**53, 2**53 + 1],
    "real": [float("nan"), None],
    "duration": [timedelta(microseconds=1), timedelta(microseconds=2)],
}
COLUMNS = DISTINCT_VALUES | {"same": ["a", "a"], "zero": [0.0, -0.0]}


@pytest.mark.parametrize(
    "table",
    [
        polars.DataFrame(COLUMNS).cast({"text": polars.Categorical, "large": polars.Int128}),
        polars.LazyFrame(COLUMNS),
        pyarrow.table(COLUMNS),
        pyarrow.table(polars.DataFrame(COLUMNS)),
        pyarrow.record_batch(COLUMNS),
        pyarrow.table(COLUMNS).to_reader(max_chunksize=1),
    ],
    ids=lambda table: type(table).__name__,
)
def test_compares_values_exactly(client: keymine.Client, table: Any) -> None:
    profile = client.profile(table)
    assert profile.row_count == 2
    assert set(profile.keys) == {(name,) for name in DISTINCT_VALUES}


def test_orders_the_128_bit_integers_of_a_polars_file(
    client: keymine.Client, tmp_path: Path
) -> None:
    path = tmp_path / "versions.parquet"
    versions = polars.Series([255, 256], dtype=polars.Int128)
    polars.DataFrame({"id": [1, 1], "version": versions}).write_parquet(path)
    rows = client.violations(path, ["id"], keep_by="version desc").fetch_rows(9)
    assert [row.keep for row in rows] == [False, True]


def test_compares_the_128_bit_integers_of_a_polars_file_as_numbers(
    client: keymine.Client, tmp_path: Path
) -> None:
    path = tmp_path / "versions.parquet"
    columns = {
        "id": [1, 1],
        "signed": polars.Series([-(2**127), 256], dtype=polars.Int128),
        "unsigned": polars.Series([2**128 - 1, 256], dtype=polars.UInt128),
    }
    polars.DataFrame(columns).write_parquet(path)
    listing = tmp_path / "listing.parquet"
    client.violations(path, ["id"], where="signed <= 256 and unsigned > 0").save_parquet(listing)
    row = pyarrow.parquet.read_table(listing).to_pylist()[0]
    assert (row["signed"], row["unsigned"]) == (str(-(2**127)), str(2**128 - 1))
    other = pyarrow.table({"version": [256]})
    assert client.join(path, other, ["unsigned"], ["version"]).result_row_count == 1


def test_merges_small_batches_into_row_groups(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("keymine.arrow_tables._ROW_GROUP_BYTES", 400 * 8)
    table = pyarrow.table({"id": range(1000)})
    with open_table_file(table.to_reader(max_chunksize=10)) as path:
        assert pyarrow.parquet.read_metadata(path).num_row_groups == 3
        assert pyarrow.parquet.read_table(path) == table


@pytest.mark.parametrize(
    ("table", "expected_message"),
    [
        (pandas.DataFrame({"id": [1], "z": [1j]}), "Column 'z' of type complex128"),
        (pandas.DataFrame({"tags": [[1], "a"]}), "Column 'tags' of type object"),
        (pandas.DataFrame({"extra": [{}]}), "Column 'extra' of type struct"),
        (polars.DataFrame({"id": [1], "item": [object()]}), "Column 'item' of type Object"),
        (pyarrow.table({"span": [pyarrow.MonthDayNano([1, 2, 3])]}), "Column 'span' of type"),
        (pyarrow.table([[1], [2]], names=["a", "a"]), "duplicate column names"),
        (pandas.DataFrame(), "no columns"),
        (polars.DataFrame(), "no columns"),
    ],
)
def test_names_the_cause_of_a_failed_conversion(table: Any, expected_message: str) -> None:
    with pytest.raises(ValueError, match=expected_message), open_table_file(table):
        pass


@pytest.mark.parametrize("value", [pandas.Series([1]), polars.Series([1]), [{"id": 1}]])
def test_refuses_what_is_no_table(value: Any) -> None:
    with pytest.raises(TypeError, match=type(value).__name__), open_table_file(value):
        pass


@pytest.mark.parametrize("names", [("index", "id"), ("lazy", "collect_schema")])
def test_does_not_take_a_column_for_a_frame_attribute(
    client: keymine.Client, monkeypatch: pytest.MonkeyPatch, names: tuple[str, str]
) -> None:
    # Makes isinstance() look up the members of a protocol as Python 3.11 does.
    monkeypatch.setattr("typing._lazy_load_getattr_static", lambda: getattr, raising=False)
    frame = pandas.DataFrame({names[0]: [1, 2], names[1]: [7, 7]})
    for table in [frame, duckdb.from_df(frame)]:
        assert client.profile(table).keys == [(names[0],)]


def _count_written_rows(table: Any) -> int:
    with open_table_file(open_stream(table)) as path:
        return int(pyarrow.parquet.read_metadata(path).num_rows)


def test_refuses_a_relation_over_a_consumed_reader() -> None:
    relation = duckdb.connect().from_arrow(pyarrow.table({"id": [1, 1]}).to_reader())
    assert _count_written_rows(relation) == 2
    for table in [relation, relation.filter("id > 0")]:
        with pytest.raises(ValueError, match="consumed"):
            _count_written_rows(table)


def test_refuses_a_reader_that_a_later_query_has_ended() -> None:
    connection = duckdb.connect()
    left, right = (connection.sql("FROM range(3)").to_arrow_reader() for _ in range(2))
    with pytest.raises(ValueError, match="later query"):
        _count_written_rows(left)
    assert _count_written_rows(right) == 3


def test_refuses_a_reader_that_other_code_has_consumed() -> None:
    reader = pyarrow.table({"id": [1, 1]}).to_reader()
    reader.read_all()
    with pytest.raises(ValueError, match="consumed"):
        _count_written_rows(reader)


def test_accepts_an_empty_table() -> None:
    empty = pyarrow.table({"id": [1]}).slice(0, 0)
    for table in [empty, empty.to_pandas(), polars.DataFrame(empty), duckdb.sql("FROM range(0)")]:
        assert _count_written_rows(table) == 0
