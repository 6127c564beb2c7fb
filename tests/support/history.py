"""Segments of the step history that a short run can fill."""

import contextlib
from unittest import mock

from splittune.replication.formats import history_files
from splittune.replication.history import store as history_store


@contextlib.contextmanager
def use_small_segments(record_count):
    with (
        mock.patch.object(history_files, "SEGMENT_RECORD_COUNT", record_count),
        mock.patch.object(history_store, "CHUNK_RECORD_COUNT", record_count // 2),
    ):
        yield
