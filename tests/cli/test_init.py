import re
import shutil
import stat

import pytest

from swarmpipe.config.presets import PRESETS
from swarmpipe.config.run import RUN_KEYS
from swarmpipe.operations.run_file import load_run_file
from swarmpipe.operations.run_template import KEY_DESCRIPTIONS
from swarmpipe.operations.update import find_changes
from swarmpipe.runlog.lab_directories import LabDirectory
from tests.cli.commands import get_error, run_command
from tests.model.test_pretrained import save_model


@pytest.fixture
def path(tmp_path, dataset):
    run_command("init", tmp_path / "run.toml", "--dataset", dataset, "--model", "tiny")
    return tmp_path / "run.toml"


def set_value(path, line):
    key = line.split()[0]
    text, match_count = re.subn(rf"^(# )?{key} = .*$", line, path.read_text(), flags=re.MULTILINE)
    path.write_text(text if match_count else text + line)


def test_dataset_without_usable_heldout_data_is_refused(tmp_path, dataset):
    shutil.copytree(dataset, tmp_path / "public", ignore=shutil.ignore_patterns("heldout"))
    error = get_error("init", tmp_path / "run.toml", "--dataset", tmp_path / "public", "--model", "tiny")
    assert "needs a copy of the dataset that includes heldout/" in error


def test_template_describes_every_key():
    described_keys = {key for descriptions in KEY_DESCRIPTIONS.values() for key in descriptions}
    assert described_keys == set(RUN_KEYS) - {
        "initial_weights_roots",
        "initial_weights_metadata",
        "emulated_size_ratio",
    }, "update operations/run_template.py"


@pytest.mark.parametrize("model", PRESETS)
@pytest.mark.parametrize("length", ["", "total_steps = 100000", "total_tokens = 1e12"])
def test_commented_values_are_the_defaults(tmp_path, dataset, model, length):
    path = tmp_path / "run.toml"
    run_command("init", path, "--dataset", dataset, "--model", model)
    if length:
        set_value(path, length)
    expected = load_run_file(path).config
    path.write_text(re.sub(r"^# (\w+ = )", r"\1", path.read_text(), flags=re.MULTILINE))
    assert load_run_file(path).config == expected


def test_init_prints_the_rates_that_the_run_gets(path):
    set_value(path, "total_steps = 100000")
    output = run_command("init", path, "--output-directory", path.parent / "lab")
    assert "learning_rate = 0.0019\n" in output and "activation_bits = 7\n" in output
    assert LabDirectory.open(path.parent / "lab/admin").description.config.optimizer.learning_rate == 0.0019


@pytest.mark.parametrize(("options", "stage_count"), [((), 24), (("--stage-count", 12), 12)])
def test_20b_has_its_size_in_any_number_of_stages(tmp_path, dataset, options, stage_count):
    expected = f"20b: 20,008,855,296 parameters in {stage_count} stages"
    assert expected in run_command("init", tmp_path / "run.toml", "--dataset", dataset, "--model=20b", *options)
    assert expected in run_command("plan", "--model=20b", *options)
    assert load_run_file(tmp_path / "run.toml").config.optimizer.total_tokens == 20 * 20_008_855_296


@pytest.mark.parametrize(
    ("line", "expected"),
    [("seed = 0", 49_152_000), ("total_tokens = 395e9", 395e9), ("total_tokens = 0", 0), ("total_steps = 70", 0)],
)
def test_run_has_a_length_unless_the_file_says_otherwise(path, line, expected):
    set_value(path, line)
    assert load_run_file(path).config.optimizer.total_tokens == expected


def test_update_with_total_steps_replaces_the_default_length(path):
    stored = load_run_file(path).config
    assert "total_tokens" not in find_changes(load_run_file(path, stored, is_update=True), stored)
    set_value(path, "total_steps = 100000")
    assert find_changes(load_run_file(path, stored, is_update=True), stored)["total_tokens"] == 0
    stored = load_run_file(path).config
    path.write_text(path.read_text().replace("total_steps = 100000", "total_tokens = 1e9"))
    changes = find_changes(load_run_file(path, stored, is_update=True), stored)
    assert changes == {"total_steps": 0, "total_tokens": 1e9}


