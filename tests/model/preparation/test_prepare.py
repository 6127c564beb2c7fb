"""From a Transformers model to a job directory and back."""

import stat

import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file
from tokenizers import Tokenizer

from splittune.common.errors import InvalidInputError
from splittune.common.secrets import SecretsDirectory
from splittune.device.replay.front import replay_front
from splittune.inference.definition import run_blocks
from splittune.job.settings import JobDirectory, apply_overrides
from splittune.job.training_settings import TrainingSettings
from splittune.model.job_weights import load_base_weights
from splittune.model.preparation import prepare
from splittune.model.preparation.device_cost import estimate_device_cost
from splittune.model.preparation.export import write_model
from splittune.model.preparation.export_source import ExportSource
from splittune.model.preparation.prepare import PrepareOptions, prepare_job
from splittune.model.preparation.settings_files import write_settings
from splittune.model.transformer import TorchOperations, build_positions, run_model
from splittune.protocol.access import AccessRules, read_access_rules, write_access_rules
from splittune.protocol.messages import WeightKind
from splittune.protocol.operator import PoolVersion
from splittune.protocol.steering import SettingChange
from tests.support.jobs import copy_tiny_job
from tests.support.models import FAMILY_OPTIONS, SAMPLE_NOTES, build_model, build_tokenizer, save_model

TEXT = "short pick in slot 4, größe 大"


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    return save_model(build_model(), tmp_path_factory.mktemp("model"))


def build_operations(job, weights, token_count):
    return TorchOperations(job.load_settings().architecture, weights, build_positions([token_count]))


def replay_random_steps(job, step_count):
    scalars = torch.randn(step_count, generator=torch.Generator().manual_seed(0)).tolist()
    front = replay_front(job.bundle_directory, enumerate(scalars))
    return {name: torch.from_numpy(weight) for name, weight in front.weights.items()}


@pytest.mark.parametrize("vocabulary_size", [None, 280])
@pytest.mark.parametrize("model_type", FAMILY_OPTIONS)
def test_job_and_export_predict_like_the_source_model(tmp_path, model_type, vocabulary_size):
    source = build_model(model_type, tie_word_embeddings=True)
    options = PrepareOptions(
        model=save_model(source, tmp_path / "source"), vocabulary_size=vocabulary_size, texts=SAMPLE_NOTES[2:]
    )

    job = prepare_job(options, tmp_path / "job")
    write_model(job, load_file(job.back_weights_path), tmp_path / "export")

    exported = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "export")
    tokenizer = transformers.AutoTokenizer.from_pretrained(tmp_path / "export")
    token_ids = torch.tensor(tokenizer(TEXT, add_special_tokens=False).input_ids)
    assert tokenizer.decode(token_ids) == TEXT
    assert (
        Tokenizer.from_file(str(job.bundle_directory / "tokenizer.json")).encode(TEXT).ids
        == token_ids.tolist()
    )
    assert tokenizer.eos_token_id == exported.config.eos_token_id == job.load_settings().end_of_text_id

    source_ids = build_tokenizer().get_vocab()
    kept_ids = torch.tensor(
        [source_ids[token] for token in tokenizer.convert_ids_to_tokens(range(len(tokenizer)))]
    )
    expected = source(kept_ids[token_ids][None]).logits[0, :, kept_ids]
    expected -= expected.mean(-1, keepdim=True)
    job_logits = run_model(build_operations(job, load_base_weights(job), len(token_ids)), token_ids)
    torch.testing.assert_close(job_logits, expected, atol=1e-5, rtol=0)
    torch.testing.assert_close(exported(token_ids[None]).logits[0], expected, atol=1e-5, rtol=0)


def test_export_contains_the_given_front_and_back(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    front = replay_random_steps(job, 500)
    back = {name: 1.1 * tensor for name, tensor in load_file(job.back_weights_path).items()}
    token_ids = torch.arange(20)

    write_model(job, back, tmp_path / "export", front)

    exported = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "export")
    expected = run_model(build_operations(job, load_base_weights(job) | front | back, 20), token_ids)
    torch.testing.assert_close(exported(token_ids[None]).logits[0], expected, atol=1e-5, rtol=0)
    assert len({path.stat().st_mode for path in (tmp_path / "export").iterdir()}) == 1


def test_export_rejects_an_incomplete_back(tmp_path):
    job = copy_tiny_job(tmp_path / "job")
    back = load_file(job.back_weights_path)
    del back["head.weight"]

    with pytest.raises(InvalidInputError, match=r"head.weight has shape=None"):
        write_model(job, back, tmp_path / "export")


