"""Selection of the metadata store."""

from pathlib import Path

from splittune.replication.adapters.metadata.etcd import EtcdMetadataStore, EtcdSettings
from splittune.replication.adapters.metadata.sqlite import SqliteMetadataStore


def open_metadata_store(settings: EtcdSettings | Path) -> EtcdMetadataStore | SqliteMetadataStore:
    """A path selects the embedded store. Call this on the event loop that will use the store."""
    return SqliteMetadataStore(settings) if isinstance(settings, Path) else EtcdMetadataStore(settings)
