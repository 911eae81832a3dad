import json
import os
import signal
import warnings
from datetime import timedelta
from pathlib import Path

import pandas
import pytest
from conftest import Cluster

import keymine
from keymine import Dependency, KeymineError
from keymine.transport import JsonObject, Request, Transport

ORDERS = pandas.DataFrame(
    {
        "order": [1, 1, 2, 2, 3],
        "line": [1, 2, 1, 2, 1],
        "città, name": ["Oslo", "Oslo", None, None, "Oslo"],
    }
)


def test_profiles_a_data_frame_and_deletes_its_upload(
    client: keymine.Client, cluster: Cluster
) -> None:
    profile = client.profile(ORDERS)
    assert profile.keys == [("order", "line")]
    assert profile.dependencies == [Dependency(("order",), "città, name")]
    assert (profile.complete, profile.row_count) == (True, 5)
    assert profile.status["snapshot"] not in cluster.run_admin_command("snapshot", "list")


def test_exports_a_key_that_chance_does_not_explain(client: keymine.Client) -> None:
    frame = pandas.DataFrame([divmod(index, 4) for index in range(400)], columns=["order", "line"])
    script = client.profile(frame).export("sql", table="orders")
    assert 'ALTER TABLE "orders" ADD PRIMARY KEY ("order", "line")' in script


def test_includes_only_the_named_levels_of_the_index(client: keymine.Client) -> None:
    assert client.profile(ORDERS.set_index("order")).keys == [("order", "line")]
    assert client.profile(ORDERS.iloc[[4, 0, 0]]).keys == []
    assert client.profile(pandas.DataFrame([[1, 5], [2, 5]])).keys == [("0",)]


def test_distinguishes_values_that_text_would_merge(client: keymine.Client) -> None:
    frame = pandas.DataFrame({"text": ["", None], "large": [2**53, 2**53 + 1], "same": [1, 1]})
    assert client.profile(frame).keys == [("text",), ("large",)]


def test_applies_job_options(client: keymine.Client) -> None:
    limited = client.profile(ORDERS, max_lhs=1)
    assert (limited.complete, limited.keys) == (False, [])
    keys_only = client.profile(ORDERS, keys_only=True, exclude_columns="line")
    assert keys_only.keys == []
    with pytest.raises(ValueError, match="keys_only"):
        _ = keys_only.dependencies
    with pytest.raises(KeymineError, match="partial") as refusal:
        client.profile(ORDERS, timeout=timedelta(milliseconds=1))
    assert refusal.value.code == "timeout"


def test_takes_timeouts_in_seconds(client: keymine.Client) -> None:
    assert client.profile(ORDERS, timeout=90.5).status["options"]["timeout_millis"] == 90_500
    with pytest.raises(ValueError, match="timeout must be positive"):
        client.check(ORDERS, {"min_rows": 1}, timeout=0)


def test_finds_what_holds_after_removing_rows(client: keymine.Client) -> None:
    frame = pandas.DataFrame({"id": [*range(99), 0], "parity": [0, 1] * 50})
    for max_error in (1, "1%"):
        profile = client.profile(frame, max_error=max_error)
        assert (profile.keys, profile.dependencies) == ([("id",)], [Dependency(("id",), "parity")])
        assert profile.violation_counts == {("id",): 1, Dependency(("id",), "parity"): 1}
        assert profile.row_count == 100
    assert "violation_count: 1," in profile.export("contract")
    with pytest.raises(TypeError, match="max_error must be a row count"):
        client.profile(frame, max_error=0.01)  # type: ignore[arg-type]


def test_checks_a_contract(client: keymine.Client, tmp_path: Path) -> None:
    report = client.check(
        ORDERS,
        {"min_rows": 5, "not_null": ["città, name"], "keys": [{"columns": ["order"]}]},
    )
    assert not report
    counts = {failure.kind: failure.violation_count for failure in report.failures}
    assert counts == {"not_null": 2, "key": 2}
    first, second = next(check.witness for check in report.checks if check.kind == "key")
    assert first.values["order"] == second.values["order"]
    assert first.number != second.number

    contract = tmp_path / "contract.yaml"
    contract.write_text("keys:\n  - columns: [order, line]\n")
    assert client.check(ORDERS, contract)


