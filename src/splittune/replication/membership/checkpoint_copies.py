"""Which running servers hold each checkpoint of the catalog, and which should copy one that lacks copies."""

import hashlib
from collections.abc import Iterable

from splittune.protocol.durability import get_attainable_policy, is_durable
from splittune.replication.formats.peer_messages import Heartbeat


class CheckpointCopies:
    """A server that is leaving is a source, but no copy. Versions identify the checkpoints."""

    def __init__(self, heartbeats: Iterable[Heartbeat], member_id: str) -> None:
        """member_id is the server that may need a copy. It need not be eligible."""
        self._member_id = member_id
        self._servers = list(heartbeats)
        self._staying = [server for server in self._servers if not server.is_leaving]
        self._candidates = [s for s in self._staying if s.is_eligible or s.info.member_id == member_id]
        self._policy = get_attainable_policy(server.info.zone for server in self._candidates)

    def list_holder_ids(self, version: int) -> list[str]:
        return [server.info.member_id for server in self._servers if version in server.checkpoint_versions]

    def lacks_copies(self, version: int) -> bool:
        return not is_durable(self._list_copy_zones(version), self._policy)

    def is_copy_needed_to_join(self) -> bool:
        """Return whether member_id lacks an available checkpoint that has too few copies (journal/0218)."""
        return any(
            self.lacks_copies(version) and self._member_id not in self.list_holder_ids(version)
            for version in {
                version
                for server in self._servers
                if server.is_eligible and self._member_id in server.reachable_member_ids
                for version in server.checkpoint_versions
            }
        )

    def get_copy_priority(self, version: int) -> int | None:
        """Return 0 if member_id should copy version, and n if it is the n-th substitute for those servers.

        Returns None if no copy is needed or possible. Each version orders the servers differently.
        """
        zones, priority = self._list_copy_zones(version), 0
        if not (self.lacks_copies(version) and self.list_holder_ids(version)):
            return None
        candidates = sorted(
            (s.info for s in self._candidates if version not in s.checkpoint_versions),
            key=lambda info: hashlib.sha256(f"{version} {info.member_id}".encode()).digest(),
        )
        while candidates:
            priority += is_durable(zones, self._policy)
            candidate = min(candidates, key=lambda info: zones.count(info.zone))
            if candidate.member_id == self._member_id:
                return priority
            candidates.remove(candidate)
            zones.append(candidate.zone)
        return None

    def _list_copy_zones(self, version: int) -> list[str]:
        return [server.info.zone for server in self._staying if version in server.checkpoint_versions]
