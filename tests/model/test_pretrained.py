import json
import shutil

import numpy as np
import pytest
import torch
import transformers

from swarmpipe.config.defaults import create_config
from swarmpipe.data.manifest import StoredTokenizer
from swarmpipe.data.tokenizer_export import export_tokenizer
from swarmpipe.model import pretrained
from swarmpipe.model.evaluation import compute_heldout_loss
from swarmpipe.model.export import export_model
from swarmpipe.model.layout import count_parameters, create_initial_weights, create_layout, get_block_indices
from swarmpipe.model.pretrained import PretrainedModel, resolve_initial_weights
from swarmpipe.replication.initial_step import store_initial_weights
from swarmpipe.runtime.errors import UserError
from tests.testbed.local_runs import read_report, run_command, write_scenario

SHAPE = {"vocab_size": 256, "hidden_size": 64, "intermediate_size": 96, "num_hidden_layers": 5, "head_dim": 16}
SHAPE |= {"num_attention_heads": 4, "num_key_value_heads": 2, "initializer_range": 0.15}
TOKENS = torch.arange(2 * 65).reshape(2, 65) ** 2 % 256


def save_model(directory, architecture="Llama", dtype=torch.float32, max_shard_size="1GB", **overrides):
    torch.manual_seed(0)
    rope = {"rope_type": "default", "rope_theta": 1e5}
    config = getattr(transformers, f"{architecture}Config")(**SHAPE | overrides, rope_parameters=rope)
    model = transformers.AutoModelForCausalLM.from_config(config)
    for name, parameter in model.named_parameters():
        if "norm" in name:
            parameter.data.uniform_(0.1, 2)
    model.to(dtype).save_pretrained(directory, max_shard_size=max_shard_size)
    export_tokenizer(None, 128, directory)


def compute_logits(directory):
    with torch.no_grad():
        return transformers.AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)(TOKENS, labels=TOKENS)


def resolve_config(base_directory, **values):
    values = {"model": "tiny", "stage_count": 3, "initial_weights": "model", **values}
    return create_config(resolve_initial_weights(values, base_directory))


@pytest.mark.parametrize(
    "options",
    [
        {"tie_word_embeddings": True, "dtype": torch.bfloat16},
        {"max_shard_size": "100KB", "dtype": torch.float16},
        {"architecture": "Qwen3"},
        {"architecture": "Qwen3", "head_dim": 32},
        {"architecture": "Qwen3Moe", "num_experts": 6, "num_experts_per_tok": 2, "moe_intermediate_size": 24},
        {"architecture": "Qwen3Moe", "num_experts": 20, "norm_topk_prob": True, "moe_intermediate_size": 16},
        {"head_dim": 8},
        {"architecture": "Mistral", "sliding_window": None, "num_attention_heads": 6},
    ],
)
def test_step_0_and_its_export_match_transformers(tmp_path, options):
    save_model(tmp_path / "model", **options)
    config = resolve_config(tmp_path)
    model, expected = PretrainedModel(config.model.initial_weights), compute_logits(tmp_path / "model")

    def read_weights(stage_index):
        return model.read_weights(create_layout(config, stage_index))

    assert [len(get_block_indices(config, index)) for index in range(3)] == [2, 2, 1]
    assert compute_heldout_loss(config, read_weights, TOKENS.numpy(), "fp32") == pytest.approx(
        expected.loss.item(), abs=1e-5
    )
    export_model(config, read_weights, None, tmp_path / "export")
    np.testing.assert_allclose(compute_logits(tmp_path / "export").logits, expected.logits, atol=1e-4)


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"model_type": "gpt2"}, "model_type"),
        ({"rope_scaling": {"rope_type": "llama3"}}, "llama3"),
        ({"attention_bias": True}, "attention_bias"),
        ({"is_causal": False}, "is_causal"),
        ({"sliding_window": 8}, "sliding_window"),
        ({"model_type": "mistral"}, "sliding_window"),
        ({"model_type": "qwen3", "layer_types": ["sliding_attention"] * 5}, "layer_types"),
        ({"partial_rotary_factor": 0.5}, "partial_rotary_factor"),
        ({"rope_parameters": {"full_attention": {"rope_theta": 5.0}}}, "full_attention"),
        ({"per_layer_config": {"0": {"rms_norm_eps": 0.1}}}, "per_layer_config"),
        ({"transformers_weights": "other.safetensors"}, "transformers_weights"),
        ({"head_dim": 32}, "q_proj.weight has shape"),
        ({"num_hidden_layers": 4}, "no tensor model.layers.4"),
        ({"intermediate_size": 112}, "gate_proj.weight has shape"),
        ({"num_hidden_layers": 20}, "model.layers.10"),
    ],
)
def test_other_architecture_is_refused_by_name(tmp_path, changes, expected_message):
    save_model(tmp_path / "model")
    path = tmp_path / "model" / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))
    with pytest.raises(UserError, match=expected_message):
        config = resolve_config(tmp_path)
        PretrainedModel(config.model.initial_weights).read_weights(create_layout(config, 0))


