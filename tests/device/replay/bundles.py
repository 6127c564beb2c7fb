"""Bundles with only the two files that replay reads."""

from safetensors.numpy import save_file

from splittune.job.bundle import BundleManifest, TensorSpecification, encode_manifest


def write_bundle(directory, weights, settings):
    manifest = BundleManifest(
        job_id="job",
        base_digest="",
        hidden_size=1,
        vocabulary_size=1,
        max_position_count=1,
        end_of_text_id=0,
        device=settings,
        tensors=tuple(TensorSpecification(name, weight.shape) for name, weight in weights.items()),
    )
    (directory / "bundle.json").write_bytes(encode_manifest(manifest))
    save_file(weights, directory / "front.safetensors")
