"""The results of joins, and of searches for foreign keys."""

import dataclasses
from dataclasses import dataclass
from typing import Literal

from keymine.transport import JsonObject, Request, Transport


@dataclass(frozen=True)
class JoinValue:
    """A value of the join columns, as text, and its rows in each table."""

    values: tuple[str, ...]
    left_row_count: int
    right_row_count: int


@dataclass(frozen=True)
class JoinSide:
    """One table of a join. ``max_fan_out`` is the most rows that one of its rows matches."""

    columns: tuple[str, ...]
    row_count: int
    matched_row_count: int
    orphan_row_count: int
    null_row_count: int
    matched_value_count: int
    orphan_value_count: int
    max_fan_out: int
    heaviest_orphans: tuple[JoinValue, ...]


@dataclass(frozen=True)
class JoinReport:
    """The exact counts of a join. ``result_row_count`` is that of the inner join."""

    job_id: str
    left: JoinSide
    right: JoinSide
    result_row_count: int
    heaviest_values: tuple[JoinValue, ...]


@dataclass(frozen=True)
class Inclusion:
    """Columns whose values, but for the orphans, occur in the referenced columns."""

    verdict: Literal["reference", "redundant", "accidental", "not_unique"]
    table: str
    columns: tuple[str, ...]
    referenced_table: str
    referenced_columns: tuple[str, ...]
    checked_row_count: int
    orphan_row_count: int
    matched_value_count: int
    referenced_value_count: int
    referenced_duplicate_count: int


class ForeignKeys:
    """The ranked inclusions among some tables, and what the search had to leave out."""

    def __init__(self, transport: Transport, job_id: str) -> None:
        self._transport = transport
        self.job_id = job_id
        report = transport.fetch_json(Request("GET", ("jobs", job_id, "report")))
        self.inclusions = [Inclusion(**_select_fields(Inclusion, item)) for item in report["items"]]
        self.omitted_columns: list[tuple[str, str]] = [
            (table["name"], name) for table in report["tables"] for name in table["omitted_columns"]
        ]
        self.omitted_keys: list[tuple[str, tuple[str, ...]]] = [
            (key["table"], tuple(key["columns"])) for key in report["keys"] if not key["searched"]
        ]

    @property
    def references(self) -> list[Inclusion]:
        """The inclusions that a heuristic takes for foreign keys. Only their counts are exact."""
        return [item for item in self.inclusions if item.verdict == "reference"]

    def export(self, format: str = "summary") -> str:
        """Returns the result in a format of ``keymine foreign-keys``, such as ``sql``."""
        request = Request("GET", ("jobs", self.job_id, "report"), {"format": format})
        return self._transport.send_request(request, lambda body: body.read().decode())

    def __repr__(self) -> str:
        return f"<ForeignKeys of job {self.job_id}: {len(self.references)} references>"


def fetch_join_report(transport: Transport, job_id: str) -> JoinReport:
    report = transport.fetch_json(Request("GET", ("jobs", job_id, "report")))
    return JoinReport(
        job_id,
        _parse_side(report["left"]),
        _parse_side(report["right"]),
        report["result_row_count"],
        _parse_values(report["heaviest_values"]),
    )


def _parse_side(side: JsonObject) -> JoinSide:
    orphans = _parse_values(side["heaviest_orphans"])
    return JoinSide(**_select_fields(JoinSide, side | {"heaviest_orphans": orphans}))


def _parse_values(values: list[JsonObject]) -> tuple[JoinValue, ...]:
    return tuple(JoinValue(**_select_fields(JoinValue, value)) for value in values)


def _select_fields(record_type: type, record: JsonObject) -> JsonObject:
    """Returns the fields that ``record_type`` has, with lists as tuples."""
    values = {field.name: record[field.name] for field in dataclasses.fields(record_type)}
    return {
        name: tuple(value) if isinstance(value, list) else value for name, value in values.items()
    }
