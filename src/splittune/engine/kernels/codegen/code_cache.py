# mypy: disable-error-code="no-untyped-call"
"""Stores compiled kernels in Numba's cache directory, so that only a machine's first start compiles them.

Numba's own files are not safe for a server: they stay valid after a change to a called function in another
module, and a full disk or a file truncated by a power loss raises an exception at every start.
"""

import contextlib
import fcntl
import hashlib
import logging
import pickle
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO

import numba
from numba.core import caching, serialize
from numba.core.compiler_lock import global_compiler_lock

_PACKAGE_DIRECTORY = Path(__file__).parents[3]
# Compiled code embeds the constants that kernels import.
_IMPORTED_MODULES = (
    "job/adapters",
    "job/architecture",
    "inference/definition",
    "inference/numpy_operations",
    "protocol/activations",
)
_SOURCES = b"".join(
    path.read_bytes()
    for pattern in ("engine/kernels/**/*", *_IMPORTED_MODULES)
    for path in sorted(_PACKAGE_DIRECTORY.glob(f"{pattern}.py"))
)

_logger = logging.getLogger(__name__)
_storage_errors: list[str] = []


def get_storage_error() -> str | None:
    """Return why this process could not store a kernel that it compiled, or None if it stored them all."""
    return _storage_errors[0] if _storage_errors else None


def attach_code_cache(dispatcher: Any) -> None:
    """Make a Numba dispatcher load and store its compiled code."""
    cache = dispatcher._cache = _CodeCache(dispatcher.py_func)
    compile_signature = dispatcher.compile

    def compile_and_unlock(signature: Any) -> Any:
        # Numba does not notify a cache of a failed or interrupted compilation.
        with global_compiler_lock, cache.file_lock:
            return compile_signature(signature)

    dispatcher.compile = compile_and_unlock


class _ConfiguredLocator(caching.UserProvidedCacheLocator):
    """Selects NUMBA_CACHE_DIR even if it is read-only, as in a container image. Numba would skip it."""

    def ensure_cache_path(self) -> None:
        with contextlib.suppress(OSError):
            super().ensure_cache_path()


class _ReadOnlyInTreeLocator(caching.InTreeCacheLocator):
    def ensure_cache_path(self) -> None:
        pass


class _CacheImplementation(caching.CompileResultCacheImpl):
    _locator_classes = [  # noqa: RUF012
        _ConfiguredLocator,
        caching.InTreeCacheLocator,
        caching.UserWideCacheLocator,
        _ReadOnlyInTreeLocator,
    ]


class _CodeCache(caching.FunctionCache):
    """One file for each function, signature and CPU type, with a checksum that also covers the sources."""

    _impl_class = _CacheImplementation

    def __init__(self, function: Any) -> None:
        super().__init__(function)
        self.file_lock = contextlib.ExitStack()  # Its exit closes the locked file.
        self._locked_file: BinaryIO | None = None

    def _load_overload(self, signature: Any, context: Any) -> Any:
        key = repr((signature, context.codegen().magic_tuple(), numba.__version__, sys.version))
        name = f"{self._py_func.__name__}-{hashlib.sha256(key.encode()).hexdigest()[:16]}.kernel"
        path, data = Path(self.cache_path, name), None
        with self._record_storage_error():
            if (data := _read_verified(path)) is None:
                path.parent.mkdir(parents=True, exist_ok=True)  # Names the cause if it cannot exist.
                # Of the processes that start together, one compiles, and the others wait for its result.
                self._locked_file = self.file_lock.enter_context(path.open("ab"))
                fcntl.flock(self._locked_file, fcntl.LOCK_EX)
                if (data := _read_verified(path)) is not None:
                    self.file_lock.close()
        return None if data is None else self._impl.rebuild(context, pickle.loads(data))

    def _save_overload(self, signature: Any, result: Any) -> None:
        file, self._locked_file = self._locked_file, None
        if file is not None and not file.closed:
            with self._record_storage_error(), file:
                assert self._impl.check_cachable(result)
                data = serialize.dumps(self._impl.reduce(result))
                file.truncate(0)
                file.write(_compute_checksum(data) + data)

    @contextlib.contextmanager
    def _record_storage_error(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            _storage_errors.append(
                f"cannot store compiled kernels in {self.cache_path} ({error.strerror}), so every start "
                "compiles them again; set NUMBA_CACHE_DIR to a writable directory"
            )
            if len(_storage_errors) == 1:
                _logger.warning("%s", _storage_errors[0])


def _compute_checksum(data: bytes) -> bytes:
    return hashlib.sha256(_SOURCES + data).digest()


def _read_verified(path: Path) -> bytes | None:
    content = path.read_bytes() if path.exists() else b""
    checksum_size = hashlib.sha256().digest_size
    checksum, data = content[:checksum_size], content[checksum_size:]
    return data if checksum == _compute_checksum(data) else None
