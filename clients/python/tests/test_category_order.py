from typing import Any

import pandas
import polars
import pytest

import keymine

STATES = ["ordered", "shipped", "delivered"]
COLUMNS = {"id": [1, 1, 1], "weight": [1, 2, 3], "status": STATES}
FRAMES = [
    pandas.DataFrame(COLUMNS).astype({"status": pandas.CategoricalDtype(STATES, ordered=True)}),
    polars.DataFrame(COLUMNS, schema_overrides={"status": polars.Enum(STATES)}),
]


@pytest.mark.parametrize("frame", FRAMES)
def test_refuses_to_order_categories_by_their_text(client: keymine.Client, frame: Any) -> None:
    message = "'status' has ordered categories"
    with pytest.raises(ValueError, match=message):
        client.violations(frame, ["id"], keep_by="weight, status desc")
    for condition in ["status >= 'shipped'", "\"status\" not between 'a' and 'b'", "'a' < status"]:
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
