"""A job's settings (job.toml) and the layout of its directory."""

import math
import tomllib
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from splittune.common.errors import InvalidInputError
from splittune.job.adapters import get_trained_shapes
from splittune.job.architecture import Architecture, WeightShapes
from splittune.job.bundle import BundleManifest, TensorSpecification, load_manifest
from splittune.job.device_settings import DeviceSettings
from splittune.job.pool_settings import PoolSettings, migrate_pool_section, reject_removed_settings
from splittune.job.training_settings import TensorEncoding, TrainingSettings

JOB_FORMAT_VERSION = 3
# Format 3 with training.adapter_rank. A pool compares the formats, so an edit cannot add or remove adapters.
ADAPTER_JOB_FORMAT_VERSION = 4
# The default encodings of formats 1 and 2, which had no compressed one.
_FORMAT_2_ENCODINGS = {
    "gradient_encoding": TensorEncoding.INT8,
    "update_encoding": TensorEncoding.INT4,
    "state_encoding": TensorEncoding.INT8,
}
# The defaults of format 1 that differ from today's. They keep the learning rate of a running job continuous.
_FORMAT_1_TRAINING_DEFAULTS = {
    "schedule": "linear",
    "token_budget": 60_000_000,
    "reference_round_tokens": 8192,
    "learning_rate": 6e-4,
    "head_learning_rate": 3e-4,
    "vector_learning_rate": 2e-3,
}


class TunableSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The sections of job.toml that the operator chooses."""

    training: TrainingSettings = msgspec.field(default_factory=TrainingSettings)
    device: DeviceSettings = msgspec.field(default_factory=DeviceSettings)
    pool: PoolSettings = msgspec.field(default_factory=PoolSettings)


class JobSettings(TunableSettings, frozen=True, kw_only=True):
    """All of job.toml. `prepare` derives the fields below from the model."""

    format_version: int = JOB_FORMAT_VERSION
    job_id: str
    base_digest: str
    cut_layer: int  # The number of blocks in the front.
    bundle_format_version: int = 1
    start_of_text_id: int | msgspec.UnsetType = msgspec.UNSET  # Absent if it equals end_of_text_id.
    end_of_text_id: int
    max_activation: float  # Servers reject a step in which an activation's magnitude exceeds it.
    architecture: Architecture

    def __post_init__(self) -> None:
        validate_split(self.architecture, self.cut_layer, self.device)
        if not 0 < self.max_activation < math.inf:
            raise InvalidInputError(f"max_activation={self.max_activation} must be positive and finite")
        if (self.format_version == ADAPTER_JOB_FORMAT_VERSION) != bool(self.training.get_adapter_rank()):
            raise InvalidInputError(
                f"only format_version={ADAPTER_JOB_FORMAT_VERSION} has training.adapter_rank, and needs it; "
                "restore it, or prepare a new job with --adapter-rank"
            )

    def get_trained_shapes(self) -> WeightShapes:
        """Return the shapes of the tensors in the pool's state and in its checkpoints."""
        return get_trained_shapes(self.architecture, self.cut_layer, self.training.get_adapter_rank())

    def resolve_training(self) -> TrainingSettings:
        """Return the training settings in effect: the default encodings of formats 1 and 2 mean compressed.

        `training` keeps the file's values, since the pool compares them with those of its first start.
        """
        encodings = {
            name: TensorEncoding.COMPRESSED
            for name, default in _FORMAT_2_ENCODINGS.items()
            if self.format_version <= 2 and getattr(self.training, name) is default
        }
        return msgspec.structs.replace(self.training, **encodings)

    def build_manifest(self) -> BundleManifest:
        """Return the part of these settings that devices receive."""
        shapes = self.architecture.get_block_shapes(range(self.cut_layer))
        return BundleManifest(
            format_version=self.bundle_format_version,
            job_id=self.job_id,
            base_digest=self.base_digest,
            hidden_size=self.architecture.hidden_size,
            vocabulary_size=self.architecture.vocabulary_size,
            max_position_count=self.architecture.max_position_count,
            start_of_text_id=self.start_of_text_id,
            end_of_text_id=self.end_of_text_id,
            device=self.device,
            tensors=tuple(TensorSpecification(name, shape) for name, shape in shapes.items()),
        )


SettingsT = TypeVar("SettingsT", bound=TunableSettings)


