"""HTTP requests that follow the leader of the coordinators."""

import contextlib
import http.client
import json
import shutil
import socket
import ssl
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, BinaryIO, TypeVar
from urllib.parse import quote, urlencode, urlsplit

from keymine.config import ClientConfig, normalize_url
from keymine.errors import KeymineError

T = TypeVar("T")
JsonObject = dict[str, Any]

_PROBE_INTERVAL_SECONDS = 1.0
_PROBE_TIMEOUT_SECONDS = 3.0
_FIRST_GET_TIMEOUT_SECONDS = 90.0
"""Exceeds the longest poll. A download can take longer to start, so each expiry extends it."""
_GET_TIMEOUT_FACTOR = 4
_LOST_ATTEMPT_SECONDS = 30.0
"""How long the leader may not know of a change of which no further byte is sent."""
_RETRY_DELAY_SECONDS = 0.1
_BLOCK_BYTES = 1 << 18
_MAX_TIMEOUT_RESTART_COUNT = 3
"""Bounds the repetitions of a long request that always fails."""


@dataclass(frozen=True)
class Request:
    """An idempotent request under ``/api/v1``. Null values of ``query`` are omitted."""

    method: str
    segments: tuple[str, ...]
    query: Mapping[str, object] = field(default_factory=dict)
    body: JsonObject | None = None
    file: Path | None = None
    """Is sent after ``body``."""

    def encode_body(self) -> bytes:
        return b"" if self.body is None else json.dumps(self.body).encode()

    def format_target(self) -> str:
        path = "/".join(quote(segment, safe="") for segment in self.segments)
        query = {name: value for name, value in self.query.items() if value is not None}
        return f"/api/v1/{path}?{urlencode(query, doseq=True)}"


class _RetryableError(Exception):
    def __init__(self, message: str, leader_url: str | None) -> None:
        super().__init__(message)
        self.leader_url = leader_url


