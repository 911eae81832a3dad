"""The results of jobs."""

import json
from dataclasses import dataclass
from functools import cached_property

from keymine.transport import JsonObject, Request, Transport


@dataclass(frozen=True)
class Dependency:
    """Rows that agree on the columns ``lhs`` agree on ``rhs``. An empty ``lhs`` is a constant."""

    lhs: tuple[str, ...]
    rhs: str


class Profile:
    """The result of a job. Each list is downloaded at its first use."""

    _RESOURCE = "result"

    def __init__(self, transport: Transport, status: JsonObject) -> None:
        self._transport = transport
        self.status = status
        """The job as the API describes it."""
        self.job_id: str = status["id"]
        self.row_count: int = status["stats"]["row_count"]
        self.complete: bool = status["state"] == "complete"
        """False if items with more columns than the checked levels may be missing."""
        self.checked_levels: list[int] = status["levels_checked"]
        """The LHS sizes of which the result has every item."""

    @cached_property
    def keys(self) -> list[tuple[str, ...]]:
        """The minimal keys, the smallest first."""
        return sorted((tuple(item["lhs"]) for item in self._fetch_items("key")), key=len)

    @cached_property
    def dependencies(self) -> list[Dependency]:
        """The minimal functional dependencies, the smallest LHS first."""
        if self.status["options"]["keys_only"]:
            raise ValueError(f"Job {self.job_id} has keys_only=True, and searched no dependencies")
        items = sorted(self._fetch_items("fd"), key=lambda item: len(item["lhs"]))
        return [Dependency(tuple(item["lhs"]), item["rhs"]) for item in items]

    @cached_property
    def violation_counts(self) -> dict[tuple[str, ...] | Dependency, int]:
        """The fewest rows to remove, for each key and dependency that does not hold exactly."""
        return {}

    def export(self, format: str = "summary", *, table: str | None = None) -> str:
        """Returns the result in a format of ``keymine job result``, such as ``sql``."""
        request = Request(
            "GET", ("jobs", self.job_id, self._RESOURCE), {"format": format, "table": table}
        )
        return self._transport.send_request(request, lambda body: body.read().decode())

    def __repr__(self) -> str:
        return f"<Profile of job {self.job_id}: {self.status['state']}, {self.row_count} rows>"

    def _fetch_items(self, kind: str) -> list[JsonObject]:
        request = Request("GET", ("jobs", self.job_id, "result"), {"format": "jsonl", "kind": kind})
        # Unlike iteration over its lines, read() raises for a truncated response.
        content = self._transport.send_request(request, lambda body: body.read())
        return [json.loads(line) for line in content.splitlines()]


class ApproximateProfile(Profile):
    """The result of a job with ``max_error``. Its items hold after removing a few rows."""

    _RESOURCE = "report"

    def __init__(self, transport: Transport, status: JsonObject) -> None:
        super().__init__(transport, status)
        self._report = transport.fetch_json(Request("GET", ("jobs", self.job_id, self._RESOURCE)))
        # Before release 0.5.0, the state of such a job was complete at its max_lhs.
        self.complete = self._report["checked_level"] == self._report["column_count"]

    @cached_property
    def violation_counts(self) -> dict[tuple[str, ...] | Dependency, int]:
        counts: dict[tuple[str, ...] | Dependency, int] = {}
        for item in self._report["items"]:
            lhs = tuple(item["lhs"])
            rule = lhs if item["kind"] == "key" else Dependency(lhs, item["rhs"])
            if item["violation_count"] > 0:
                counts[rule] = item["violation_count"]
        return counts

    def _fetch_items(self, kind: str) -> list[JsonObject]:
        return [item for item in self._report["items"] if item["kind"] == kind]