def test_activation_limit_admits_a_drifted_front_but_not_a_scaled_upload(tmp_path):
    # 5,000 steps of 10 times the default size drift as far as 500,000 default steps.
    step_ratio = 10 * copy_tiny_job(tmp_path / "default").load_settings().device.step_ratio
    job = copy_tiny_job(tmp_path / "job", device={"step_ratio": step_ratio})

    def compute_magnitude(weights):
        operations = build_operations(job, weights, 256)
        return run_blocks(operations, operations.embed_tokens(torch.arange(256)), range(2)).abs().max()

    base = load_base_weights(job)
    drifted_magnitude = compute_magnitude(base | replay_random_steps(job, 5000))
    assert drifted_magnitude < job.load_settings().max_activation < 1000 * compute_magnitude(base)


def test_successor_inherits_settings_and_credentials_under_a_new_id(tmp_path, model_directory):
    overrides = {"device": {"epsilon": 0.002}, "training": {"token_budget": 5000, "min_round_count": 7}}
    first = prepare_job(
        PrepareOptions(model=model_directory, cut_layer=1, overrides=overrides), tmp_path / "a"
    )
    SecretsDirectory(first.secrets_directory).initialize_signing_key()
    credential = SecretsDirectory(first.secrets_directory).issue_credential("device-1")
    options = PrepareOptions(
        model=model_directory,
        previous_job=first,
        access_rules=AccessRules(source_job_id=first.load_settings().job_id),
        overrides={"training": {"token_budget": 9}},
    )

    second = prepare_job(options, tmp_path / "b")

    settings = second.load_settings()
    assert settings.job_id != first.load_settings().job_id
    assert (settings.cut_layer, settings.device.epsilon) == (1, 0.002)
    assert (settings.training.token_budget, settings.training.min_round_count) == (9, 7)
    assert SecretsDirectory(second.secrets_directory).signer.verify_token(credential.token).id == "device-1"
    assert stat.S_IMODE(second.secrets_directory.stat().st_mode) == 0o700


def test_successor_needs_checksummed_rules_and_names_every_predecessor(tmp_path, model_directory):
    previous = copy_tiny_job(tmp_path / "a", job_id="third")
    write_access_rules(previous.path, AccessRules(source_job_id="second", earlier_job_ids=("first",)))
    (previous.secrets_directory / "access.json").write_text('{"format_version": 2, "source_job_id": "third"}')
    options = PrepareOptions(model=model_directory, previous_job=previous)
    with pytest.raises(InvalidInputError, match="--previous-url"):
        prepare_job(options, tmp_path / "b")

    write_access_rules(previous.secrets_directory, AccessRules(source_job_id="third"))

    assert read_access_rules(prepare_job(options, tmp_path / "b").path).predecessor_ids == (
        "first",
        "second",
        "third",
    )


def test_successor_of_a_job_with_retired_settings_gets_the_current_ones(tmp_path, model_directory):
    first = copy_tiny_job(tmp_path / "a")
    training = {
        "schedule": "linear",
        "token_budget": 9,
        "reference_round_tokens": 8192,
        "matrix_optimizer": "adamw",
    }
    write_settings(first, apply_overrides(first.load_settings(), {"training": training}))
    access_rules = AccessRules(source_job_id=first.load_settings().job_id)

    second = prepare_job(
        PrepareOptions(model=model_directory, previous_job=first, access_rules=access_rules), tmp_path / "b"
    )

    assert second.load_settings().training == TrainingSettings(token_budget=9, peak_round_tokens=320_000)


def test_existing_job_is_never_overwritten(tmp_path, model_directory):
    job = copy_tiny_job(tmp_path)
    expected = {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}

    with pytest.raises(InvalidInputError, match="is not empty"):
        prepare_job(PrepareOptions(model=model_directory), job.path)

    assert {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()} == expected


def test_job_created_during_a_run_is_not_overwritten(tmp_path, model_directory, monkeypatch):
    other = copy_tiny_job(tmp_path / "other", job_id="other")

    def move_entries(*_):
        for path in other.path.iterdir():
            path.rename(tmp_path / "job" / path.name)

    monkeypatch.setattr(prepare, "check_export", move_entries)

    with pytest.raises(OSError, match="not empty"):
        prepare_job(PrepareOptions(model=model_directory), tmp_path / "job")

    assert JobDirectory(tmp_path / "job").load_settings().job_id == "other"


def test_failed_write_leaves_no_file(tmp_path, model_directory, monkeypatch):
    def fail_write(*_):
        raise OSError("No space left on device")

    monkeypatch.setattr(prepare, "write_settings", fail_write)

    with pytest.raises(OSError, match="No space"):
        prepare_job(PrepareOptions(model=model_directory), tmp_path)

    assert list(tmp_path.iterdir()) == []


