"""Fills the kernel cache without a job. The compiled code depends on the CPU, but not on the model."""

import numpy as np

from splittune.engine.engine import Engine
from splittune.engine.engine_settings import EngineSettings
from splittune.job.architecture import Architecture
from splittune.job.training_settings import TrainingSettings

_ARCHITECTURE = Architecture(
    vocabulary_size=256,
    hidden_size=64,
    layer_count=2,
    head_count=2,
    key_value_head_count=2,
    head_size=32,
    mlp_size=128,
    max_position_count=64,
)


def compile_kernels() -> None:
    """Call each compiled entry point once, on a tiny model."""
    rng = np.random.default_rng(0)
    weights = {
        name: 0.1 * rng.standard_normal(shape, np.float32)
        for name, shape in _ARCHITECTURE.get_weight_shapes().items()
    }
    training = TrainingSettings(adapter_rank=1)  # Adapters use all entry points.
    engine = Engine(
        EngineSettings(architecture=_ARCHITECTURE, cut_layer=1, epsilon=1e-3, training=training), weights
    )
    engine.store.stage_update(1, 0, b"")
    engine.create_decoder().compile_kernel()
    engine.close()
