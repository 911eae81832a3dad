"""The results of checks, and of listings of violations."""

import os
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from keymine.transport import JsonObject, Request, Transport


@dataclass(frozen=True)
class Row:
    """A row of the table. ``number`` counts from 1 in its shard; a value of None is NULL."""

    shard: str
    number: int
    values: dict[str, str | None]


@dataclass(frozen=True)
class Explanation:
    """The check of one key or dependency. ``witness`` has two rows that break it, or none."""

    holds: bool
    violation_count: int
    violating_group_count: int
    witness: tuple[Row, ...]


@dataclass(frozen=True)
class RuleCheck:
    """One rule. ``violation_count`` is the missing rows, the NULLs, or the rows to remove."""

    kind: Literal["min_rows", "row_count_change", "not_null", "key", "fd", "foreign_key"]
    lhs: tuple[str, ...]
    rhs: str | None
    passed: bool
    violation_count: int
    witness: tuple[Row, ...]
    name: str | None
    verdict: Literal["passed", "skipped", "warned", "failed"]
    referenced_table: str | None = None
    referenced_columns: tuple[str, ...] = ()


@dataclass(frozen=True)
class CheckReport:
    """The outcome of a contract. It is true unless a rule of severity ``fail`` is broken."""

    job_id: str
    passed: bool
    row_count: int
    checks: tuple[RuleCheck, ...]

    @property
    def failures(self) -> list[RuleCheck]:
        return [check for check in self.checks if check.verdict == "failed"]

    @property
    def warnings(self) -> list[RuleCheck]:
        """The broken rules of severity ``warn``, and the rules that were skipped."""
        return [check for check in self.checks if check.verdict in ("warned", "skipped")]

    def __bool__(self) -> bool:
        return self.passed


@dataclass(frozen=True)
class ViolatingRow(Row):
    """A row of a violating group. Removing those without ``keep`` makes the rule hold."""

    group: int
    keep: bool


class Violations:
    """The rows that violate a rule. They stay on the cluster until they are read."""

    def __init__(self, transport: Transport, job_id: str) -> None:
        self._transport = transport
        self.job_id = job_id
        listing = self._fetch_listing(0)
        self.group_count: int = listing["violating_group_count"]
        self.removal_row_count: int = listing["removal_row_count"]
        self.row_count: int = listing["listed_row_count"]
        # None for a listing of a release before 0.4.0.
        self.selected_row_count: int | None = listing.get("selected_row_count")

    def fetch_rows(self, limit: int) -> list[ViolatingRow]:
        """Returns the first ``limit`` rows, at most 1,000."""
        listing = self._fetch_listing(limit)
        return [
            ViolatingRow(
                row["shard"],
                row["row"],
                dict(zip(listing["columns"], row["values"], strict=True)),
                row["group"],
                row["keep"],
            )
            for row in listing["rows"]
        ]

    def save_csv(self, path: str | os.PathLike[str]) -> None:
        """Streams all rows to ``path``."""
        self._download_listing("csv", path)

    def save_parquet(self, path: str | os.PathLike[str]) -> None:
        """Streams all rows to ``path``, in the table's own types."""
        self._download_listing("parquet", path)

    def _download_listing(self, format: str, path: str | os.PathLike[str]) -> None:
        request = Request("GET", ("jobs", self.job_id, "violations"), {"format": format})
        self._transport.download_file(request, Path(path))

    def _fetch_listing(self, limit: int) -> JsonObject:
        query = {"format": "json", "limit": limit}
        return self._transport.fetch_json(
            Request("GET", ("jobs", self.job_id, "violations"), query)
        )


def fetch_check_report(transport: Transport, job_id: str) -> CheckReport:
    report = transport.fetch_json(Request("GET", ("jobs", job_id, "report")))
    checks = tuple(_parse_check(check) for check in report["checks"])
    return CheckReport(job_id, report["passed"], report["row_count"], checks)


def parse_explanation(response: JsonObject) -> Explanation:
    return Explanation(
        response["holds"],
        response["removal_row_count"],
        response["violating_group_count"],
        _parse_witness(response),
    )


def _parse_witness(check: JsonObject) -> tuple[Row, ...]:
    return tuple(Row(row["shard"], row["row"], row["values"]) for row in check["witness"])


def _parse_check(check: JsonObject) -> RuleCheck:
    reference = check.get("references") or {}
    return RuleCheck(
        check["kind"],
        tuple(check["lhs"]),
        check["rhs"],
        check["passed"],
        check["violation_count"],
        _parse_witness(check),
        check["name"],
        check["verdict"],
        reference.get("table"),
        tuple(reference.get("columns", ())),
    )