def test_device_memory_refusal_names_the_largest_cut(tmp_path, model_directory):
    settings = copy_tiny_job(tmp_path / "tiny").load_settings()
    memory_bytes = estimate_device_cost(settings.architecture, 2, settings.device).memory_bytes

    with pytest.raises(InvalidInputError, match=r"cut_layer=3 needs .* cut_layer=2 is the largest that fits"):
        prepare_job(
            PrepareOptions(model=model_directory, cut_layer=3, device_memory_bytes=memory_bytes),
            tmp_path / "job",
        )

    job = prepare_job(
        PrepareOptions(model=model_directory, device_memory_bytes=memory_bytes), tmp_path / "job"
    )
    assert job.load_settings().cut_layer == 2


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"cut_layer": 4}, "cut_layer=4 must be at least 1 and less than layer_count=4"),
        ({"cut_layer": 0}, "cut_layer=0"),
        ({"device_memory_bytes": 10**6}, "no cut fits"),
        ({"overrides": {"device": {"max_step_tokens": 300}}}, "max_position_count=256"),
        ({"overrides": {"training": {"token_buget": 1}}}, "token_buget"),
        ({"overrides": {"training": {"matrix_optimizer": "adamw"}}}, "adamw only continues an existing job"),
        ({"overrides": {"training": {"schedule": "linear", "token_budget": 9}}}, "linear only continues"),
        ({"overrides": {"architecture": {"hidden_size": 1}}}, "architecture"),
    ],
)
def test_invalid_option_is_named(tmp_path, model_directory, options, message):
    with pytest.raises(InvalidInputError, match=message):
        prepare_job(PrepareOptions(model=model_directory, **options), tmp_path / "job")

    assert not (tmp_path / "job").exists()


@pytest.mark.parametrize(
    ("replacement", "message"),
    [
        (None, "lacks 1 tensors"),
        (torch.zeros(3), "cannot load model"),
        (torch.full((64,), torch.nan), "non-finite value in blocks.0.mlp_output.bias"),
        (torch.full((64,), 1e5), "overflows float16"),
    ],
)
def test_invalid_tensor_is_rejected(tmp_path, replacement, message):
    model, weights_path = save_model(build_model(), tmp_path), tmp_path / "model.safetensors"
    state = load_file(weights_path) | {"gpt_neox.layers.0.mlp.dense_4h_to_h.bias": replacement}
    save_file({name: tensor for name, tensor in state.items() if tensor is not None}, weights_path)

    with pytest.raises(InvalidInputError, match=message):
        prepare_job(PrepareOptions(model=model), tmp_path / "job")


@pytest.mark.parametrize(
    ("pattern", "message"),
    [
        ("tokenizer*", "has no tokenizer"),
        ("config.json", "cannot load"),
        ("model.safetensors", "cannot load"),
    ],
)
def test_missing_model_file_is_reported_in_one_line(tmp_path, pattern, message):
    model = save_model(build_model(), tmp_path)
    for path in tmp_path.glob(pattern):
        path.unlink()

    with pytest.raises(InvalidInputError, match=message) as error:
        prepare_job(PrepareOptions(model=model), tmp_path / "job")

    assert "\n" not in str(error.value)


@pytest.mark.parametrize(
    ("section", "name", "value"),
    [
        ("training", "token_budget", 10**20),
        ("training", "token_budget", 2**53),
        ("training", "horizon_tokens", 10**400),
        ("training", "momentum", 0.999),
        ("training", "learning_rate", 1e6),
        ("training", "key_learning_rate_fraction", 1e9),
        ("training", "average_power", 1e308),
        ("training", "muon_iteration_count", 10**9),
        ("device", "epsilon", 1e-5),
        ("device", "epsilon", 0.01),
        ("device", "step_ratio", 10),
        ("device", "max_passes_per_note", 10**20),
        ("pool", "snapshot_interval_versions", 10**20),
        ("pool", "peer_timeout_seconds", 1e300),
        ("pool", "target_round_seconds", 1e308),
        ("pool", "min_round_seconds", 1e-320),
    ],
    ids=lambda value: str(value)[:30],
)
def test_setting_that_cannot_train_is_refused(tmp_path, model_directory, section, name, value):
    with pytest.raises(InvalidInputError, match=f"{section}.{name}="):
        prepare_job(PrepareOptions(model=model_directory, overrides={section: {name: value}}), tmp_path)


def test_successor_inherits_an_extended_budget_and_changed_settings(tmp_path):
    first = copy_tiny_job(tmp_path / "a", training={"token_budget": 5000})
    job_id = first.load_settings().job_id
    version = PoolVersion(
        job_id=job_id,
        version=9,
        step_count=9,
        token_count=6000,
        budget_changes=[(0, 5000), (7, 8000)],
        setting_changes=(SettingChange(8, "training.momentum", 0.5),),
    )
    source = ExportSource.from_version(version, WeightKind.AVERAGE)
    write_model(first, load_file(first.back_weights_path), tmp_path / "model", source=source)
    options = PrepareOptions(
        model=str(tmp_path / "model"), previous_job=first, access_rules=AccessRules(source_job_id=job_id)
    )

    training = prepare_job(options, tmp_path / "b").load_settings().training
    assert (training.token_budget, training.momentum) == (8000, 0.5)