@pytest.mark.parametrize(
    "changes",
    [
        {"rope_scaling": {"rope_type": "default", "rope_theta": 1e6}},
        {"rope_scaling": {"rope_type": "default", "rope_theta": 1e6}, "rope_parameters": None, "rope_theta": 7.0},
        {"rope_scaling": {"rope_type": "default"}, "rope_theta": 7.0},
        {"rope_scaling": {}},
        {"rope_theta": 7.0},
    ],
)
def test_rope_theta_is_the_one_that_transformers_uses(tmp_path, changes):
    save_model(tmp_path / "model")
    path = tmp_path / "model" / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))
    expected = transformers.AutoConfig.from_pretrained(tmp_path / "model").rope_parameters["rope_theta"]
    assert resolve_config(tmp_path).model.rope_theta == expected


def test_stored_head_is_kept_although_the_embeddings_are_declared_tied(tmp_path):
    save_model(tmp_path / "model")
    layout = create_layout(resolve_config(tmp_path), 2)
    expected = PretrainedModel(str(tmp_path / "model")).read_weights(layout)
    path = tmp_path / "model" / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"tie_word_embeddings": True}))
    np.testing.assert_array_equal(PretrainedModel(str(tmp_path / "model")).read_weights(layout), expected)


@pytest.mark.parametrize("chat_template", ["{{ messages[0].content }}!", {"default": "a", "tool_use": "b"}])
def test_export_keeps_the_chat_template_special_tokens_and_generation_settings(tmp_path, chat_template):
    source = tmp_path / "model"
    save_model(source, vocab_size=258, bos_token_id=256, eos_token_id=257, max_position_embeddings=4096)
    transformers.GenerationConfig(do_sample=True, temperature=0.6, eos_token_id=257).save_pretrained(source)
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_file=str(source / "tokenizer.json"), bos_token="<s>", eos_token="</s>", add_bos_token=True
    )
    tokenizer.chat_template = chat_template
    tokenizer.save_pretrained(source)
    stored = StoredTokenizer((source / "tokenizer.json").read_text(), ord("\n"))
    config = store_initial_weights(resolve_config(tmp_path), tmp_path / "lab")
    shutil.rmtree(source)

    export_model(
        config, lambda index: create_initial_weights(create_layout(config, index)), stored, tmp_path / "export"
    )
    exported = transformers.AutoTokenizer.from_pretrained(tmp_path / "export")
    assert (exported.chat_template, exported.eos_token, exported("a").input_ids) == (chat_template, "</s>", [256, 97])
    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "export")
    assert (model.config.bos_token_id, model.config.max_position_embeddings) == (256, 4096)
    assert (model.generation_config.temperature, model.generation_config.eos_token_id) == (0.6, [257, 10])


def test_contradicting_key_missing_directory_and_other_tokenizer_are_refused(tmp_path):
    save_model(tmp_path / "model")
    with pytest.raises(UserError, match="width=128 contradicts"):
        resolve_config(tmp_path, width=128)
    with pytest.raises(UserError, match=r"config\.json"):
        resolve_config(tmp_path, initial_weights="./absent")
    model = PretrainedModel(str(tmp_path / "model"))
    model.check_tokenizer(None)
    with pytest.raises(UserError, match="--tokenizer"):
        model.check_tokenizer((tmp_path / "model" / "tokenizer.json").read_text().replace('"A": 65', '"AA": 65'))


def test_default_step_interval_follows_the_size_of_a_stage(tmp_path, monkeypatch):
    save_model(tmp_path / "model")
    config = resolve_config(tmp_path)
    assert config.optimizer.step_interval_s == 1.0
    monkeypatch.setattr(pretrained, "STAGE_PARAMETERS_PER_SECOND", count_parameters(config) / 120)
    assert [resolve_config(tmp_path, stage_count=count).optimizer.step_interval_s for count in (2, 3)] == [60, 40]
    assert resolve_config(tmp_path, step_interval_s=2.0).optimizer.step_interval_s == 2.0


@pytest.mark.swarm
def test_swarm_continues_the_model_and_exports_it_as_step_0(tmp_path):
    save_model(tmp_path / "model", tie_word_embeddings=True)
    path = write_scenario(tmp_path, 6, tables='[[events]]\nat_s = 1\naction = "join"')
    path.write_text(path.read_text().replace("[run]\n", '[run]\ninitial_weights = "model"\nlearning_rate = 0.01\n'))
    run_command("local", "--scenario", path, "--output-directory", tmp_path / "run")
    losses = [point["loss"] for point in read_report(tmp_path / "run")["heldout_loss"]]
    assert losses[-1] < losses[0]
    run_command("export", tmp_path / "run", "--step", 0, "--output-directory", tmp_path / "export")
    actual, expected = (compute_logits(tmp_path / name).logits for name in ("export", "model"))
    np.testing.assert_allclose(actual, expected, atol=1e-4)
