"""`export --dtype` and `--push-to-hub`, against a mock of the Hub on loopback."""

import contextlib

import pytest
import torch
from huggingface_hub import ModelCard
from transformers import AutoModelForCausalLM

from swarmpipe.operations.model_card import render_model_card
from swarmpipe.runlog import entries
from swarmpipe.runlog.progress import StepPoint
from tests.cli.commands import run_command
from tests.cli.stored_lab import StoredLab
from tests.data.mock_hub import serve_hub


@pytest.fixture
def lab(tmp_path, dataset):
    with contextlib.ExitStack() as stack:
        lab = StoredLab(tmp_path, dataset, stack)
        for account, name in [("a", "Ada"), ("b", "Withdrawn"), ("c", "`[x](https://example.org)"), ("idle", "Idle")]:
            lab.append_entry(entries.PublicNameChanged(account, name))
        lab.save_work()
        lab.save_work()
        lab.append_entry(entries.PublicNameChanged("b", ""))
        lab.append_entry(entries.BenchmarksMeasured(1, {"arc_easy/acc": 0.25}))
        lab.write_stores()
        yield lab


def test_published_model_loads_and_credits_those_who_still_agree(lab):
    with serve_hub(lab.root) as hub:
        hub.files = {"model-00001-of-00009.safetensors": b"an earlier upload", "LICENSE": b"the owner's choice"}
        (lab.root / "name-step-1").mkdir()
        (lab.root / "name-step-1/notes.txt").write_text("private")
        assert hub.run_command("export", lab.lab, "--step=0", "--push-to-hub=org/name").returncode == 0
        result = hub.run_command("export", lab.lab, "--step=1", "--dtype=bfloat16", "--push-to-hub=org/name")
    assert result.returncode == 0, result.stderr
    assert "LICENSE" in hub.files and not {"notes.txt", "model-00001-of-00009.safetensors"} & hub.files.keys()
    (download := lab.root / "download").mkdir()
    for name, content in hub.files.items():
        (download / name).write_bytes(content)
    model = AutoModelForCausalLM.from_pretrained(download)
    assert {parameter.dtype for parameter in model.parameters()} == {torch.bfloat16}
    assert (model.lm_head.weight == 1).all()
    assert sum(map(len, hub.files.values())) < 2.2 * model.num_parameters()
    card = ModelCard.load(download / "README.md")
    assert card.data.library_name == "transformers" and card.data.license is None
    names = [line for line in card.text.splitlines() if line.startswith("- ")]
    assert names == ["- ` Ada `", "- `` `[x](https://example.org) ``"] and r"| arc\_easy/acc | 0.2500 |" in card.text


def test_upload_leaves_no_file_of_an_earlier_model_that_would_be_loaded(lab):
    names = {"chat_template.jinja", "additional_chat_templates/tool.jinja", "adapter_config.json", "tokenizer.model"}
    with serve_hub(lab.root) as hub:
        hub.files = dict.fromkeys(names | {"special_tokens_map.json", "LICENSE"}, b"{}")
        assert hub.run_command("export", lab.lab, "--step=1", "--push-to-hub=org/name").returncode == 0
    assert hub.files.keys() == {"LICENSE", *(path.name for path in (lab.root / "name-step-1").iterdir())}


def test_upload_keeps_the_models_and_notes_in_subdirectories(lab):
    names = {"step-1/model.safetensors", "lora/adapter_model.safetensors", "tokenizer_training/notes.md"}
    with serve_hub(lab.root) as hub:
        hub.files = dict.fromkeys(names | {"model[old].safetensors"}, b"{}")
        assert hub.run_command("export", lab.lab, "--step=1", "--push-to-hub=org/name").returncode == 0
    assert hub.files.keys() == {*names, *(path.name for path in (lab.root / "name-step-1").iterdir())}


def test_refused_token_or_public_repository_costs_no_export(lab):
    with serve_hub(lab.root) as hub:
        for options, token, expected in [([], "hf_wrong", "HF_TOKEN"), (["--private"], "hf_mock", "is public")]:
            result = hub.run_command("export", lab.lab, "--push-to-hub=org/name", *options, token=token)
            assert result.returncode == 1 and expected in result.stderr and "Traceback" not in result.stderr
    assert not hub.files and not list(lab.root.glob("name*"))


def test_export_keeps_an_existing_model_card(lab):
    (directory := lab.root / "model").mkdir()
    (directory / "README.md").write_text("edited")
    run_command("export", lab.lab, "--output-directory", directory)
    assert (directory / "README.md").read_text() == "edited"


def test_card_interpolates_the_token_count_of_a_step_that_a_long_run_has_thinned(lab):
    lab.state.progress.steps = [StepPoint(step, 0.0, 1_234_567.0 * step, 0, 0.0) for step in (0, 4)]
    assert "| about 1,230,000 |" in render_model_card(lab.state, 1, "title")
    assert "| 4,938,268 |" in render_model_card(lab.state, 4, "title")
