from pathlib import Path
from typing import Any

import duckdb
import pandas
import polars
import pyarrow
import pytest

import keymine

STATES = ["ordered", 'in "transit", late', "delivered"]
COLUMNS = {"id": [1, 1, 1], "status": STATES}
FRAME = pandas.DataFrame(COLUMNS).astype({"status": pandas.CategoricalDtype(STATES, ordered=True)})
POLARS_FRAME = polars.DataFrame(COLUMNS, schema_overrides={"status": polars.Enum(STATES)})
UNKNOWN_ORDER = "'status' has ordered categories"


def create_frame(categories: list[Any]) -> pandas.DataFrame:
    """Returns one row for each of the ordered ``categories``, in their order."""
    status = pandas.Categorical(categories, categories, ordered=True)
    return pandas.DataFrame({"id": 1, "status": status})


def find_kept_row(client: keymine.Client, table: Any, keep_by: str, **options: Any) -> int:
    rows = client.violations(table, ["id"], keep_by=keep_by, **options).fetch_rows(9)
    return [row.keep for row in rows].index(True)


@pytest.mark.parametrize("frame", [FRAME, POLARS_FRAME, duckdb.from_df(FRAME)])
def test_orders_text_categories(client: keymine.Client, frame: Any) -> None:
    assert find_kept_row(client, frame, "status desc") == 2
    assert client.violations(frame, ["id"], where="status > 'ordered'").selected_row_count == 2


def test_orders_the_categories_of_an_uploaded_frame(client: keymine.Client) -> None:
    snapshot = client.upload(FRAME, "ordered-categories")
    try:
        assert find_kept_row(client, snapshot, "status desc") == 2
    finally:
        client.delete_snapshot(snapshot)


def test_orders_the_categories_of_a_struct(client: keymine.Client) -> None:
    frame = POLARS_FRAME.select("id", item=polars.struct("status"))
    relation = duckdb.from_df(FRAME).select("id, {'status': status} AS item")
    for table in [frame, relation]:
        assert find_kept_row(client, table, "item.status desc") == 2


def test_orders_ascending_numeric_categories(client: keymine.Client) -> None:
    assert find_kept_row(client, create_frame([9, 10]), "status desc") == 1


def drop_ordered_flag(frame: pandas.DataFrame) -> Any:
    """As arro3 does, which keeps the schema's metadata."""
    table = pyarrow.table(frame)
    return table.set_column(1, "status", table["status"].cast(pyarrow.string()).dictionary_encode())


@pytest.mark.parametrize(
    "table",
    [
        create_frame([10, 9]),
        pyarrow.table(create_frame(["10", "9"])).replace_schema_metadata(),
        pyarrow.table(create_frame(["10", "9"])).to_pandas(types_mapper=pandas.ArrowDtype),
        drop_ordered_flag(create_frame(["10", "9"])),
    ],
)
def test_needs_a_type_for_categories_of_unknown_order(client: keymine.Client, table: Any) -> None:
    with pytest.raises(keymine.KeymineError, match=UNKNOWN_ORDER):
        find_kept_row(client, table, "status desc")
    with pytest.raises(keymine.KeymineError, match=UNKNOWN_ORDER):
        client.violations(table, ["id"], where="status > 9")
    assert client.violations(table, ["id"], where="status = '9'").selected_row_count == 1
    assert find_kept_row(client, table, "status desc", column_types={"status": "enum:10,9"}) == 1


def test_refuses_to_order_the_categories_of_a_file(client: keymine.Client, tmp_path: Path) -> None:
    create_frame([10, 9]).to_parquet(tmp_path / "pandas.parquet")
    status = polars.Series(["10", "9"], dtype=polars.Enum(["10", "9"]))
    polars.DataFrame({"id": 1, "status": status}).write_parquet(tmp_path / "polars.parquet")
    for path in tmp_path.iterdir():
        with pytest.raises(keymine.KeymineError, match=UNKNOWN_ORDER):
            find_kept_row(client, path, "status desc")


def test_refuses_to_order_too_many_categories(client: keymine.Client) -> None:
    with pytest.raises(keymine.KeymineError, match=UNKNOWN_ORDER):
        find_kept_row(client, create_frame([str(-index) for index in range(5000)]), "status")


def test_orders_a_wide_duckdb_integer(client: keymine.Client) -> None:
    relation = duckdb.sql("SELECT 1 AS id, unnest([9, 10])::UHUGEINT AS version")
    assert find_kept_row(client, relation, "version desc") == 1


def test_shows_the_keyword_that_declares_a_type(client: keymine.Client) -> None:
    frame = pandas.DataFrame({"id": 1, "shipped": ["31.12.26", "08.01.27"]})
    message = """'31.12.26'.* with column_types={"shipped": "TYPE"}$"""
    with pytest.raises(keymine.KeymineError, match=message):
        find_kept_row(client, frame, "shipped desc")
    column_types = {"shipped": "date:dd.MM.yy"}
    assert find_kept_row(client, frame, "shipped desc", column_types=column_types) == 1
    other = pandas.DataFrame({"shipped": pandas.to_datetime(["2027-01-08"])})
    assert client.join(frame, other, ["shipped"], column_types=column_types).result_row_count == 1


def test_profiles_many_ordered_columns_with_long_names(client: keymine.Client) -> None:
    answers = pandas.Categorical(STATES, STATES, ordered=True)
    frame = pandas.DataFrame({f"{index}. {'ü' * 65}": answers for index in range(150)})
    assert len(client.profile(frame, keys_only=True).keys) == 150
