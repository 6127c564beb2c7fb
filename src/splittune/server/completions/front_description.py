"""The response of `GET /v1/front`."""

import msgspec

from splittune.job.settings import JobDirectory, JobSettings
from splittune.model.tensor_files import TensorReader
from splittune.protocol.completions import FrontDescription


def build_front_description(job: JobDirectory, settings: JobSettings) -> FrontDescription:
    position_embedding = b""
    if settings.architecture.has_learned_positions:
        rows = TensorReader(job.position_weights_path)["position_embedding.weight"]
        position_embedding = rows[: settings.device.max_step_tokens].astype("<f4").tobytes()
    return FrontDescription(
        job_id=settings.job_id,
        architecture=msgspec.to_builtins(settings.architecture),
        cut_layer=settings.cut_layer,
        position_embedding=position_embedding,
    )
