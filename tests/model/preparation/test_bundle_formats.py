"""The start token and the embedding's type, which decide the format of a job's bundle."""

import json

import numpy as np
import pytest
import torch
import transformers
from msgspec import UNSET
from msgspec.structs import replace
from safetensors.torch import load_file

from splittune.device import FrontRuntime
from splittune.device.replay.front import replay_front
from splittune.engine.gradient_limits import build_calibration_steps
from splittune.model.generation import sample_notes
from splittune.model.preparation.export import write_model
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.model.preparation.settings_files import write_settings
from splittune.model.preparation.source_model import load_tokenizer, update_json_file
from splittune.model.weight_arrays import load_base_arrays, open_base_arrays
from tests.support.models import END_OF_TEXT, VOCABULARY_SIZE, build_model, save_model, save_model_with_bos

BOS_ID = VOCABULARY_SIZE


def read_manifest(job):
    return json.loads((job.bundle_directory / "bundle.json").read_text())


def save_bfloat16_model(directory):
    model = build_model("llama")
    model.get_input_embeddings().weight[5, 0] = 1e-10  # float16 cannot hold it.
    return save_model(model.bfloat16(), directory)


def test_devices_and_rehearsal_start_notes_with_the_bos_of_the_model(tmp_path):
    job = prepare_job(PrepareOptions(model=save_model_with_bos(tmp_path / "source")), tmp_path / "job")

    [segment] = FrontRuntime(job.bundle_directory).tokenizer.encode_segments("short pick", 256)
    notes = sample_notes(job.load_settings(), load_base_arrays(job), note_count=2, seed=0)

    assert (segment[0], segment[-1]) == (BOS_ID, 0)
    assert [note[0] for note in notes] == [BOS_ID, BOS_ID]
    assert read_manifest(job)["format_version"] == 2  # A device that would ignore the BOS refuses it.


@pytest.mark.parametrize(
    ("bos_token", "config_id", "expected_token"),
    [("<s>", 0, "<s>"), (None, BOS_ID, "<s>"), (None, 7, END_OF_TEXT), (None, None, END_OF_TEXT)],
)
def test_start_token_of_a_tokenizer_that_prepends_none(tmp_path, bos_token, config_id, expected_token):
    source = save_model_with_bos(tmp_path)
    update_json_file(tmp_path / "tokenizer.json", {"post_processor": None})
    update_json_file(tmp_path / "tokenizer_config.json", {"bos_token": bos_token})
    update_json_file(tmp_path / "config.json", {"bos_token_id": config_id})

    assert load_tokenizer(source, vocabulary_size=280, texts=()).start_token == expected_token


def test_format_1_job_and_its_successor_start_notes_with_the_end_of_text_token(tmp_path):
    source = save_model_with_bos(tmp_path / "source", chat_template="{{ bos_token }}")
    job = prepare_job(PrepareOptions(model=source), tmp_path / "job")
    # Releases up to 0.2.0 ignored the model's BOS.
    settings = replace(job.load_settings(), bundle_format_version=1, start_of_text_id=UNSET)
    write_settings(job, settings)
    write_model(job, load_file(job.back_weights_path), tmp_path / "model")

    successor = prepare_job(PrepareOptions(model=str(tmp_path / "model")), tmp_path / "successor")

    assert transformers.AutoTokenizer.from_pretrained(tmp_path / "model")("a").input_ids[0] == 0
    for prepared in (job, successor):
        assert read_manifest(prepared)["format_version"] == 1
        assert "start_of_text_id" not in read_manifest(prepared)
        assert FrontRuntime(prepared.bundle_directory).tokenizer.encode_segments("a", 256)[0][0] == 0


def test_bfloat16_embedding_takes_half_the_bytes_and_changes_no_value(tmp_path, monkeypatch):
    source = save_bfloat16_model(tmp_path / "source")
    job = prepare_job(PrepareOptions(model=source), tmp_path / "job")
    monkeypatch.setattr("splittune.model.preparation.prepare.select_embedding_dtype", lambda _: torch.float32)
    float32_job = prepare_job(PrepareOptions(model=source), tmp_path / "float32")

    def compute_activations(bundle_directory):
        front = replay_front(bundle_directory, [(1, 0.5), (2, -3.0)])
        return FrontRuntime(bundle_directory).compute_activations(front, [0, 5, 319]).tobytes()

    embeddings = [np.load(each.bundle_directory / "embedding.npy") for each in (job, float32_job)]
    assert [embedding.itemsize for embedding in embeddings] == [2, 4]
    assert [read_manifest(each)["format_version"] for each in (job, float32_job)] == [2, 1]
    assert load_base_arrays(job)["embedding.weight"].tobytes() == embeddings[1].tobytes()
    assert compute_activations(job.bundle_directory) == compute_activations(float32_job.bundle_directory)


@pytest.mark.parametrize(("family", "dtype"), [("llama", torch.bfloat16), ("opt", torch.float16)])
def test_mapped_16_bit_embedding_gives_the_same_calibration(tmp_path, family, dtype):
    model = build_model(family)
    model.get_input_embeddings().weight[5, 0] = 1e-10  # Prevents a conversion of bfloat16 to float16.
    job = prepare_job(
        PrepareOptions(model=save_model(model.to(dtype), tmp_path / "source")), tmp_path / "job"
    )
    settings, mapped_weights = job.load_settings(), open_base_arrays(job)

    steps = build_calibration_steps(settings.architecture, settings.cut_layer, mapped_weights)

    assert mapped_weights["embedding.weight"].itemsize == 2
    assert steps == build_calibration_steps(settings.architecture, settings.cut_layer, load_base_arrays(job))


def test_float16_embedding_stays_in_format_1(tmp_path):
    source = save_model(build_model("llama").to(torch.float16), tmp_path / "source")

    job = prepare_job(PrepareOptions(model=source), tmp_path / "job")

    assert np.load(job.bundle_directory / "embedding.npy").dtype == np.float16
    assert read_manifest(job)["format_version"] == 1