def test_lists_violations_and_audits_their_reader(
    client: keymine.Client, cluster: Cluster, tmp_path: Path
) -> None:
    violations = client.violations(ORDERS, ["line"], "città, name")
    assert (violations.group_count, violations.removal_row_count, violations.row_count) == (2, 2, 5)
    rows = {row.number: row for row in violations.fetch_rows(10)}
    assert [rows[number].keep for number in (1, 3, 5)] == [True, False, True]
    assert rows[3].values == {"order": "2", "line": "1", "città, name": None}
    violations.save_csv(tmp_path / "rows.csv")
    assert sorted(pandas.read_csv(tmp_path / "rows.csv")["_row"]) == [1, 2, 3, 4, 5]
    assert "violations" in cluster.run_admin_command("audit", "--user", "ana")


def test_passes_a_contract_with_only_a_warning(client: keymine.Client) -> None:
    rule = {"name": "one line", "columns": ["order"], "severity": "warn"}
    report = client.check(ORDERS, {"keys": [rule]})
    assert (report.passed, report.failures) == (True, [])
    assert [warning.name for warning in report.warnings] == ["one line"]


def test_applies_listing_options(client: keymine.Client, tmp_path: Path) -> None:
    violations = client.violations(
        ORDERS, "order", keep_by="line desc", minority_only=True, columns=["order", "line"]
    )
    violations.save_parquet(tmp_path / "rows.parquet")
    rows = pandas.read_parquet(tmp_path / "rows.parquet")
    assert sorted(zip(rows["order"], rows["line"], strict=True)) == [(1, 1), (2, 1)]
    assert "città, name" not in rows

    null_rows = client.violations(ORDERS, not_null="città, name", where="line = 2")
    assert [row.number for row in null_rows.fetch_rows(10)] == [4]
    assert client.violations(ORDERS, not_null="città, name", limit=1).row_count == 1


def test_warns_if_a_listing_selects_no_row(client: keymine.Client) -> None:
    with pytest.warns(UserWarning, match="condition selects no row") as records:
        violations = client.violations(ORDERS, "order", where="line = 9")
    assert (violations.selected_row_count, records[0].filename) == (0, __file__)
    with warnings.catch_warnings():
        warnings.simplefilter("error", UserWarning)
        violations = client.violations(ORDERS, "order", where="line = 1")
    assert (violations.selected_row_count, violations.row_count) == (3, 0)


def test_never_profiles_a_replaced_snapshot(client: keymine.Client, tmp_path: Path) -> None:
    file = tmp_path / "pairs.csv"
    file.write_text("a|b\n1|1\n2|1\n")
    first = client.upload(file, "pairs", delimiter="|")
    assert client.profile(first).keys == [("a",)]
    with pytest.raises(KeymineError, match="already exists"):
        client.upload(file, "pairs")
    client.delete_snapshot(first)
    client.upload(ORDERS, "pairs")
    with pytest.raises(KeymineError) as refusal:
        client.profile(first)
    assert refusal.value.code == "not_found"
    assert client.profile(keymine.Snapshot("pairs")).keys == [("order", "line")]


def test_follows_the_leader_when_it_is_paused(client: keymine.Client, cluster: Cluster) -> None:
    leader = cluster.get_leader()
    os.kill(leader["pid"], signal.SIGSTOP)
    try:
        assert client.profile(ORDERS).keys == [("order", "line")]
        listing = json.loads(cluster.run_admin_command("cluster", "coordinators", "--json"))
        states = {member["id"]: member["state"] for member in listing["coordinators"]}
        assert states[leader["id"]] == "down"
    finally:
        os.kill(leader["pid"], signal.SIGCONT)


