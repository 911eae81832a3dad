"""The baselines of ``row_count_change``."""

from dataclasses import dataclass

from keymine.transport import JsonObject


@dataclass(frozen=True)
class Load:
    """A row count and its snapshot, if any. Both are None if you may not read that snapshot."""

    snapshot: str | None
    row_count: int | None


@dataclass(frozen=True)
class Series:
    """``baseline`` is None if an upgrade found no clear one.

    ``candidates`` are later loads whose row count was within the limits, without a passed check.
    """

    name: str
    owner: str
    baseline: Load | None
    candidates: list[Load]


def decode_series(series: JsonObject) -> Series:
    """Converts a series of the API."""
    baseline = None if series["baseline"] is None else _decode_load(series["baseline"])
    candidates = [_decode_load(load) for load in series["candidates"]]
    return Series(series["name"], series["owner"], baseline, candidates)


def _decode_load(load: JsonObject) -> Load:
    return Load(load["snapshot"], load["row_count"])
