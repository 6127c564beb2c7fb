import errno
import fcntl
import importlib
import re
import tempfile
from pathlib import Path

import numba
import pytest

from splittune.cli.main import main
from splittune.engine.kernels.codegen import code_cache
from splittune.engine.kernels.codegen.compilation import compile_entry_point


def double_value(value):
    return 2 * value


def is_loaded_from_cache():
    function = compile_entry_point(double_value)
    assert function(21) == 42
    return bool(function.stats.cache_hits)


@pytest.fixture
def cache_path(tmp_path, monkeypatch):
    monkeypatch.setattr(code_cache, "_storage_errors", [])
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path))
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path))
    assert [is_loaded_from_cache(), is_loaded_from_cache()] == [False, True]
    [path] = tmp_path.rglob("*.kernel")
    return path


def test_truncated_file_is_replaced(cache_path):
    cache_path.write_bytes(cache_path.read_bytes()[:-9])
    assert [is_loaded_from_cache(), is_loaded_from_cache()] == [False, True]


def test_change_to_any_kernel_source_invalidates_the_file(cache_path, monkeypatch):
    monkeypatch.setattr(code_cache, "_SOURCES", b"changed")
    assert [is_loaded_from_cache(), is_loaded_from_cache()] == [False, True]


def test_inaccessible_file_only_disables_caching(cache_path):
    cache_path.unlink()
    cache_path.mkdir()
    assert [is_loaded_from_cache(), is_loaded_from_cache()] == [False, False]


def test_read_only_directory_is_read(cache_path, monkeypatch):
    create_file = tempfile.TemporaryFile

    def create_file_elsewhere(dir):  # Numba tests a directory this way. Permissions do not apply to root.
        if dir == str(cache_path.parent):
            raise OSError(errno.EROFS, "Read-only file system")
        return create_file(dir=dir)

    monkeypatch.setattr(tempfile, "TemporaryFile", create_file_elsewhere)
    function = compile_entry_point(double_value)

    assert function(21) == 42
    assert function.stats.cache_hits and function.stats.cache_path == str(cache_path.parent)
    assert code_cache.get_storage_error() is None


def test_compile_kernels_fails_if_it_stored_nothing(cache_path, monkeypatch, capsys):
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(cache_path / "cache"))
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(cache_path / "cache"))
    monkeypatch.setattr("splittune.engine.precompilation.compile_kernels", is_loaded_from_cache)

    assert main(["compile-kernels"]) == 1
    assert f"error: cannot store compiled kernels in {cache_path}/cache" in capsys.readouterr().err


def test_failed_compilation_releases_the_file_lock(cache_path):
    function = compile_entry_point(double_value)
    with pytest.raises(numba.TypingError):
        function(None)

    [path] = set(cache_path.parent.glob("*.kernel")) - {cache_path}
    with path.open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)  # Raises BlockingIOError if the lock is held.
    assert function(1.5) == 3


def test_checksum_covers_every_module_that_a_kernel_imports():
    sources = "".join(path.read_text() for path in Path(code_cache.__file__).parents[1].rglob("*.py"))
    for name in set(re.findall(r"^from (splittune\S+) import", sources, re.MULTILINE)):
        assert Path(importlib.import_module(name).__file__).read_bytes() in code_cache._SOURCES, name
