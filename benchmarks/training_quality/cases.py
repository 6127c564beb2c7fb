"""The cases of the quality table. Each is one training run, with default training settings."""

from dataclasses import dataclass, field
from enum import Enum, auto

from benchmarks.training_quality.corpora import SiteCorpus

REFERENCE_MODEL = "EleutherAI/pythia-70m"
_MAINTNORM, _BANKING77, _GCIDE = SiteCorpus("maintnorm"), SiteCorpus("banking77"), SiteCorpus("gcide")


class RunKind(Enum):
    POOL = auto()  # Server processes and real devices.
    IN_PROCESS = auto()  # The production training code without a network, as in `compare`.
    LARGE_ROUNDS = auto()  # See `large_rounds`.


@dataclass(frozen=True, kw_only=True)
class Case:
    sites: tuple[SiteCorpus, ...]
    read_token_counts: tuple[int, ...]  # The devices' tokens at which the model is scored.
    max_gaps: tuple[float, ...]  # In points of accuracy, for each site.
    model: str = REFERENCE_MODEL
    site_turn_count: int = 0  # The sites train in turn this many times each. 0 mixes them.
    device_count: int = 64  # Of each site.
    first_device_share: float = 0.0  # Of the notes. 0 divides them evenly.
    run_kind: RunKind = RunKind.POOL
    round_step_count: int = 32  # The most steps in a round, unless a pool forms the rounds.
    core_count: int = 2
    # Device 0 uploads random labels, and must be named. The reference is then the same run without the fault.
    has_faulty_device: bool = False
    overrides: dict[str, dict[str, float]] = field(default_factory=dict)  # Of the job's settings.
    server_thread_count: int | None = None  # Default: half of core_count.
    restart_token_counts: tuple[int, ...] = ()  # The devices' tokens at which all servers are killed.
    server_count: int = 1
    server_core_count: int = 0  # The servers share this many cores. 0 does not pin them.


# The longest come first, so that parallel runs end together.
CASES = {
    # The rounds of 24 servers at their highest rate.
    "large-rounds": Case(
        sites=(SiteCorpus("generated"),),
        read_token_counts=(60_000_000,),
        max_gaps=(1,),
        run_kind=RunKind.LARGE_ROUNDS,
        round_step_count=10_000,
        core_count=7,
    ),
    "gcide": Case(
        sites=(_GCIDE,),
        read_token_counts=(30_000, 300_000, 8_000_000),
        max_gaps=(1,),
        device_count=160,
        core_count=6,
    ),
    "one-large-device": Case(
        sites=(_MAINTNORM,),
        read_token_counts=(300_000,),
        max_gaps=(1.5,),
        device_count=32,
        first_device_share=0.9,
        run_kind=RunKind.IN_PROCESS,
        core_count=3,
    ),
    "smollm2": Case(
        sites=(_MAINTNORM,),
        read_token_counts=(100_000,),
        max_gaps=(1.5,),
        model="HuggingFaceTB/SmolLM2-135M-Instruct",
        device_count=32,
        run_kind=RunKind.IN_PROCESS,
        core_count=1,
    ),
    "four-turns": Case(
        sites=(_MAINTNORM, _BANKING77), read_token_counts=(400_000,), max_gaps=(2, 2), site_turn_count=4
    ),
    "first-site-stops": Case(
        sites=(_MAINTNORM, _BANKING77), read_token_counts=(400_000,), max_gaps=(4, 2), site_turn_count=1
    ),
    "saturated-pool": Case(
        sites=(_MAINTNORM, _BANKING77),
        read_token_counts=(400_000,),
        max_gaps=(4, 2),
        site_turn_count=1,
        core_count=5,
        server_thread_count=1,
        overrides={"pool": {"target_round_seconds": 0.7}},
    ),
    "budget-and-restarts": Case(
        sites=(_MAINTNORM, _BANKING77),
        read_token_counts=(400_000,),
        max_gaps=(4, 2),
        site_turn_count=1,
        overrides={"training": {"token_budget": 410_000}},  # With room for the steps in flight.
        restart_token_counts=(220_000, 300_000),
    ),
    # The two cases above at once.
    "three-servers": Case(
        sites=(_MAINTNORM, _BANKING77),
        read_token_counts=(400_000,),
        max_gaps=(4, 2),
        site_turn_count=1,
        core_count=6,
        server_count=3,
        server_core_count=2,
        server_thread_count=1,
        overrides={"pool": {"target_round_seconds": 0.7}, "training": {"token_budget": 410_000}},
        restart_token_counts=(220_000, 300_000),
    ),
    # In these two, note_fraction gives the second site the last 30% of the tokens.
    "late-maintnorm": Case(
        sites=(_BANKING77, SiteCorpus("maintnorm", 0.606)),
        read_token_counts=(400_000,),
        max_gaps=(4, 2),
        site_turn_count=1,
    ),
    "late-banking77": Case(
        sites=(_MAINTNORM, SiteCorpus("banking77", 0.303)),
        read_token_counts=(400_000,),
        max_gaps=(4, 2),
        site_turn_count=1,
    ),
    "maintnorm": Case(sites=(_MAINTNORM,), read_token_counts=(30_000, 300_000), max_gaps=(1,)),
    "wrong-labels": Case(
        sites=(_BANKING77,),
        read_token_counts=(150_000,),
        max_gaps=(0.5,),
        device_count=100,
        has_faulty_device=True,
    ),
    "many-small-devices": Case(
        sites=(_MAINTNORM,),
        read_token_counts=(300_000,),
        max_gaps=(1.5,),
        device_count=2000,
        run_kind=RunKind.IN_PROCESS,
        core_count=1,
    ),
}
