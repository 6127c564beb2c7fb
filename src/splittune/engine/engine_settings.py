"""The configuration of an `Engine`."""

from dataclasses import dataclass, field
from functools import cached_property
from typing import Self

from splittune.common.errors import InvalidInputError
from splittune.engine.kernels.products.precision import Precision, ProductTypes, select_product_types
from splittune.job.architecture import Architecture
from splittune.job.server_cost import MAX_ACTIVATION_BYTES, get_max_activation_bytes
from splittune.job.settings import JobSettings
from splittune.job.training_settings import TensorEncoding, TrainingSettings


@dataclass(frozen=True, kw_only=True)
class EngineSettings:
    architecture: Architecture
    cut_layer: int
    epsilon: float  # The size of the devices' perturbation.
    start_token_id: int = 0  # Affects only the rounding errors.
    training: TrainingSettings = field(default_factory=TrainingSettings)
    precision: Precision = "auto"
    thread_count: int = 1
    # A round whose saved activations exceed this runs in several chunks, and emits gradients in the last.
    max_activation_bytes: int = MAX_ACTIVATION_BYTES

    def __post_init__(self) -> None:
        if self.thread_count < 1:
            raise InvalidInputError(f"thread_count={self.thread_count} must be at least 1")

    @classmethod
    def from_job(cls, job: JobSettings, thread_count: int) -> Self:
        return cls(
            architecture=job.architecture,
            cut_layer=job.cut_layer,
            epsilon=job.device.epsilon,
            start_token_id=job.build_manifest().delimiters[0],
            training=job.resolve_training(),
            precision=job.pool.precision,
            thread_count=thread_count,
            max_activation_bytes=get_max_activation_bytes(job),
        )

    @cached_property
    def product_types(self) -> ProductTypes:
        return select_product_types(self.precision)

    @property
    def gradient_encoding(self) -> TensorEncoding:
        return TensorEncoding.FLOAT32 if self.precision == "float32" else self.training.gradient_encoding
