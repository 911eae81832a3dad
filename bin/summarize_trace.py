"""Prints where the time of a job went, from the logs of workers that ran with keymine.trace."""

import argparse
import re
import statistics
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path

FIELD = re.compile(r"(\w+)=(\d+)")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")

# The time of idle cores goes to the first of these that a worker was in, and the rest to "No task".
WAITS = {"Sets": "fetch_feed", "Rows": "LoadTask", "Serial work": "ValidateRows"}
SHARES = ("Computing", "Kernel, tunnel", "Host", "Disk", *WAITS, "No task")

# A worker works in a second in which its process uses this much CPU time.
MIN_WORK_MILLIS = 500


@dataclass(frozen=True)
class Sample:
    """One `activity` line, `end_seconds` after the start. Activities have their active time."""

    end_seconds: float
    fields: Counter[str]


def read_samples(log_file: Path, start: datetime) -> list[Sample]:
    samples = []
    for line in log_file.read_text().splitlines():
        time, separator, text = line.partition(" INFO activity ")
        if separator:
            fields = Counter({name: int(value) for name, value in FIELD.findall(text)})
            samples.append(
                Sample((datetime.fromisoformat(time) - start).total_seconds(), fields)
            )
    return samples


def divide_core_time(fields: Counter[str]) -> dict[str, float]:
    """Returns the milliseconds of all cores for each of SHARES."""
    busy_millis = (
        sum(fields[f"{state}_ms"] for state in CPU_STATES) - fields["steal_ms"]
    )
    busy_millis -= fields["idle_ms"] + fields["iowait_ms"]
    computing_millis = min(fields["user_ms"], fields["process_ms"])
    millis: dict[str, float] = {
        "Computing": computing_millis,
        "Kernel, tunnel": busy_millis - computing_millis,
        "Host": fields["steal_ms"],
        "Disk": fields["iowait_ms"],
    }
    remaining_share = 1.0
    for name, activity in WAITS.items():
        share = min(remaining_share, fields[activity] / fields["elapsed_ms"])
        millis[name] = share * fields["idle_ms"]
        remaining_share -= share
    millis["No task"] = remaining_share * fields["idle_ms"]
    return millis


def format_phase(
    name: str, start: float, end: float, workers: dict[str, list[Sample]]
) -> str:
    phase = {
        worker: [sample for sample in samples if start < sample.end_seconds <= end]
        for worker, samples in workers.items()
    }
    finishes = sorted(
        (
            max(
                (
                    s.end_seconds
                    for s in samples
                    if s.fields["process_ms"] >= MIN_WORK_MILLIS
                ),
                default=start,
            ),
            worker,
        )
        for worker, samples in phase.items()
    )
    half, most = (finishes[int(share * (len(finishes) - 1))][0] for share in (0.5, 0.9))
    counted = [
        s for samples in phase.values() for s in samples if s.end_seconds <= most
    ]
    times = [divide_core_time(sample.fields) for sample in counted]
    totals = [sum(millis[share] for millis in times) for share in SHARES]
    rates = [
        sample.fields["received_kb"] / sample.fields["elapsed_ms"] for sample in counted
    ]
    cells = [
        name,
        *(f"{seconds:.0f}" for seconds in (start, half, most, finishes[-1][0], end)),
        finishes[-1][1],
        *(f"{total / max(1, sum(totals)):.0%}" for total in totals),
        f"{statistics.fmean(rates or [0]):.0f}",
    ]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--start",
        required=True,
        type=datetime.fromisoformat,
        help="the job's start, with a zone",
    )
    parser.add_argument(
        "--phases", required=True, help="NAME=END,... in seconds after the start"
    )
    parser.add_argument("log_files", nargs="+", type=Path, help="one for each worker")
    arguments = parser.parse_args()
    workers = {
        path.stem: read_samples(path, arguments.start) for path in arguments.log_files
    }
    phases = [phase.rpartition("=") for phase in arguments.phases.split(",")]
    bounds = [0.0, *(float(end) for _, _, end in phases)]
    columns = [
        "Phase",
        "Start",
        "50%",
        "90%",
        "Last",
        "End",
        "Last worker",
        *SHARES,
        "MB/s",
    ]
    print(f"| {' | '.join(columns)} |\n{'|---' * len(columns)}|")
    for (name, _, _), (start, end) in zip(phases, pairwise(bounds), strict=True):
        print(format_phase(name, start, end, workers))


if __name__ == "__main__":
    main()
