import os
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pyarrow
import pyarrow.fs
import pyarrow.parquet
import pytest
from conftest import S3_ACCESS_KEY, S3_SECRET_KEY, Cluster

import keymine
from keymine import KeymineError
from keymine.transport import JsonObject, Request, Transport

SHARDS = [pyarrow.table({"order": [order, order], "line": [1, 2]}) for order in (1, 2)]


@pytest.fixture
def bucket(cluster: Cluster, tmp_path: Path) -> Iterator[str]:
    """The URL of a bucket that holds ``SHARDS``, on the S3 server that the workers use."""
    if not shutil.which("minio") and "KEYMINE_REQUIRE_PROGRAMS" not in os.environ:
        pytest.skip("minio is not on the PATH (minio-server of conda-forge)")
    address = f"127.0.0.1:{cluster.s3_port}"
    environment = {
        "PATH": os.environ["PATH"],
        "HOME": str(tmp_path),
        "MINIO_UPDATE": "off",
        "MINIO_CALLHOME_ENABLE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_ROOT_USER": S3_ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": S3_SECRET_KEY,
    }
    command = ["minio", "server", "--address", address, str(tmp_path / "objects")]
    with subprocess.Popen(command, env=environment) as server:
        try:
            wait_until_ready(f"http://{address}/minio/health/cluster")
            store = pyarrow.fs.S3FileSystem(
                access_key=S3_ACCESS_KEY,
                secret_key=S3_SECRET_KEY,
                region="us-east-1",
                endpoint_override=f"http://{address}",
                allow_bucket_creation=True,
            )
            store.create_dir("lake")
            for index, shard in enumerate(SHARDS):
                pyarrow.parquet.write_table(shard, f"lake/orders/{index}.parquet", filesystem=store)
            yield "s3://lake"
        finally:
            server.kill()


def wait_until_ready(url: str) -> None:
    deadline = time.monotonic() + 60
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while True:
        try:
            opener.open(url, timeout=5).close()
            return
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def test_creates_a_snapshot_from_the_workers_files(
    admin_client: keymine.Client, client: keymine.Client, cluster: Cluster
) -> None:
    cluster.write_shards("orders", SHARDS)
    with pytest.raises(KeymineError, match="3"):
        admin_client.create_snapshot("orders", "orders/*.parquet", expect_shards=3)
    with pytest.raises(KeymineError) as refusal:
        client.create_snapshot("orders", "orders/*.parquet")
    assert refusal.value.code == "permission_denied"

    paths = [Path("orders/0.parquet"), Path("orders/1.parquet")]
    snapshot = admin_client.create_snapshot(
        "orders", paths, expect_shards=2, request_id="first", readers=["ana"]
    )
    assert client.profile(snapshot).keys == [("order", "line")]
    assert snapshot == admin_client.create_snapshot(
        "orders", paths, expect_shards=2, request_id="first", readers=["ana"]
    )


def test_reads_s3_objects_in_place(
    admin_client: keymine.Client, cluster: Cluster, bucket: str
) -> None:
    snapshot = admin_client.create_snapshot("first-order", f"{bucket}/orders/0.parquet")
    assert admin_client.profile(snapshot).keys == [("line",)]

    profile = admin_client.profile(f"{bucket}/orders")
    assert (profile.keys, profile.row_count) == ([("order", "line")], 4)
    assert profile.status["snapshot"] not in cluster.run_admin_command("snapshot", "list")


def test_deletes_the_snapshot_of_an_interrupted_scan(
    admin_client: keymine.Client, cluster: Cluster, bucket: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    fetch_json = Transport.fetch_json
    names = []

    def interrupt_request(transport: Transport, request: Request) -> JsonObject:
        monkeypatch.undo()
        names.append(fetch_json(transport, request)["name"])
        raise KeyboardInterrupt

    monkeypatch.setattr(Transport, "fetch_json", interrupt_request)
    with pytest.raises(KeyboardInterrupt):
        admin_client.profile(f"{bucket}/orders")
    assert names[0] not in cluster.run_admin_command("snapshot", "list")