def validate_split(architecture: Architecture, cut_layer: int, device: DeviceSettings) -> None:
    """Raise InvalidInputError unless both halves have a block and the longest step fits the model."""
    if not 1 <= cut_layer < architecture.layer_count:
        raise InvalidInputError(
            f"cut_layer={cut_layer} must be at least 1 and less than layer_count={architecture.layer_count}"
        )
    if device.max_step_tokens > architecture.max_position_count:
        raise InvalidInputError(
            f"device.max_step_tokens={device.max_step_tokens} must not exceed the model's "
            f"max_position_count={architecture.max_position_count}, which is its context length or its "
            "sliding_window"
        )


def apply_overrides(settings: SettingsT, overrides: Mapping[str, Any]) -> SettingsT:
    """Return settings with the values in overrides, such as {"training": {"token_budget": 1000}}."""
    table = msgspec.to_builtins(settings)
    for name, value in overrides.items():
        is_section = isinstance(value, Mapping) and isinstance(table.get(name), dict)
        table[name] = {**table[name], **value} if is_section else value
    if isinstance(table["pool"], dict):
        table["pool"] = reject_removed_settings(table["pool"])
    try:
        return msgspec.convert(table, type(settings))
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid setting: {error}") from error


def read_toml(path: Path) -> dict[str, Any]:
    """Parse a UTF-8 TOML file, raising InvalidInputError with its path and the position of the error."""
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (tomllib.TOMLDecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"{path} is not valid UTF-8 TOML: {error}") from error


@dataclass(frozen=True)
class JobDirectory:
    """The output of `splittune prepare`. Every server of a pool needs an identical copy."""

    path: Path

    @property
    def settings_path(self) -> Path:
        return self.path / "job.toml"

    @property
    def back_weights_path(self) -> Path:
        return self.path / "back.safetensors"

    @property
    def adapter_weights_path(self) -> Path:
        """The initial down factors and their whitening directions, if the job has adapters."""
        return self.path / "adapters.safetensors"

    @property
    def position_weights_path(self) -> Path:
        """Exists only for a model with learned positions."""
        return self.path / "positions.safetensors"

    @property
    def bundle_directory(self) -> Path:
        return self.path / "bundle"

    @property
    def huggingface_directory(self) -> Path:
        return self.path / "huggingface"

    @property
    def secrets_directory(self) -> Path:
        return self.path / "secrets"

    def check_job_id(self, pool_job_id: str) -> None:
        """A successor job accepts the same credentials and has tensors of the same shapes."""
        if (job_id := self.load_settings().job_id) != pool_job_id:
            raise InvalidInputError(
                f"the pool runs job_id={pool_job_id}, but {self.path} has job_id={job_id}"
            )

    def load_settings(self) -> JobSettings:
        """Read and validate job.toml, and check that it agrees with the bundle that devices download."""
        if not self.settings_path.is_file():
            raise InvalidInputError(
                f"job_directory={self.path} has no job.toml; create the job with `splittune prepare`"
            )
        table = read_toml(self.settings_path)
        try:
            if (format_version := table.get("format_version")) not in range(
                1, ADAPTER_JOB_FORMAT_VERSION + 1
            ):
                raise InvalidInputError(
                    f"format_version={format_version!r} must be from 1 to {ADAPTER_JOB_FORMAT_VERSION}"
                )
            if format_version in (1, 2) and isinstance(training := table.setdefault("training", {}), dict):
                defaults = _FORMAT_1_TRAINING_DEFAULTS if format_version == 1 else {}
                table["training"] = defaults | _FORMAT_2_ENCODINGS | training
            if isinstance(pool := table.get("pool"), dict):
                table["pool"] = migrate_pool_section(pool)
            settings = msgspec.convert(table, JobSettings)
            _check_manifest(settings, load_manifest(self.bundle_directory))
        except (msgspec.ValidationError, InvalidInputError) as error:
            raise InvalidInputError(f"{self.settings_path}: {error}") from error
        return settings


def _check_manifest(settings: JobSettings, manifest: BundleManifest) -> None:
    # A server and a device that disagree on a value such as epsilon would train with wrong scalars.
    expected = settings.build_manifest()
    if expected.tensors != manifest.tensors:
        raise InvalidInputError(
            f"cut_layer={settings.cut_layer} and [architecture] do not describe the device bundle's tensors; "
            "restore them, or prepare a new job"
        )
    for prefix, section, stored in (("device.", expected.device, manifest.device), ("", expected, manifest)):
        for name, value in msgspec.structs.asdict(section).items():
            if value != getattr(stored, name):
                raise InvalidInputError(
                    f"{prefix}{name}={value} differs from {getattr(stored, name)} in the device bundle; "
                    "restore it, or prepare a new job with that value"
                )
