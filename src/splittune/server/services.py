"""Constructs the components of a server and connects them."""

import asyncio
import contextlib
import logging
import random
import uuid
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from splittune.common.secrets import SecretsDirectory
from splittune.engine.trainer import EngineTrainer, load_engine
from splittune.inference.token_table import TokenTable
from splittune.job.bundle import TOKENIZER_FILE_NAME
from splittune.job.server_cost import estimate_server_cost
from splittune.job.settings import JobDirectory, JobSettings
from splittune.protocol.access import read_access_rules
from splittune.protocol.server_list import normalize_url
from splittune.replication.adapters.disk import DirectoryDisk
from splittune.replication.adapters.metadata.etcd import EtcdSettings
from splittune.replication.adapters.metadata.stores import open_metadata_store
from splittune.replication.adapters.transport.network import TcpNetwork
from splittune.replication.adapters.transport.sockets import get_advertised_address
from splittune.replication.interface import MemberInfo, MemberSettings
from splittune.replication.member import Member
from splittune.replication.ports import MetadataStore
from splittune.server.admission.scheduler import StepScheduler
from splittune.server.admission.steps import StepService
from splittune.server.checkpoints.replicator import CheckpointReplicator
from splittune.server.checkpoints.revert import Reverter
from splittune.server.checkpoints.store import CheckpointStore
from splittune.server.completions.service import THREAD_COUNT, CompletionService
from splittune.server.completions.weights import WeightSelector
from splittune.server.config import ServerConfig
from splittune.server.frontend.supervisor import FrontEndSupervisor
from splittune.server.monitoring.curves import HeldoutCurve
from splittune.server.monitoring.reports import ServerReporter
from splittune.server.monitoring.server_registry import ServerRegistry
from splittune.server.monitoring.status import StatusCollector
from splittune.server.peers import PeerClient
from splittune.server.reads import PoolReader
from splittune.server.statistics.counters import ServerStatistics
from splittune.server.warm_up import warm_up_trainer

CHECKPOINT_DIRECTORY_NAME = "checkpoints"
_logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class Services:
    """What the HTTP handlers use."""

    job: JobDirectory
    settings: JobSettings
    secrets: SecretsDirectory
    info: MemberInfo
    member: Member
    network: TcpNetwork
    metadata: MetadataStore
    scheduler: StepScheduler
    statistics: ServerStatistics
    steps: StepService
    reader: PoolReader
    checkpoints: CheckpointStore
    replicator: CheckpointReplicator
    reverter: Reverter
    completions: CompletionService
    heldout_curve: HeldoutCurve
    status: StatusCollector
    tile_count: int


