"""A cluster of separate processes, started with the command line of this checkout."""

import json
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

import keymine

KEYMINE = Path(__file__).parents[3] / "bin" / "keymine"


@dataclass(frozen=True)
class Cluster:
    directory: Path

    def run_command(self, *arguments: str | Path) -> str:
        return subprocess.check_output([KEYMINE, *arguments], text=True)

    def run_admin_command(self, *arguments: str | Path) -> str:
        return self.run_command(*arguments, "--config", self.directory / "client.properties")

    def get_leader(self) -> Any:
        status = self.run_command("cluster", "status", "--directory", self.directory, "--json")
        return next(node for node in json.loads(status)["nodes"] if node["leader"])


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path_factory.mktemp("cluster") / "state")
    directory = ("--directory", str(cluster.directory))
    try:
        data_root = ("--data-root", str(tmp_path_factory.mktemp("data")))
        size = ("--workers", "2", "--worker-heap", "512m", "--worker-threads", "2")
        cluster.run_command("cluster", "start", *directory, *data_root, *size, "--tls-on-loopback")
        yield cluster
    finally:
        cluster.run_command("cluster", "stop", *directory)


@pytest.fixture(scope="session")
def client(cluster: Cluster) -> keymine.Client:
    """The client of a user who has no path grant."""
    config = cluster.directory / "ana.properties"
    cluster.run_admin_command("user", "add", "ana", "--output", config)
    return keymine.connect(config)
