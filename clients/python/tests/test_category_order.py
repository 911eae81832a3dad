from pathlib import Path
from typing import Any

import duckdb
import pandas
import polars
import pyarrow
import pytest

import keymine

STATES = ["ordered", "shipped", "delivered"]
COLUMNS = {"id": [1, 1, 1], "weight": [1, 2, 3], "status": STATES}
FRAME = pandas.DataFrame(COLUMNS).astype({"status": pandas.CategoricalDtype(STATES, ordered=True)})
FRAMES = [
    FRAME,
    pyarrow.table(FRAME),
    pyarrow.table(FRAME).to_pandas(types_mapper=pandas.ArrowDtype),
    polars.DataFrame(COLUMNS, schema_overrides={"status": polars.Enum(STATES)}),
]


@pytest.mark.parametrize("frame", FRAMES)
def test_refuses_to_order_categories_by_their_text(client: keymine.Client, frame: Any) -> None:
    message = "'status' has ordered categories"
    with pytest.raises(ValueError, match=message):
        client.violations(frame, ["id"], keep_by="weight, status desc")
    for condition in ["status >= 'shipped'", "\"status\" between 'a' and 'b'"]:
        with pytest.raises(ValueError, match=message):
            client.violations(frame, ["id"], where=condition)
        with pytest.raises(ValueError, match=message):
            client.check(frame, {"keys": [{"columns": ["id"], "where": condition}]})


@pytest.mark.parametrize("frame", FRAMES)
def test_compares_ordered_categories_for_equality(client: keymine.Client, frame: Any) -> None:
    rule = {"columns": ["id"], "where": "status <> 'ordered' and weight > 2"}
    assert client.check(frame, {"keys": [rule]}).passed


def test_orders_categories_that_are_in_the_order_of_their_text(client: keymine.Client) -> None:
    frame = pandas.DataFrame(COLUMNS).astype({"status": pandas.CategoricalDtype(ordered=True)})
    assert client.check(frame, {"keys": [{"columns": ["id"], "where": "status > 'p'"}]}).passed


def test_refuses_to_order_the_categories_of_a_struct(client: keymine.Client) -> None:
    frame = FRAMES[-1].select("id", order=polars.struct("status"))
    for table in [frame, frame.to_arrow()]:
        with pytest.raises(ValueError, match="'order.status' has ordered categories"):
            client.violations(table, ["id"], keep_by="order.status")


WIDE_FIELD_SQL = "SELECT 1 AS id, unnest([9, 10]) AS status, {'status': 5::UHUGEINT} AS item"
CATEGORY_FIELD_FRAME = (
    FRAMES[-1].head(2).select("id", status=polars.Series([9, 10]), item=polars.struct("status"))
)


@pytest.mark.parametrize(
    "table", [duckdb.sql(WIDE_FIELD_SQL), CATEGORY_FIELD_FRAME, CATEGORY_FIELD_FRAME.to_arrow()]
)
def test_orders_a_column_that_is_named_like_a_refused_field(
    client: keymine.Client, table: Any
) -> None:
    rows = client.violations(table, ["id"], keep_by="status desc").fetch_rows(9)
    assert [row.values["status"] for row in rows if row.keep] == ["10"]
    with pytest.raises(ValueError, match="Column 'item.status'"):
        client.violations(table, ["id"], keep_by="item.status")
    with pytest.raises(ValueError, match="Column 'item.status'"):
        client.violations(table, ["id"], where="\"item.status\" > 'a'")


def test_orders_a_field_that_is_named_like_a_refused_column(client: keymine.Client) -> None:
    relation = duckdb.sql("SELECT 1 AS id, 5::UHUGEINT AS v, {'v': unnest([9, 10])} AS item")
    rows = client.violations(relation, ["id"], keep_by="item.v desc").fetch_rows(9)
    assert [row.values["item.v"] for row in rows if row.keep] == ["10"]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Known issue W61")
def test_refuses_to_order_the_categories_of_an_uploaded_frame(client: keymine.Client) -> None:
    snapshot = client.upload(FRAME, "ordered-categories")
    try:
        with pytest.raises((ValueError, keymine.KeymineError), match="has ordered categories"):
            client.violations(snapshot, ["id"], keep_by="status desc")
    finally:
        client.delete_snapshot(snapshot)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Known issue W70")
def test_refuses_to_order_categories_that_only_pandas_metadata_orders(
    client: keymine.Client,
) -> None:
    # arro3 drops the flag `ordered` of a dictionary, and keeps the schema's metadata.
    table = pyarrow.table(FRAME)
    unordered_type = pyarrow.dictionary(pyarrow.int8(), pyarrow.string())
    table = table.set_column(2, "status", pyarrow.array(STATES, unordered_type))
    assert table.schema.pandas_metadata["columns"][2]["metadata"]["ordered"]
    with pytest.raises(ValueError, match="has ordered categories"):
        client.violations(table, ["id"], keep_by="status desc")


class StreamWithoutSchema:
    """Can be read only once."""

    def __init__(self) -> None:
        self._reader = pyarrow.table(FRAME).to_reader()

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object:
        return self._reader.__arrow_c_stream__(requested_schema)


def test_refuses_to_order_the_categories_of_any_stream(client: keymine.Client) -> None:
    with pytest.raises(ValueError, match="'status' has ordered categories"):
        client.violations(StreamWithoutSchema(), ["id"], keep_by="status desc")
    assert len(client.violations(StreamWithoutSchema(), ["id"]).fetch_rows(9)) == 3


def test_refuses_to_order_a_duckdb_enum(client: keymine.Client) -> None:
    relation = duckdb.from_df(FRAME).select("id, status, {'state': status} AS shipment")
    for keep_by in ["status", "shipment.state"]:
        with pytest.raises(ValueError, match="has ordered categories"):
            client.violations(relation, ["id"], keep_by=keep_by)
    assert len(client.violations(relation, ["id"]).fetch_rows(9)) == 3


def test_refuses_to_order_a_wide_duckdb_integer(client: keymine.Client) -> None:
    relation = duckdb.sql("SELECT 1 AS id, unnest([9, 10])::UHUGEINT AS version")
    with pytest.raises(ValueError, match="cast it to HUGEINT"):
        client.violations(relation, ["id"], keep_by="version desc")
    relation = relation.select("id, version::HUGEINT AS version")
    rows = client.violations(relation, ["id"], keep_by="version desc").fetch_rows(9)
    assert [row.values["version"] for row in rows if row.keep] == ["10"]


def test_refuses_to_order_categories_whose_name_has_a_quote(client: keymine.Client) -> None:
    frame = FRAME.rename(columns={"status": 'a "b" c'})
    with pytest.raises(ValueError, match="has ordered categories"):
        client.violations(frame, ["id"], keep_by='"a ""b"" c" desc')


def test_searches_only_the_conditions_of_a_yaml_contract(
    client: keymine.Client, tmp_path: Path
) -> None:
    contract = tmp_path / "contract.yml"
    rule = "# id -> status\nkeys:\n- columns: [id]\n  where: "
    contract.write_text(rule + ">\n    status = 'shipped'")
    assert client.check(FRAME, contract).passed
    contract.write_text(rule + r'''"\"status\" >= 'shipped'"''')
    with pytest.raises(ValueError, match="'status' has ordered categories"):
        client.check(FRAME, contract)
