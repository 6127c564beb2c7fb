"""Checks that a machine can run a server. Each returns (severity, message), or raises if it fails."""

import asyncio
import contextlib
import dataclasses
import os
import resource
import socket
import stat
import statistics
import tempfile
import time
import uuid
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from enum import StrEnum
from pathlib import Path

import msgspec
import psutil
from cryptography import x509
from cryptography.exceptions import InvalidSignature

from splittune.common.errors import SplittuneError
from splittune.common.machine import count_usable_cores, get_memory_headroom_bytes
from splittune.common.secrets import SecretsDirectory
from splittune.job.checksums import verify_access_rules, verify_job_files
from splittune.job.server_cost import LARGE_POOL_SERVER_COUNT, estimate_server_cost
from splittune.job.settings import JobDirectory
from splittune.operations.graph_check import verify_front_graph
from splittune.replication.adapters.metadata.etcd import EtcdSettings, create_tls_context
from splittune.replication.adapters.metadata.stores import open_metadata_store
from splittune.replication.adapters.transport.sockets import parse_address
from splittune.replication.formats.pool_record import POOL_KEY, decode_record

_EXPIRY_WARNING = timedelta(days=30)
_MAX_LATENCY_SECONDS = 0.05  # Every round waits for a sync on each server and for one write to etcd.
_SAMPLE_COUNT = 9
_MIN_FILE_LIMIT = 1024
_RECOMMENDED_FILE_LIMIT = 16_384
_HISTORY_RESERVE_BYTES = 20 * 10**9  # At 3,000 steps/s: a day in a pool of 3, and a week in one of 24.


class Severity(StrEnum):
    OK = "ok"
    WARNING = "warning"
    ERROR = "error"


Finding = tuple[Severity, str]


class CheckResult(msgspec.Struct, frozen=True):
    name: str
    severity: Severity
    message: str


def run_check(name: str, check: Callable[[], Finding]) -> CheckResult:
    try:
        return CheckResult(name, *check())
    except (SplittuneError, OSError, ValueError) as error:
        return CheckResult(name, Severity.ERROR, str(error))


def check_job(job: JobDirectory) -> Finding:
    secrets = SecretsDirectory(job.secrets_directory)
    if not (is_key_pending := secrets.is_signing_key_pending()):
        secrets.verify_files()
    secrets.create_peer_contexts()
    verify_job_files(job)
    verify_access_rules(job)
    verify_front_graph(job)
    if is_key_pending:
        return (
            Severity.WARNING,
            "it has no signing key yet, so a server needs a copy from after `create-pool`",
        )
    if all(path.stat().st_mode & stat.S_IRWXO for path in (secrets.path, secrets.signing_key_path)):
        return (
            Severity.ERROR,
            f"other users can read {secrets.signing_key_path}; run chmod 700 {secrets.path}",
        )
    return Severity.OK, f"job_id={job.load_settings().job_id}"


def check_listen_address(address: str) -> Finding:
    host, port = parse_address(address)
    socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET).close()
    return Severity.OK, f"{address} is free"


def check_certificate_file(path: Path, issuer_path: Path | None = None) -> Finding:
    certificate = _read_certificate(path)
    if issuer_path is not None:
        try:
            certificate.verify_directly_issued_by(_read_certificate(issuer_path))
        except (ValueError, InvalidSignature):
            return Severity.ERROR, f"{path} was not issued by {issuer_path}"
    return _check_validity(certificate, str(path))


def check_etcd_endpoint(settings: EtcdSettings, endpoint: str) -> Finding:
    severity, message = check_metadata_store(dataclasses.replace(settings, endpoints=[endpoint]))
    if not endpoint.startswith("https://") or settings.certificate_path is None:
        return Severity.WARNING, f"{message}; it accepts writes without a client certificate"
    host, port = parse_address(endpoint.removeprefix("https://").rstrip("/"))
    with (
        socket.create_connection((host, port), settings.timeout_seconds) as connection,
        create_tls_context(settings).wrap_socket(connection, server_hostname=host) as tls_connection,
    ):
        certificate = x509.load_der_x509_certificate(tls_connection.getpeercert(binary_form=True) or b"")
    validity_severity, validity_message = _check_validity(certificate, "its certificate")
    return (
        severity if validity_severity is Severity.OK else validity_severity,
        f"{message}; {validity_message}",
    )


def check_metadata_store(settings: EtcdSettings | Path) -> Finding:
    async def measure_store() -> Finding:
        key, durations = f"preflight/{uuid.uuid4().hex}", []
        async with open_metadata_store(settings) as metadata:
            value = await metadata.get(POOL_KEY)
            for _ in range(_SAMPLE_COUNT):
                start_time = time.monotonic()
                await metadata.put(key, b"")
                durations.append(time.monotonic() - start_time)
            await metadata.delete(key)
        severity, message = _check_latency("write", durations)
        pool = "no pool yet (see `splittune create-pool`)"
        if value is not None:
            pool = f"the pool is at version={decode_record(value).version}"
        return severity, f"{pool}; {message}"

    return asyncio.run(measure_store())


def _get_total_memory_bytes() -> float:
    return min(psutil.virtual_memory().total, get_memory_headroom_bytes())


