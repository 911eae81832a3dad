"""The operations of a Keymine cluster."""

import contextlib
import json
import math
import operator
import os
import uuid
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import timedelta
from pathlib import Path
from typing import Literal

from keymine.category_order import list_category_types
from keymine.config import load_config
from keymine.errors import KeymineError
from keymine.joins import ForeignKeys, JoinReport, fetch_join_report
from keymine.results import ApproximateProfile, Profile
from keymine.rules import (
    CheckReport,
    Explanation,
    Violations,
    fetch_check_report,
    parse_explanation,
)
from keymine.series import Series, decode_series
from keymine.tables import LocalTable, Snapshot, Table, open_stream, open_table_file
from keymine.transport import JsonObject, Request, Transport

Nulls = Literal["equal", "distinct"]
Priority = Literal["low", "normal", "high"]
Duration = float | timedelta
"""A number is in seconds."""
Contract = Mapping[str, object] | str | os.PathLike[str]
"""The rules as a mapping, or the path of a YAML file."""
ColumnTypes = Mapping[str, str]
"""By column, how conditions, orderings and joins read it: ``{"day": "date:dd.MM.yy"}``."""

_SOURCE_SCHEMES = ("s3://", "iceberg://")
_MAX_URL_OPTIONS_BYTES = 2000
"""A byte can take three characters of a URL, of which proxies commonly allow 8,192."""
_RIGHT_TABLE = "right"
_POLL_MILLIS = 30_000
_ACTIVE_STATES = ("queued", "running", "held")


def connect(config: str | os.PathLike[str] | None = None, *, retry_timeout: float = 60) -> "Client":
    """Returns a client for ``config``, or else ``$KEYMINE_CONFIG``, after checking the token.

    A request is retried for ``retry_timeout`` seconds while the cluster has no leader.
    """
    transport = Transport(load_config(config), retry_timeout)
    transport.fetch_json(Request("GET", ("user",)))
    return Client(transport)