def test_refuses_bad_configurations(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    config = tmp_path / "client.properties"
    config.write_text("coordinators=http://coordinator.invalid:7401\ntoken=secret\n")
    with pytest.raises(KeymineError, match="must be https"):
        keymine.connect(config)

    lines = (cluster.directory / "client.properties").read_text().splitlines()
    config.write_text("\n".join(line for line in lines if not line.startswith("ca_certificate")))
    with pytest.raises(KeymineError, match="not trusted"):
        keymine.connect(config)

    monkeypatch.setenv("KEYMINE_CONFIG", str(cluster.directory / "client.properties"))
    monkeypatch.setenv("KEYMINE_TOKEN", "wrong")
    with pytest.raises(KeymineError) as refusal:
        keymine.connect()
    assert refusal.value.code == "unauthenticated"


def test_refuses_a_column_whose_text_would_be_quoted_for_all_but_a_profile(
    client: keymine.Client,
) -> None:
    frame = pandas.DataFrame({"id": [1, 2, 3, 3], "depot": [17, "17", "HEL", "HEL"]})
    assert set(client.profile(frame).dependencies) == {
        Dependency(("id",), "depot"),
        Dependency(("depot",), "id"),
    }
    message = "Column 'depot' has the unequal values 17 and '17'"
    with pytest.raises(ValueError, match=message):
        client.check(frame, {"keys": [{"columns": ["id"], "where": "depot = 'HEL'"}]})
    with pytest.raises(ValueError, match=message):
        client.violations(frame, ["id"])
    with pytest.raises(ValueError, match=message):
        client.join(pandas.DataFrame({"depot": ["HEL"]}), frame, ["depot"])
    with pytest.raises(ValueError, match=message):
        client.upload(frame, "depots")


def test_states_the_checked_levels_of_a_partial_result(client: keymine.Client) -> None:
    profile = client.profile(ORDERS, max_lhs=1)
    assert (profile.complete, profile.checked_levels) == (False, [0, 1])


def test_refuses_a_directory_without_retries(client: keymine.Client, tmp_path: Path) -> None:
    (tmp_path / "table.csv").mkdir()
    with pytest.raises(IsADirectoryError):
        client.profile(tmp_path / "table.csv")


def test_refuses_a_file_that_changes_during_its_upload(
    client: keymine.Client, cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path = tmp_path / "ids.csv"
    path.write_text("id\n1\n2\n")
    os.utime(path, (0, 0))
    fetch_json = Transport.fetch_json

    def overwrite_file(transport: Transport, request: Request) -> JsonObject:
        if request.file == path:
            path.write_text("id\n2\n1\n")
        return fetch_json(transport, request)

    monkeypatch.setattr(Transport, "fetch_json", overwrite_file)
    with pytest.raises(KeymineError, match="changed during the upload"):
        client.upload(path, "overwritten")
    assert "overwritten" not in cluster.run_admin_command("snapshot", "list")


def test_calls_an_approximate_search_complete_only_with_all_levels(client: keymine.Client) -> None:
    frame = pandas.DataFrame([list(f"{index:05b}") for index in range(32)], columns=list("abcde"))
    limited = client.profile(frame, max_error=1)
    assert (limited.complete, limited.checked_levels, limited.keys) == (False, [0, 1, 2, 3], [])
    assert client.profile(frame, max_error=1, max_lhs=5).complete
    assert client.profile(frame, max_error=1, columns=["a", "b"]).complete


def test_compares_local_tables_with_a_series(client: keymine.Client) -> None:
    contract = {"row_count_change": {"series": "orders", "max_decrease": "1%"}}
    snapshot = client.upload(ORDERS, "first-load")
    series = client.set_series("orders", snapshot)
    client.delete_snapshot(snapshot)
    assert series.baseline == keymine.Load("first-load", len(ORDERS))
    assert client.list_series() == [series]
    assert not client.check(ORDERS.head(1), contract).passed
    client.set_series("orders", 1)
    assert client.check(ORDERS.head(1), contract).passed
    client.delete_series("orders")
    with pytest.raises(KeymineError, match="no series 'orders'"):
        client.check(ORDERS, contract)


def test_refuses_a_row_count_change_of_a_local_table(client: keymine.Client) -> None:
    with pytest.raises(KeymineError, match="previous_rows"):
        client.check(ORDERS, {"row_count_change": {"max_decrease": "1%"}})
    rule = {"max_decrease": "1%", "previous_rows": 2 * len(ORDERS)}
    assert not client.check(ORDERS, {"row_count_change": rule}).passed
