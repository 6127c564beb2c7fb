"""The configuration of one server process. Settings that all servers share are in job.toml."""

from dataclasses import dataclass
from pathlib import Path

from splittune.job.settings import JobDirectory
from splittune.notes.formats import DEFAULT_NOTES_FORMAT, NotesFormat
from splittune.replication.adapters.metadata.etcd import EtcdSettings


@dataclass(frozen=True, kw_only=True)
class ServerConfig:
    job: JobDirectory
    data_directory: Path
    metadata: EtcdSettings | Path  # A path selects the embedded SQLite store.
    member_id: str
    zone: str = ""
    listen_address: str  # HOST:PORT of the HTTPS listener; port 0 selects a free port.
    advertised_url: str | None = None  # None selects the bound address.
    peer_listen_address: str
    advertised_peer_address: str | None = None
    thread_count: int = 1
    is_single_server: bool = False
    has_low_memory: bool = False  # Whether the machine has less than `ServerCost.memory_bytes`.
    heldout_path: Path | None = None
    heldout_format: NotesFormat = DEFAULT_NOTES_FORMAT
    trace_path: Path | None = None
