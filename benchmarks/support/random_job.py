"""Create a job of a real model's shape with seeded random weights, for machines that lack the model.

    splittune prepare --model EleutherAI/pythia-1.4b --device-memory 2GB --job-directory job
    python -m benchmarks.support.random_job template job template        # Once; the result has a few MB.
    python -m benchmarks.support.random_job fill template random-job     # On each machine; needs no PyTorch.

The template has its own job id and secrets. Every `fill` of it gives the same bytes. Such a job measures
speed and memory, and says nothing about accuracy.
"""

import argparse
import math
import shutil
import uuid
from pathlib import Path

import msgspec
import numpy as np
import numpy.typing as npt

from splittune.common.durability import hash_file
from splittune.common.secrets import create_secrets
from splittune.job import bundle
from splittune.job.adapter_whitening import get_whitening_shapes
from splittune.job.architecture import WeightShapes
from splittune.job.checksums import write_checksums
from splittune.job.settings import JobDirectory
from splittune.model.preparation.settings_files import write_settings
from splittune.model.tensor_files import encode_header

# Of int16 values. It gives a standard deviation of 0.018, and multiples of the front's update quantum.
_SCALE = np.float32(2.0**-20)


def create_template(job: JobDirectory, template: JobDirectory) -> None:
    omitted_names = job.back_weights_path.name, job.adapter_weights_path.name
    omitted_names += bundle.WEIGHTS_FILE_NAME, bundle.EMBEDDING_FILE_NAME
    shutil.copytree(
        job.path, template.path, ignore=shutil.ignore_patterns(*omitted_names, "secrets", "pool*")
    )
    create_secrets(template.secrets_directory)
    settings = msgspec.structs.replace(job.load_settings(), job_id=uuid.uuid4().hex)
    write_settings(template, settings)


def generate_tensor(bits: np.random.PCG64, name: str, shape: tuple[int, ...]) -> npt.NDArray[np.float32]:
    if len(shape) == 1:
        return np.full(shape, name.endswith(".weight"), np.float32)
    size = math.prod(shape)
    return bits.random_raw(math.ceil(size / 4)).view("<i2")[:size].reshape(shape) * _SCALE


def write_tensors(path: Path, shapes: WeightShapes, bits: np.random.PCG64) -> None:
    with path.open("wb") as file:
        file.write(encode_header(shapes, {}))
        for name, shape in shapes.items():
            file.write(generate_tensor(bits, name, shape).data)


def fill_job(template: JobDirectory, job: JobDirectory) -> None:
    shutil.copytree(template.path, job.path)
    job.secrets_directory.chmod(0o700)
    settings, bits = job.load_settings(), np.random.PCG64(0)
    architecture = settings.architecture
    front_shapes = architecture.get_block_shapes(range(settings.cut_layer))
    write_tensors(job.bundle_directory / bundle.WEIGHTS_FILE_NAME, front_shapes, bits)
    embedding = generate_tensor(bits, "embedding", (architecture.vocabulary_size, architecture.hidden_size))
    np.save(job.bundle_directory / bundle.EMBEDDING_FILE_NAME, embedding.astype(np.float16))
    write_tensors(job.back_weights_path, architecture.get_back_shapes(settings.cut_layer), bits)
    if whitening_shapes := get_whitening_shapes(settings.get_trained_shapes()):
        write_tensors(job.adapter_weights_path, whitening_shapes, bits)
    base_digest = bundle.compute_base_digest(lambda name: hash_file(job.bundle_directory / name))
    write_settings(job, msgspec.structs.replace(settings, base_digest=base_digest))
    write_checksums(job)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=["template", "fill"])
    parser.add_argument("source_directory", type=Path)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    arguments = parser.parse_args()
    action = create_template if arguments.action == "template" else fill_job
    action(JobDirectory(arguments.source_directory), JobDirectory(arguments.output_directory))


if __name__ == "__main__":
    main()