class Transport:
    """Retries a request across a change of leader, for ``retry_timeout`` seconds."""

    def __init__(self, config: ClientConfig, retry_timeout: float) -> None:
        self._config = config
        self._retry_timeout = retry_timeout
        self._tls_context = ssl.create_default_context(cafile=config.ca_certificate)
        self._leader_url = config.coordinators[0]

    def fetch_json(self, request: Request) -> JsonObject:
        """Returns the response, or an empty object if it has no body."""
        return self.send_request(request, lambda body: dict(json.loads(body.read() or b"{}")))

    def download_file(self, request: Request, path: Path) -> None:
        """Writes the response to ``path``, which exists afterwards only if it is whole."""
        partial_path = path.with_name(path.name + ".part")

        def copy_body(body: http.client.HTTPResponse) -> None:
            with partial_path.open("wb") as output:
                shutil.copyfileobj(body, output)

        # A local failure must not be retried as a failure of the connection.
        partial_path.touch()
        try:
            self.send_request(request, copy_body)
            partial_path.replace(path)
        finally:
            partial_path.unlink(missing_ok=True)

    def send_request(
        self, request: Request, read_body: Callable[[http.client.HTTPResponse], T]
    ) -> T:
        """Returns the value of ``read_body``, which is called again if the response breaks off."""
        urls = self._config.coordinators
        deadline = None
        attempt_count = 0
        restart_count = 0
        # A repeated scan reads its files again, so only the probes limit other methods.
        timeout = _FIRST_GET_TIMEOUT_SECONDS if request.method == "GET" else None
        headers = {"Authorization": f"Bearer {self._config.token}"}
        if request.method != "GET":
            headers["Idempotency-Key"] = uuid.uuid4().hex
        while True:
            url = self._leader_url
            confirmed = threading.Event()
            try:
                return self._attempt_request(url, request, headers, read_body, confirmed, timeout)
            except ssl.SSLCertVerificationError as error:
                message = f"The certificate of {url} is not trusted; check ca_certificate"
                raise KeymineError("unauthenticated", message) from error
            except (_RetryableError, OSError, http.client.HTTPException) as error:
                attempt_count += 1
                if timeout and isinstance(error, TimeoutError) and confirmed.is_set():
                    timeout *= _GET_TIMEOUT_FACTOR
                # The time for which the leader has worked, as on a scan, is not retry time.
                if confirmed.is_set() and restart_count < _MAX_TIMEOUT_RESTART_COUNT:
                    restart_count += 1
                    deadline = None
                deadline = deadline or time.monotonic() + self._retry_timeout
                if attempt_count > len(urls) and time.monotonic() >= deadline:
                    raise KeymineError("unavailable", f"{url}: {error}") from error
                if isinstance(error, _RetryableError) and error.leader_url:
                    self._leader_url = normalize_url(error.leader_url)
                else:
                    self._leader_url = urls[(urls.index(url) + 1) % len(urls) if url in urls else 0]
                if attempt_count > len(urls):
                    time.sleep(_RETRY_DELAY_SECONDS)

    def _attempt_request(
        self,
        url: str,
        request: Request,
        request_headers: dict[str, str],
        read_body: Callable[[http.client.HTTPResponse], T],
        confirmed: threading.Event,
        timeout: float | None,
    ) -> T:
        attempt_headers = {} if timeout else {"Keymine-Attempt-Id": uuid.uuid4().hex}
        headers = request_headers | attempt_headers
        progress = threading.Event()
        with contextlib.ExitStack() as resources:
            content = request.encode_body()
            body: bytes | Iterator[bytes] | None = content or None
            if request.file is not None:
                file = resources.enter_context(request.file.open("rb"))
                body = _read_blocks(content, file, progress)
                headers["Content-Type"] = "application/octet-stream"
                headers["Content-Length"] = str(len(content) + request.file.stat().st_size)
            elif content:
                headers["Content-Type"] = "application/json"
            connection = resources.enter_context(self._open_connection(url))
            connection.sock.settimeout(timeout)
            resources.enter_context(
                self._monitor_leader(url, connection.sock, attempt_headers, progress, confirmed)
            )
            connection.request(request.method, request.format_target(), body, headers)
            response = connection.getresponse()
            # http.client takes the end of the stream for the end of the header, and of the body.
            if response.length is None and not response.chunked:
                raise http.client.HTTPException("the response is truncated or has no length")
            if response.status >= 300:
                raise _read_error(response)
            value = read_body(response)
            # Unlike read(), read(size) does not raise for a body that is shorter than its length.
            if response.length:
                raise http.client.IncompleteRead(b"", response.length)
            return value

    @contextlib.contextmanager
    def _monitor_leader(
        self,
        url: str,
        request_socket: socket.socket,
        attempt_headers: dict[str, str],
        progress: threading.Event,
        confirmed: threading.Event,
    ) -> Iterator[None]:
        """Shuts ``request_socket`` down once ``url`` stops confirming that it is the leader.

        It does so too if the leader does not know of an attempt without ``progress``, whose
        connection must then be silent. Sets ``confirmed`` at the leader's first confirmation.
        """
        finished = threading.Event()

        def probe_leader() -> None:
            active_time = time.monotonic()
            while not finished.wait(_PROBE_INTERVAL_SECONDS):
                is_leader, may_be_active = self._fetch_health(url, attempt_headers)
                if may_be_active or progress.is_set():
                    progress.clear()
                    active_time = time.monotonic()
                if not is_leader or time.monotonic() - active_time > _LOST_ATTEMPT_SECONDS:
                    with contextlib.suppress(OSError):
                        request_socket.shutdown(socket.SHUT_RDWR)
                    return
                confirmed.set()

        threading.Thread(target=probe_leader, daemon=True).start()
        try:
            yield
        finally:
            finished.set()

    def _fetch_health(self, url: str, attempt_headers: dict[str, str]) -> tuple[bool, bool]:
        """Returns whether ``url`` is the leader, and whether it may be working on the attempt."""
        try:
            with self._open_connection(url) as connection:
                connection.request("GET", "/health", headers=attempt_headers)
                response = connection.getresponse()
                may_be_active = response.getheader("Keymine-Attempt-Active") != "false"
                return bool(json.load(response)["leader"]), may_be_active
        except (OSError, ValueError, http.client.HTTPException):
            return False, False

    @contextlib.contextmanager
    def _open_connection(self, url: str) -> Iterator[http.client.HTTPConnection]:
        address = urlsplit(url)
        connection = (
            http.client.HTTPSConnection(address.netloc, context=self._tls_context)
            if address.scheme == "https"
            else http.client.HTTPConnection(address.netloc)
        )
        connection.timeout = _PROBE_TIMEOUT_SECONDS
        with contextlib.closing(connection):
            connection.connect()
            yield connection


def _read_blocks(prefix: bytes, file: BinaryIO, progress: threading.Event) -> Iterator[bytes]:
    yield prefix
    while block := file.read(_BLOCK_BYTES):
        progress.set()
        yield block


def _read_error(response: http.client.HTTPResponse) -> Exception:
    if response.headers.get_content_type() != "application/json":
        return _RetryableError(f"HTTP status {response.status}", None)
    error = json.load(response)["error"]
    if error["code"] in ("not_leader", "unavailable", "cancelled"):
        return _RetryableError(error["message"], error.get("leader_url"))
    return KeymineError(error["code"], error["message"])