class Client:
    """A user's access to a cluster. A local table is uploaded, and deleted after its job."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def upload(
        self,
        table: LocalTable,
        name: str,
        *,
        expires: Duration | None = None,
        column_types: ColumnTypes | None = None,
        **options: object,
    ) -> Snapshot:
        """Stores ``table`` as the snapshot ``name``.

        ``options`` are ``readers`` and the input options of the API, such as ``delimiter``.
        """
        return self._upload_table(table, name, expires, options | {"column_types": column_types})

    def create_snapshot(
        self,
        name: str,
        paths: str | os.PathLike[str] | Sequence[str | os.PathLike[str]],
        *,
        expect_shards: int | Literal["any"] | None = None,
        request_id: str | None = None,
        **options: object,
    ) -> Snapshot:
        """Scans a table in place: globs under the workers' data roots, or an S3 or Iceberg URL.

        A database table is the URL of each shard, with ``source_table``.
        Plain files need ``expect_shards``: their number, or ``"any"`` to take those that exist.
        A call that repeats ``request_id`` returns the same snapshot, if its files are unchanged.
        ``options`` are those of the API, such as ``readers``, ``where`` and ``equal_files``.
        """
        path_list = [paths] if isinstance(paths, str | os.PathLike) else paths
        body = options | {
            "name": name,
            "paths": [os.fspath(path) for path in path_list],
            "expect_shards": expect_shards,
            "request_id": request_id or uuid.uuid4().hex,
        }
        snapshot = self._transport.fetch_json(Request("POST", ("snapshots",), body=body))
        return Snapshot(name, snapshot["id"])

    def delete_snapshot(self, snapshot: Snapshot) -> None:
        """Deletes ``snapshot`` if it exists. Its results stay."""
        self._delete_if_exists(Request("DELETE", ("snapshots", snapshot.name), {"id": snapshot.id}))

    def list_series(self) -> list[Series]:
        """Returns your series of ``row_count_change``, or all as an admin, in name order."""
        response = self._transport.fetch_json(Request("GET", ("series",)))
        return [decode_series(series) for series in response["series"]]

    def set_series(
        self, name: str, baseline: Snapshot | int, *, owner: str | None = None
    ) -> Series:
        """Creates the series ``name``, or replaces its baseline, with a snapshot or a row count."""
        body: JsonObject = (
            {"snapshot": baseline.name, "snapshot_id": baseline.id}
            if isinstance(baseline, Snapshot)
            else {"row_count": operator.index(baseline)}
        )
        request = Request("PUT", ("series", name), {"owner": owner}, body)
        return decode_series(self._transport.fetch_json(request))

    def delete_series(self, name: str, *, owner: str | None = None) -> None:
        """Deletes the series ``name`` if it exists."""
        self._delete_if_exists(Request("DELETE", ("series", name), {"owner": owner}))

    def profile(
        self,
        table: Table,
        *,
        columns: Sequence[str] = (),
        exclude_columns: Sequence[str] = (),
        max_lhs: int | None = None,
        keys_only: bool = False,
        nulls: Nulls = "equal",
        max_error: int | str | None = None,
        timeout: Duration | None = None,
        priority: Priority = "normal",
        allow_partial: bool = False,
    ) -> Profile:
        """Finds every minimal key and dependency of ``table``, and waits for the result.

        A search that stops early, other than at ``max_lhs``, raises unless ``allow_partial``.
        With ``max_error``, such as ``10`` or ``"0.1%"``, items hold after removing that many rows.
        """
        _check_max_error(max_error)
        options = {
            "columns": _list_names(columns),
            "exclude_columns": _list_names(exclude_columns),
            "max_lhs": max_lhs,
            "keys_only": keys_only,
            "nulls": nulls,
            "max_error": max_error,
            **_create_scheduling_options(timeout, priority),
        }
        result_type = Profile if max_error is None else ApproximateProfile
        job = self._run_job(table, options, allow_partial, allow_repr=True)
        return result_type(self._transport, job)

    def open_profile(self, job_id: str, *, allow_partial: bool = False) -> Profile:
        """Returns the result of an earlier ``profile`` or ``job submit``, once it has ended.

        An interrupt of the wait leaves the job running.
        """
        job = self._transport.fetch_json(Request("GET", ("jobs", job_id)))
        result_type = {"profile": Profile, "approximate": ApproximateProfile}.get(job["kind"])
        if result_type is None:
            raise KeymineError("conflict", f"Job {job_id} is of kind '{job['kind']}', no profile")
        job = self._wait_for_job(job)
        _check_job_state(job, allow_partial)
        return result_type(self._transport, job)

    def explain(
        self, table: Table, lhs: Sequence[str], rhs: str | None = None, *, nulls: Nulls = "equal"
    ) -> Explanation:
        """Checks the key ``lhs``, or the dependency of ``rhs`` on it, without queueing a job."""
        with self._open_snapshot(table) as snapshot:
            body = {"lhs": _list_names(lhs), "rhs": rhs, "nulls": nulls, "snapshot_id": snapshot.id}
            request = Request("POST", ("snapshots", snapshot.name, "explain"), body=body)
            return parse_explanation(self._transport.fetch_json(request))

    def check(
        self,
        table: Table,
        contract: Contract,
        *,
        tables: Mapping[str, Table] | None = None,
        column_types: ColumnTypes | None = None,
        timeout: Duration | None = None,
        priority: Priority = "normal",
    ) -> CheckReport:
        """Checks every rule of ``contract``, a mapping or the path of a YAML file, on all rows.

        ``tables`` has those that its foreign keys name. The default is the snapshot of that name.
        """
        options = {
            "contract": _read_contract(contract),
            "column_types": dict(column_types or {}),
            **_create_scheduling_options(timeout, priority),
        }
        job = self._run_job(table, options, tables=tables)
        return fetch_check_report(self._transport, job["id"])

    def violations(
        self,
        table: Table,
        lhs: Sequence[str] | None = None,
        rhs: str | None = None,
        *,
        contract: Contract | None = None,
        tables: Mapping[str, Table] | None = None,
        not_null: Sequence[str] | None = None,
        references: Table | None = None,
        referenced_columns: Sequence[str] | None = None,
        where: str | None = None,
        nulls: Nulls | Literal["skip"] | None = None,
        keep_by: str | None = None,
        minority_only: bool = False,
        limit: int | None = None,
        columns: Sequence[str] = (),
        exclude_columns: Sequence[str] = (),
        column_types: ColumnTypes | None = None,
        timeout: Duration | None = None,
        priority: Priority = "normal",
    ) -> Violations:
        """Lists the rows that violate the key ``lhs``, or the dependency of ``rhs`` on it.

        With ``not_null`` instead, it lists the rows that have a NULL in those columns.
        With ``references`` or ``referenced_columns``, it lists the orphans of the foreign key
        ``lhs``; their defaults are ``table`` and ``lhs``.
        With ``contract`` and its ``tables``, as in ``check``, it lists each offending row once.
        ``nulls`` is required if a violating group has a NULL in ``lhs``.
        """
        rule: JsonObject = {
            "lhs": None if lhs is None else _list_names(lhs),
            "rhs": rhs,
            "not_null": None if not_null is None else _list_names(not_null),
            "where": where,
            "keep_by": keep_by,
            "minority_only": minority_only,
            "limit": limit,
        }
        tables = dict(tables or {})
        if references is not None or referenced_columns is not None:
            tables[_RIGHT_TABLE] = table if references is None else references
            rule["references"] = _create_reference(referenced_columns)
        options = {
            "violations": {name: value for name, value in rule.items() if value is not None},
            "contract": None if contract is None else _read_contract(contract),
            "columns": _list_names(columns),
            "exclude_columns": _list_names(exclude_columns),
            "nulls": nulls,
            "column_types": dict(column_types or {}),
            **_create_scheduling_options(timeout, priority),
        }
        violations = Violations(self._transport, self._run_job(table, options, tables=tables)["id"])
        if violations.selected_row_count == 0:
            warnings.warn(
                "No row was checked: the rule's condition selects no row, or the table is empty",
                stacklevel=2,
            )
        return violations

    def join(
        self,
        left: Table,
        right: Table,
        on: Sequence[str],
        right_on: Sequence[str] | None = None,
        *,
        column_types: ColumnTypes | None = None,
        timeout: Duration | None = None,
        priority: Priority = "normal",
    ) -> JoinReport:
        """Counts the result rows and orphans of a join. ``right_on`` defaults to ``on``."""
        options = {
            "join": {"columns": _list_names(on), "references": _create_reference(right_on)},
            "column_types": dict(column_types or {}),
            **_create_scheduling_options(timeout, priority),
        }
        job = self._run_job(left, options, tables={_RIGHT_TABLE: right})
        return fetch_join_report(self._transport, job["id"])

    def find_foreign_keys(
        self,
        tables: Mapping[str, Table],
        *,
        max_error: int | str = "1%",
        keys: Mapping[str, Sequence[Sequence[str]]] | None = None,
        profile_keys: bool = True,
        column_types: ColumnTypes | None = None,
        timeout: Duration | None = None,
        priority: Priority = "normal",
    ) -> ForeignKeys:
        """Finds the inclusions among ``tables`` that have at most ``max_error`` orphan rows.

        The composite keys searched are ``keys``, by table, and unless ``profile_keys`` is false
        those of each snapshot's finished profile.
        """
        if not isinstance(tables, Mapping) or not tables:
            raise TypeError("tables must map at least one name to a table")
        _check_max_error(max_error)
        key_list = [(name, key) for name, table_keys in (keys or {}).items() for key in table_keys]
        if any(isinstance(key, str) for _, key in key_list):
            raise TypeError(f"keys must map a table to a list such as [('a', 'b')]: {keys!r}")
        search = {
            "tables": list(tables),
            "max_error": max_error,
            "keys": [{"table": name, "columns": list(key)} for name, key in key_list],
            "profile_keys": profile_keys,
        }
        options = {
            "foreign_keys": search,
            "column_types": dict(column_types or {}),
            **_create_scheduling_options(timeout, priority),
        }
        job = self._run_job(next(iter(tables.values())), options, tables=tables)
        return ForeignKeys(self._transport, job["id"])

    def _delete_if_exists(self, request: Request) -> None:
        try:
            self._transport.fetch_json(request)
        except KeymineError as error:
            if error.code != "not_found":
                raise

    def _upload_table(
        self,
        table: LocalTable,
        name: str,
        expires: Duration | None,
        options: JsonObject,
        allow_repr: bool = False,
    ) -> Snapshot:
        source = open_stream(table)
        column_types = list_category_types(source) | dict(options.get("column_types") or {})
        with open_table_file(source, allow_repr=allow_repr) as path:
            return self._upload_file(path, name, expires, options | {"column_types": column_types})

    def _upload_file(
        self, path: Path, name: str, expires: Duration | None, options: Mapping[str, object]
    ) -> Snapshot:
        before = path.stat()
        query = {
            "snapshot": name,
            "file_name": path.name,
            "size_bytes": before.st_size,
            "expires_millis": _convert_to_millis("expires", expires),
            "request_id": uuid.uuid4().hex,
        }
        options_json = json.dumps(options)
        body = None
        if len(options_json) <= _MAX_URL_OPTIONS_BYTES:
            query["options"] = options_json
        else:
            query["options_bytes"] = len(options_json)
            body = dict(options)
        self._transport.fetch_json(Request("POST", ("uploads",), query | {"dry_run": "true"}, body))
        response = self._transport.fetch_json(Request("POST", ("uploads",), query, body, path))
        snapshot = Snapshot(name, response["id"])
        after = path.stat()
        if (after.st_mtime_ns, after.st_size) != (before.st_mtime_ns, before.st_size):
            self.delete_snapshot(snapshot)
            raise KeymineError("invalid_input", f"{path} changed during the upload")
        return snapshot

    def _create_temporary_snapshot(self, name: str, url: str) -> Snapshot:
        try:
            return self.create_snapshot(name, url, expect_shards="any", request_id=name)
        except KeymineError:
            raise
        except BaseException:
            # The cluster finishes an interrupted scan, and the repeated request waits for that.
            with contextlib.suppress(KeymineError):
                self.create_snapshot(name, url, expect_shards="any", request_id=name)
            # Also if the table has changed since the scan, for which the repetition is refused.
            with contextlib.suppress(KeymineError):
                self._delete_if_exists(Request("DELETE", ("snapshots", name)))
            raise

    def _run_job(
        self,
        table: Table,
        options: JsonObject,
        allow_partial: bool = False,
        tables: Mapping[str, Table] | None = None,
        allow_repr: bool = False,
    ) -> JsonObject:
        """Returns the status of a complete or partial job. An interrupt cancels the job."""
        with contextlib.ExitStack() as stack:
            snapshot = stack.enter_context(self._open_snapshot(table, allow_repr))
            # A stream can be read only once, under however many names it is passed.
            snapshots_by_identity = {id(table): snapshot}
            others = {}
            for name, each in (tables or {}).items():
                if id(each) not in snapshots_by_identity:
                    snapshots_by_identity[id(each)] = stack.enter_context(self._open_snapshot(each))
                others[name] = snapshots_by_identity[id(each)]
            body = {
                "options": options | {"tables": {name: each.name for name, each in others.items()}},
                "snapshot": snapshot.name,
                "snapshot_id": snapshot.id,
                "request_id": uuid.uuid4().hex,
            }
            job = self._transport.fetch_json(Request("POST", ("jobs",), body=body))
            self._check_snapshot_ids(job, others.values())
            try:
                job = self._wait_for_job(job)
            except KeymineError:
                raise
            except BaseException:
                # An interrupt, or the exception with which a scheduler stops a task.
                self._transport.fetch_json(Request("POST", ("jobs", job["id"], "cancel")))
                raise
        _check_job_state(job, allow_partial)
        return job

    def _wait_for_job(self, job: JsonObject) -> JsonObject:
        poll = Request("GET", ("jobs", job["id"]), {"wait_millis": _POLL_MILLIS})
        while job["state"] in _ACTIVE_STATES:
            job = self._transport.fetch_json(poll)
        return job

    def _check_snapshot_ids(self, job: JsonObject, snapshots: Iterable[Snapshot]) -> None:
        """Cancels a job that the cluster has bound to another snapshot of an expected name."""
        ids_by_name = {each["name"]: each["id"] for each in job["referenced_snapshots"]}
        for snapshot in snapshots:
            if snapshot.id not in (None, ids_by_name.get(snapshot.name, job["snapshot_id"])):
                with contextlib.suppress(KeymineError):
                    self._transport.fetch_json(Request("POST", ("jobs", job["id"], "cancel")))
                raise KeymineError(
                    "not_found", f"Snapshot '{snapshot.name}' no longer has id {snapshot.id}"
                )

    @contextlib.contextmanager
    def _open_snapshot(self, table: Table, allow_repr: bool = False) -> Iterator[Snapshot]:
        if isinstance(table, Snapshot):
            yield table
            return
        name = f"python-{uuid.uuid4().hex[:12]}"
        if isinstance(table, str) and table.startswith(_SOURCE_SCHEMES):
            snapshot = self._create_temporary_snapshot(name, table)
        else:
            snapshot = self._upload_table(table, name, timedelta(days=1), {}, allow_repr)
        try:
            yield snapshot
        finally:
            # A failed deletion must not discard the result. An upload expires anyway.
            with contextlib.suppress(KeymineError):
                self.delete_snapshot(snapshot)


def _read_contract(contract: Contract) -> JsonObject | str:
    if isinstance(contract, Mapping):
        return dict(contract)
    return Path(contract).read_text(encoding="utf-8-sig")


def _check_job_state(job: JsonObject, allow_partial: bool) -> None:
    if job["state"] not in ("complete", "partial"):
        message = job["message"] or f"Job {job['id']} is {job['state']}"
        raise KeymineError(job["reason"] or job["state"], message)
    if job["state"] == "partial" and job["reason"] != "max_lhs" and not allow_partial:
        raise KeymineError(job["reason"], f"Job {job['id']} is partial ({job['reason']})")


def _check_max_error(max_error: object) -> None:
    if isinstance(max_error, float):
        raise TypeError(f"max_error must be a row count, or text such as '0.1%': {max_error}")


def _create_reference(columns: Sequence[str] | None) -> JsonObject:
    return {"table": _RIGHT_TABLE, "columns": None if columns is None else _list_names(columns)}


def _create_scheduling_options(timeout: Duration | None, priority: Priority) -> JsonObject:
    return {"timeout_millis": _convert_to_millis("timeout", timeout), "priority": priority}


def _convert_to_millis(parameter_name: str, duration: Duration | None) -> int | None:
    if duration is None:
        return None
    seconds = duration.total_seconds() if isinstance(duration, timedelta) else duration
    if not isinstance(seconds, int | float):
        raise TypeError(f"{parameter_name} must be seconds or a timedelta: {duration!r}")
    if not 0 < seconds < math.inf:
        raise ValueError(f"{parameter_name} must be positive and finite: {duration!r}")
    return max(1, round(seconds * 1000))


def _list_names(names: Sequence[str]) -> list[str]:
    return [names] if isinstance(names, str) else list(names)