@contextlib.asynccontextmanager
async def open_services(
    config: ServerConfig, settings: JobSettings, secrets: SecretsDirectory, front_end: FrontEndSupervisor
) -> AsyncIterator[Services]:
    """Yield the components. The caller runs the member and the background tasks."""
    async with contextlib.AsyncExitStack() as stack:
        disk = await _open_disk(config.data_directory, settings.pool.get_request_timeout_seconds())
        stack.callback(disk.close)
        metadata = open_metadata_store(config.metadata)
        stack.push_async_callback(metadata.close)
        network = TcpNetwork(
            listen_address=config.peer_listen_address,
            secrets=secrets,
            job_id=settings.job_id,
            link_timeout_seconds=settings.pool.peer_timeout_seconds,
            stall_timeout_seconds=max(5.0, settings.pool.get_lag_timeout_seconds()),
        )
        stack.push_async_callback(network.close)
        await network.start()
        trainer = EngineTrainer(await asyncio.to_thread(load_engine, config.job, config.thread_count))
        stack.callback(trainer.close)
        peers = PeerClient(secrets, network.get_client_context)
        stack.push_async_callback(peers.close)
        # At the compute threads' low priority, they would get half of a core under load (journal/1803).
        executor = stack.enter_context(ThreadPoolExecutor(THREAD_COUNT, "complete"))
        decoders = [trainer.engine.create_decoder() for _ in range(THREAD_COUNT)]
        await asyncio.to_thread(decoders[0].compile_kernel)
        tokenizer_path = config.job.bundle_directory / TOKENIZER_FILE_NAME
        table = TokenTable.from_tokenizer(tokenizer_path.read_bytes(), settings.architecture.vocabulary_size)

        info = MemberInfo(
            member_id=config.member_id,
            incarnation=uuid.uuid4().hex,
            peer_address=config.advertised_peer_address
            or get_advertised_address(config.peer_listen_address, network.port),
            url=normalize_url(
                config.advertised_url or get_advertised_address(config.listen_address, front_end.port)
            ),
            zone=config.zone,
        )
        pool = settings.pool
        scheduler = StepScheduler(
            pool,
            settings.device.mean_step_tokens,
            info.url,
            random.Random(),
            asyncio.get_running_loop().time,
        )
        scheduler.capacity.max_round_tokens = trainer.engine.max_round_tokens
        # Servers on a metadata file share one machine, so they would measure and crowd out each other.
        if isinstance(config.metadata, EtcdSettings):
            await warm_up_trainer(trainer, settings, scheduler.capacity)
        member = Member(
            settings=_build_member_settings(config, settings),
            info=info,
            trainer=trainer,
            disk=disk,
            network=network,
            metadata=metadata,
            step_source=scheduler,
            rng=random.Random(),
        )
        statistics = ServerStatistics(pool)
        reader = PoolReader(settings.job_id, member, trainer)
        checkpoints = CheckpointStore(
            config.data_directory / CHECKPOINT_DIRECTORY_NAME,
            member,
            reader,
            peers,
            pool.get_request_timeout_seconds(),
            estimate_server_cost(settings),
        )
        await checkpoints.load_files()
        replicator = CheckpointReplicator(member, checkpoints, pool.get_request_timeout_seconds())
        completions = CompletionService(
            settings=settings,
            member=member,
            selector=WeightSelector(member, reader, checkpoints, pool.target_round_seconds),
            decoders=decoders,
            table=table,
            executor=executor,
            thread_count=trainer.engine.settings.thread_count,
        )
        registry = ServerRegistry(metadata)
        reporter = ServerReporter(
            release=registry.release,
            member=member,
            scheduler=scheduler,
            statistics=statistics,
            trainer=trainer,
            network=network,
            front_end=front_end,
            list_checkpoint_sha256s=checkpoints.list_held_sha256s,
            get_completion_metrics=completions.get_metrics,
        )
        heldout_curve = HeldoutCurve(metadata)
        yield Services(
            job=config.job,
            settings=settings,
            secrets=secrets,
            info=info,
            member=member,
            network=network,
            metadata=metadata,
            scheduler=scheduler,
            statistics=statistics,
            steps=StepService(pool, member, scheduler, statistics),
            reader=reader,
            checkpoints=checkpoints,
            replicator=replicator,
            reverter=Reverter(
                member=member,
                store=checkpoints,
                replicator=replicator,
                peers=peers,
                tiles=trainer.engine.tiles,
                shapes=settings.get_trained_shapes(),
                timeout_seconds=pool.get_request_timeout_seconds(),
            ),
            completions=completions,
            heldout_curve=heldout_curve,
            status=StatusCollector(settings, info, reporter, peers, heldout_curve, registry),
            tile_count=len(trainer.tile_sizes),
        )


async def _open_disk(data_directory: Path, log_interval_seconds: float) -> DirectoryDisk:
    """An exit would not end a blocked call either, so the start waits for it."""
    task = asyncio.create_task(asyncio.to_thread(DirectoryDisk, data_directory))
    while not (await asyncio.wait([task], timeout=log_interval_seconds))[0]:
        _logger.warning("waiting for data_directory=%s; its file system may be frozen", data_directory)
    return task.result()


def _build_member_settings(config: ServerConfig, settings: JobSettings) -> MemberSettings:
    return MemberSettings(
        job_id=settings.job_id,
        token_budget=settings.training.get_token_budget(),
        min_round_count=settings.training.min_round_count,
        schedule=settings.training.schedule,
        max_staleness_versions=settings.pool.get_max_staleness_versions(),
        min_round_seconds=settings.pool.get_min_round_seconds(),
        target_round_seconds=settings.pool.target_round_seconds,
        max_stale_fraction=settings.pool.max_stale_fraction,
        access_rules=read_access_rules(config.job.path),
        min_member_count=1 if config.is_single_server else 2,
        snapshot_interval_versions=settings.pool.snapshot_interval_versions,
        peer_timeout_seconds=settings.pool.peer_timeout_seconds,
        lag_timeout_seconds=settings.pool.get_lag_timeout_seconds(),
    )