def has_low_memory(job: JobDirectory, thread_count: int) -> bool:
    """See `ServerCost.memory_bytes`. Call it before the model reduces a container's headroom."""
    return _get_total_memory_bytes() < estimate_server_cost(job.load_settings(), thread_count).memory_bytes


def check_memory(job: JobDirectory, thread_count: int) -> Finding:
    cost, total_bytes = estimate_server_cost(job.load_settings(), thread_count), _get_total_memory_bytes()
    available_bytes = min(psutil.virtual_memory().available, total_bytes)
    message = (
        f"{available_bytes / 2**30:,.1f} of {total_bytes / 2**30:,.1f} GiB available; "
        f"a server of this job needs {cost.describe_memory()}"
    )
    if total_bytes < cost.min_memory_bytes:
        return Severity.ERROR, message
    return Severity.WARNING if available_bytes < cost.memory_bytes else Severity.OK, message


def check_disk_space(data_directory: Path, job: JobDirectory, *, is_single_server: bool = False) -> Finding:
    """The pool's size is unknown, so only less than a server's share in a large pool is an error."""
    cost = estimate_server_cost(job.load_settings())
    free_bytes = psutil.disk_usage(str(_find_existing_directory(data_directory))).free
    message = (
        f"{free_bytes / 1e9:,.1f} GB free; a server of this job needs {cost.describe_disk()}, "
        "besides the step history"
    )
    if free_bytes < cost.get_log_bytes(1 if is_single_server else LARGE_POOL_SERVER_COUNT):
        return Severity.ERROR, message
    required_bytes = cost.log_bytes + cost.checkpoint_bytes + cost.export_bytes + _HISTORY_RESERVE_BYTES
    return Severity.WARNING if free_bytes < required_bytes else Severity.OK, message


def require_server_resources(
    data_directory: Path, job: JobDirectory, thread_count: int, *, is_single_server: bool
) -> None:
    """Raise SplittuneError if this machine lacks the memory, or a new data directory lacks the space.

    A directory that has data may be the only copy, so its server starts with any free space.
    """
    findings = [check_memory(job, thread_count)]
    if not any(data_directory.glob("*")):
        findings.append(check_disk_space(data_directory, job, is_single_server=is_single_server))
    if messages := [message for severity, message in findings if severity is Severity.ERROR]:
        raise SplittuneError(f"this machine is too small: {'; '.join(messages)}")


def check_disk_sync(data_directory: Path) -> Finding:
    durations = []
    with tempfile.TemporaryFile(dir=_find_existing_directory(data_directory), buffering=0) as file:
        for _ in range(_SAMPLE_COUNT):
            file.write(os.urandom(1 << 20))
            start_time = time.monotonic()
            os.fsync(file.fileno())
            durations.append(time.monotonic() - start_time)
    return _check_latency("sync of 1 MiB", durations)


def check_file_limit() -> Finding:
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]  # A server raises its soft limit to this.
    if limit == resource.RLIM_INFINITY or limit >= _RECOMMENDED_FILE_LIMIT:
        return Severity.OK, f"hard RLIMIT_NOFILE={limit}"
    return (
        Severity.ERROR if limit < _MIN_FILE_LIMIT else Severity.WARNING,
        f"hard RLIMIT_NOFILE={limit} limits the connected devices; raise it to {_RECOMMENDED_FILE_LIMIT}",
    )


def check_cpu(thread_count: int) -> Finding:
    from splittune.engine.kernels.codegen.compilation import HAS_AVX2, HAS_AVX512, HAS_VNNI  # Imports Numba.

    if thread_count > (core_count := count_usable_cores()):
        return Severity.WARNING, f"{thread_count=} exceeds the usable {core_count=}"
    if not HAS_AVX2:
        return Severity.WARNING, f"{core_count} cores without AVX2; matrix products use slower float32"
    if not (HAS_AVX512 and HAS_VNNI):
        return (
            Severity.WARNING,
            f"{core_count} cores without avx512_vnni; int8 products are 2 to 4 times slower",
        )
    return Severity.OK, f"{core_count} cores with avx512_vnni"


def _read_certificate(path: Path) -> x509.Certificate:
    with contextlib.suppress(ValueError):
        return x509.load_pem_x509_certificate(path.read_bytes())
    raise SplittuneError(f"{path} is not a PEM certificate")


def _check_validity(certificate: x509.Certificate, name: str) -> Finding:
    now, start, end = datetime.now(UTC), certificate.not_valid_before_utc, certificate.not_valid_after_utc
    if not start <= now <= end:
        return Severity.ERROR, f"{name} is valid from {start:%F} to {end:%F}, but the clock says {now:%F}"
    return Severity.WARNING if end - now < _EXPIRY_WARNING else Severity.OK, f"{name} expires on {end:%F}"


def _check_latency(operation: str, durations: list[float]) -> Finding:
    median_seconds = statistics.median(durations)
    message = f"a {operation} takes {median_seconds * 1e3:.1f} ms"
    if median_seconds > _MAX_LATENCY_SECONDS:
        return Severity.WARNING, f"{message}; expected at most {_MAX_LATENCY_SECONDS * 1e3:.0f} ms"
    return Severity.OK, message


def _find_existing_directory(path: Path) -> Path:
    return next(filter(Path.exists, (path, *path.resolve().parents)))
