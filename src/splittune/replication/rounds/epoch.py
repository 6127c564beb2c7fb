"""What the rounds of one epoch share on one member."""

import asyncio
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field

from splittune.common.buffers import Buffer
from splittune.engine.interface import Trainer
from splittune.protocol.arithmetic import Arithmetic
from splittune.replication.cluster.activity import ActivityMonitor
from splittune.replication.exchange.plan import ExchangePlan
from splittune.replication.interface import MemberSettings, StepSource
from splittune.replication.rounds.plan import StepSelection
from splittune.replication.rounds.stragglers import DemotionPolicy
from splittune.replication.state.ledger import Ledger


@dataclass(kw_only=True)
class EpochState:
    settings: MemberSettings
    trainer: Trainer
    ledger: Ledger
    replacements: dict[str, Sequence[Buffer]]  # See `Replica.replacements`.
    step_source: StepSource
    activity: ActivityMonitor
    policy: DemotionPolicy
    revert_version: int = 0  # Of the epoch's last plan with a revert.
    empty_version: int | None = None  # Of a round in which this member takes no step.
    # That this member computed in the last two rounds.
    last_token_counts: deque[int] = field(default_factory=lambda: deque([0], maxlen=2))
    arithmetics: tuple[Arithmetic, ...] = ()  # By rank, from the epoch's first plan.
    late_ranks: list[int] | None = None  # This member's last measurement, until it has reported that.
    selections: list[StepSelection] = field(default_factory=list)  # Of the rounds that it last coordinated.


class RoundEvents:
    """The points of a round for which the next round waits. They hold no reference to the round."""

    def __init__(self, *, is_complete: bool = False) -> None:
        self.has_update = asyncio.Event()
        self.is_staged = asyncio.Event()  # All its updates have arrived, some without their optimizer state.
        self.has_states = asyncio.Event()
        self.is_applied = asyncio.Event()
        self.has_commands = False  # Other than a revert. Valid once the round has its plan.
        self.is_revert = False  # Likewise.
        self.omitted_ranks = frozenset[int]()  # Likewise. Those that the plan leaves out.
        self.exchange_plan: ExchangePlan | None = None  # Likewise. The next one is usually the same.
        if is_complete:
            for event in (self.has_update, self.is_staged, self.has_states, self.is_applied):
                event.set()
