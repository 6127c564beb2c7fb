"""Implementations of `MetadataStore`: SQLite for one machine, etcd for several."""