def test_template_names_every_key(path):
    keys = {key for descriptions in KEY_DESCRIPTIONS.values() for key in descriptions}
    assert {key for key in keys if not re.search(rf"^(# )?{key}( = | is unset)", path.read_text(), re.M)} == set()


def test_20b_accepts_sequences_of_8192_tokens(tmp_path, dataset):
    path = tmp_path / "run.toml"
    run_command("init", path, "--dataset", dataset, "--model=20b", "--stage-count=24")
    set_value(path, "sequence_length = 8192")
    assert "is valid" in run_command("init", path)


def test_file_saved_on_windows_gives_the_same_run(path):
    expected = load_run_file(path)
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    assert load_run_file(path) == expected
    path.write_text(path.read_text(), encoding="utf-16")
    assert "save it as UTF-8" in get_error("init", path)


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("stage_count = 1", "stage_count"),
        ("width = 100", "head_width=32 must be even and divide width=100"),
        ("learning_rate = 0,01", "is not valid TOML"),
        ("learning_rate = nan", "learning_rate"),
        ("learnign_rate = 0.01", "did you mean 'learning_rate'"),
        ("audit_deadline_s = 60", "delete the key audit_deadline_s"),
        ('inexact_accounts = ["*"]', "delete the key inexact_accounts"),
        ("vocabulary_size = 100", "set vocabulary_size = 256"),
        ("audit_rate = 0.9\nprobation_audit_rate = 0.5", "is below audit_rate=0.9"),
        ("total_steps = 1\nwarmup_steps = 2", "must exceed warmup_steps"),
        ("total_tokens = 1e6\nwarmup_steps = 5000", "must exceed one microbatch"),
        ("microbatch_size = 50000", "make an activation and gradient of"),
        ('coordinators = ["a:1", "b:1"]', "1, 3 or 5"),
        ('coordinators = ["0.0.0.0:7400"]', "cannot be dialled"),
        ('coordinators = ["https://a:7400"]', "is not HOST:PORT"),
        ('referee = "127.0.0.1:7401"', "used twice"),
        ('dataset = "absent"', "absent"),
        ("format_version = 2", "upgrade swarmpipe"),
    ],
)
def test_impossible_setting_is_refused_with_its_reason(path, line, message):
    set_value(path, line)
    assert message in get_error("init", path, "--output-directory", path.parent / "lab")
    assert list(path.parent.iterdir()) == [path]


def test_existing_files_are_never_replaced(path):
    assert "--model has no effect" in get_error("init", path, "--model", "small")
    assert "not empty" in get_error("init", path, "--output-directory", path.parent)


def test_each_directory_has_only_the_secrets_of_its_role_as_private_files(path):
    set_value(path, 'coordinators = ["a.example.org:7400", "192.0.2.1:7400", "[2001:db8::1]:7400"]')
    set_value(path, 'relays = ["relay.example.org:7460"]')
    lab = path.parent / "lab"
    run_command("init", path, "--output-directory", lab)
    secret_paths = [*lab.rglob("*.key"), *lab.rglob("*.secret")]
    assert {stat.S_IMODE(path.stat().st_mode) for path in secret_paths} == {0o600}
    assert [path.name for path in secret_paths if "relay-0" in path.parts or "admin" in path.parts] == ["node.key"] * 2
    assert LabDirectory.open(lab / "coordinator-2").description.coordinators[2].host == "2001:db8::1"
    assert '"https://[2001:db8::1]:7401"' in (lab / "coordinator-2/etcd/etcd.yaml").read_text()
    assert "expected 'coordinator'" in get_error("coordinator", lab / "referee")


def test_template_of_a_pretrained_model_shows_its_shape_and_rates(tmp_path, dataset, monkeypatch):
    save_model(tmp_path / "model")
    monkeypatch.chdir(tmp_path)
    path = tmp_path / "configuration/run.toml"
    run_command("init", path, "--dataset", dataset, "--initial-weights", "model", "--stage-count=2")
    expected = load_run_file(path).config
    assert (expected.model.initial_weights, expected.model.block_count, expected.optimizer.weight_decay) == (
        str(tmp_path / "model"),
        5,
        0,
    )
    path.write_text(re.sub(r"^# (\w+ = )", r"\1", path.read_text(), flags=re.MULTILINE))
    assert load_run_file(path).config == expected
