"""The transport against scripted coordinators on loopback."""

import json
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from keymine import KeymineError
from keymine.config import ClientConfig
from keymine.transport import Request, Transport

LIST_JOBS = Request("GET", ("jobs",))
BODY = b'{"id":"1"}'
HEADER = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n"
CHUNKED_RESPONSE = HEADER + b"Transfer-Encoding: chunked\r\n\r\na\r\n" + BODY + b"\r\n0\r\n\r\n"

Responder = Callable[[str], bytes]
ServerFactory = Callable[[Responder], str]


def format_response(status: int, body: object) -> bytes:
    content = json.dumps(body, separators=(",", ":"))
    return (
        f"HTTP/1.1 {status} Status\r\nContent-Type: application/json\r\n"
        f"Content-Length: {len(content)}\r\n\r\n{content}"
    ).encode()


UNAVAILABLE = format_response(503, {"error": {"code": "unavailable", "message": "no quorum"}})


@pytest.fixture
def received_keys() -> list[str | None]:
    """The Idempotency-Key of each DELETE."""
    return []


@pytest.fixture
def start_server(received_keys: list[str | None]) -> Iterator[ServerFactory]:
    """Starts servers that send the bytes for a request's path, and close the connection."""
    servers = []

    def start(respond: Responder) -> str:
        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.wfile.write(respond(self.path))

            def do_DELETE(self) -> None:
                received_keys.append(self.headers["Idempotency-Key"])
                self.do_GET()

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        servers.append(server)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return f"http://127.0.0.1:{server.server_port}"

    yield start
    for server in servers:
        server.shutdown()
        server.server_close()


def create_transport(url: str, retry_timeout: float) -> Transport:
    return Transport(ClientConfig((url,), "token", None), retry_timeout)


@pytest.mark.parametrize(
    "response", [CHUNKED_RESPONSE, format_response(200, {"id": "1"}), UNAVAILABLE]
)
def test_retries_a_response_that_is_cut_at_any_byte(
    start_server: ServerFactory, tmp_path: Path, response: bytes
) -> None:
    responses: list[bytes] = []
    transport = create_transport(start_server(lambda _: responses.pop(0)), 60)
    for length in range(len(response)):
        responses[:] = [response[:length], CHUNKED_RESPONSE]
        assert transport.fetch_json(LIST_JOBS) == {"id": "1"}, response[:length]
        responses[:] = [response[:length], CHUNKED_RESPONSE]
        transport.download_file(LIST_JOBS, tmp_path / "result")
        assert (tmp_path / "result").read_bytes() == BODY, response[:length]


def create_slow_leader(successful_attempt: int | None) -> Responder:
    """Fails the first attempt at once, and later ones when it has answered two probes."""
    probes = threading.Semaphore(0)
    attempt_count = 0

    def respond(path: str) -> bytes:
        nonlocal attempt_count
        if path == "/health":
            probes.release()
            return format_response(200, {"leader": True})
        attempt_count += 1
        if attempt_count == successful_attempt:
            return CHUNKED_RESPONSE
        if attempt_count > 1:
            probes.acquire()
            probes.acquire()
        return UNAVAILABLE

    return respond


def test_repeats_a_request_whose_connection_is_silent(
    start_server: ServerFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("keymine.transport._FIRST_GET_TIMEOUT_SECONDS", 0.5)
    is_first = iter([True])
    test_end = threading.Event()

    def respond(path: str) -> bytes:
        if path == "/health":
            return format_response(200, {"leader": True})
        if next(is_first, False):
            test_end.wait(20)
            return format_response(200, {"id": "late"})
        return CHUNKED_RESPONSE

    assert create_transport(start_server(respond), 60).fetch_json(LIST_JOBS) == {"id": "1"}
    test_end.set()


@pytest.mark.parametrize(("is_active", "expected_id"), [("true", "late"), ("false", "1")])
def test_repeats_a_silent_change_unless_the_leader_works_on_it(
    start_server: ServerFactory, monkeypatch: pytest.MonkeyPatch, is_active: str, expected_id: str
) -> None:
    monkeypatch.setattr("keymine.transport._LOST_ATTEMPT_SECONDS", 0.5)
    is_first = iter([True])

    def respond(path: str) -> bytes:
        if path == "/health":
            header = f"\r\nKeymine-Attempt-Active: {is_active}\r\n".encode()
            return format_response(200, {"leader": True}).replace(b"\r\n", header, 1)
        if next(is_first, False):
            time.sleep(5)
            return format_response(200, {"id": "late"})
        return CHUNKED_RESPONSE

    transport = create_transport(start_server(respond), 60)
    assert transport.fetch_json(Request("DELETE", ("jobs", "1"))) == {"id": expected_id}


def test_sends_one_idempotency_key_with_all_attempts_of_a_request(
    start_server: ServerFactory, received_keys: list[str | None]
) -> None:
    responses = [b"", UNAVAILABLE, CHUNKED_RESPONSE, CHUNKED_RESPONSE]
    health = format_response(200, {"leader": True})
    url = start_server(lambda path: health if path == "/health" else responses.pop(0))
    transport = create_transport(url, 60)
    for _ in range(2):
        transport.fetch_json(Request("DELETE", ("jobs", "1")))
    assert received_keys[:3] == [received_keys[0]] * 3
    assert received_keys[3] not in (None, received_keys[0])


def test_does_not_count_the_leaders_work_as_retry_time(start_server: ServerFactory) -> None:
    transport = create_transport(start_server(create_slow_leader(3)), 0.5)
    assert transport.fetch_json(LIST_JOBS) == {"id": "1"}


def test_stops_retrying_a_long_request_that_always_fails(start_server: ServerFactory) -> None:
    transport = create_transport(start_server(create_slow_leader(None)), 0.5)
    with pytest.raises(KeymineError, match="no quorum"):
        transport.fetch_json(LIST_JOBS)
