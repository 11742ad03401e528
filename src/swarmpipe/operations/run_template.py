"""The commented TOML file that `swarmpipe init` writes."""

import json
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from swarmpipe.config.optimizer import LENGTH_KEYS
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import count_parameters
from swarmpipe.model.pretrained import resolve_initial_weights
from swarmpipe.operations.new_run import create_run_config
from swarmpipe.operations.run_file import RUN_FILE_VERSION

# The defaults of these keys follow from other keys, so a value in a comment would be wrong after an edit.
DERIVED_KEYS = (
    "block_count",
    "total_tokens",
    "learning_rate",
    "local_learning_rate",
    "weight_decay",
    "embedding_rate_ratio",
    "residual_rate_ratio",
    "depth_rate_ratio",
    "activation_bits",
    "gradient_bits",
    "noise_gradient_gain",
    "offset_bits",
    "published_bits",
    "holding_steps",
    "holding_s",
)
KEY_DESCRIPTIONS = {
    "Model": {
        "model": "The preset that supplies the defaults below: tiny, small, medium, 20b or 20b-moe.",
        "stage_count": "Pipeline stages, 2 to 256. Each needs workers on at least 3 hosts.",
        "seed": "Fixes the initial weights and the order of the data.",
        "initial_weights": "A Hugging Face Llama model to continue; `init --initial-weights` shows the defaults.",
        "initial_embedding_rms": "RMS of the random embedding.",
        "initial_input_scale": "Multiplies the random value, gate and up projections.",
        "initial_residual_scale": "Multiplies the random attention output and down projections.",
        "initial_head_scale": "Multiplies the random head.",
        "vocabulary_size": "At least the dataset's.",
        "width": "Hidden size; a multiple of 16 and, without head_count, of head_width.",
        "feed_forward_width": "SwiGLU hidden size; a multiple of 16.",
        "expert_count": "Experts of a block, which divide feed_forward_width equally; 0 is a dense model.",
        "active_expert_count": "Experts that each token uses.",
        "normalize_routing": "The router's softmax covers only the active experts. Unset: unless there is just one.",
        "expert_output_scale": "Multiplies the router's softmax. Unset: the number of experts that it covers.",
        "balance_weight": "Of the load-balancing gradient, relative to the router's own gradient.",
        "head_width": "Size of one attention head; even.",
        "head_count": "Query heads. Unset: width / head_width.",
        "key_value_head_count": "Key and value heads, for grouped-query attention. Unset: one for each query head.",
        "query_key_norm": "RMSNorm of each query and key head. The model then exports as Qwen3.",
        "norm_gains": "Learn the RMSNorm gains of the blocks and the head; false fixes them at 1.",
        "norm_epsilon": "Added to the mean square in RMSNorm.",
        "rope_theta": "Base of the rotary embedding.",
        "blocks_per_stage": "Transformer blocks in each stage.",
        "end_stage_blocks": "Blocks of the first and the last stage. Unset: fewer if the vocabulary is large.",
        "block_count": "Blocks of the whole model, instead of blocks_per_stage; at least stage_count.",
        "arithmetic": "Operands of matrix products: int8, bf16 or fp32. Each gives the same bits on every CPU and GPU.",
        "sequence_length": "Tokens a sequence; a multiple of 32.",
        "tile_rows": "Matrix rows in a tile, the unit of averaging, storage and optimizer state.",
    },
    "Pipeline": {
        "microbatch_size": "Sequences a microbatch. One hop is one stage's work on one microbatch.",
        "activation_bits": "Precision of activations, 3 to 8, as the bits that an incompressible value takes.",
        "gradient_bits": "The same for their gradients, 2 to 8.",
        "noise_gradient_gain": "Weight of the gradient through the noise of activations; 0 needs more bits.",
        "gradient_dither": "Relative noise in received gradients. With 0, a partner's zeros make a paid hop cheap.",
        "max_staleness": "K: a gradient may enter step v + 1 only if v - its version <= K.",
        "successor_count": "Replicas of the next stage that each replica is wired to.",
        "queue_factor": "The ratio of queueing time to service time. More adds goodput and lengthens steps.",
        "critical_batch_tokens": "Tokens a step beyond which queues shrink. Unset follows the trained tokens.",
        "sequence_chunk_count": "Parts of a sequence that follow each other through the stages.",
        "weight_gradient_slice_count": "Jobs in which idle time adds a weight gradient; 0 does not defer it.",
        "max_open_pass_count": "Recomputed passes and deferred weight gradients that a replica holds in memory.",
        "max_window_size": "Microbatches in flight for each first-stage replica; a low limit makes steps smaller.",
        "kept_activation_mib": "Memory of each replica for forward passes that it then need not recompute.",
    },
    "Optimizer": {
        "step_interval_s": "Minimum seconds between steps. The leader lengthens it to follow the round trip.",
        "local_steps": "Local updates a step; 1 averages synchronously.",
        "local_learning_rate": "Learning rate of the local updates of one step, shared equally among them.",
        "learning_rate": "Outer learning rate. `swarmpipe admin learning-rate` changes it during the run.",
        "embedding_rate_ratio": "Multiplies the outer learning rate of the embedding, which takes no local steps.",
        "query_key_rate_ratio": "Multiplies both learning rates of the query and key projections.",
        "residual_rate_ratio": "Multiplies both learning rates of the attention output and down projections.",
        "depth_rate_ratio": "Outer rate of the last stage's blocks over that of the first stage's.",
        "gradient_weight": "Share of the newest gradient in an outer step; the rest is momentum.",
        "head_rate_ratio": "Multiplies both learning rates of the head.",
        "momentum": "Outer momentum, from 0 to below 1.",
        "weight_decay": "Decoupled weight decay.",
        "warmup_steps": "Steps of learning-rate warm-up, besides the two of every new optimizer state.",
        "total_tokens": "The rate decays until this many are saved, which ends the run. 0: no end, and no decay.",
        "total_steps": "The same by steps. Without any of these three keys, the run has 20 tokens a parameter or more.",
        "total_seconds": "The rate decays over this training time, pauses aside; `admin finish` ends the run.",
        "decay_start_step": "The last step at the full rate. Unless it is 0, it replaces decay_fraction.",
        "pause_on_divergence": "Pause when the held-out loss rises far above its recent best.",
        "decay_fraction": "The final share of the run's length with a linear decay.",
        "update_bits": "Bits a parameter of a local update: 1, 2, 4 or 8, like the next two.",
        "offset_bits": "Bits a parameter of a local update's offset, which is stored and which an auditor downloads.",
        "contribution_bits": "Bits a parameter that a replica sends to aggregators.",
        "whiten_contributions": "Decorrelate their rows first, for 4 * tile_rows / width more bits.",
        "published_bits": "Bits a parameter that aggregators send to replicas: 0.5, 1, 2, 4 or 8.",
        "published_vocabulary_bits": "The same for the embedding and the head: 1, 2, 4 or 8.",
    },
    "Storage and membership": {
        "snapshot_steps": "Steps between full snapshots on each replica's disk.",
        "retained_steps": "Recent steps in the store, for rollbacks. Unset: holding_steps up to 2,048, or else 64.",
        "state_backup_steps": "Mean steps for which a tile keeps its auditor. Unset, it follows the replicas.",
        "heartbeat_timeout_s": "Seconds of silence that end a session. After half of them, the worker is unwired.",
        "rebalance_after_s": "Seconds of training before replicas may move between stages.",
        "min_wire_version": "Refuse releases with an older wire version; `swarmpipe --version` shows it.",
        "start_worker_count": "Step 0 waits for this many workers.",
    },
    "Verification and credit": {
        "audit_rate": "Minimum share of local updates that are replayed. It also sets the escrow: 2 / audit_rate.",
        "probation_audit_rate": "Highest audit rate of a node with little pending credit.",
        "screening": "Replay one hop of every replica before each step is saved.",
        "pass_audit_share": "Share of audit_rate at which single hops are checked. It finds a subtle forger sooner.",
        "screen_interval_hops": "Mean number of hops between two random screens of a replica.",
        "probe_rate": "Share of microbatches that carry held-out data to score paths.",
        "heldout_token_count": "Tokens of each dataset in the held-out loss. The default follows the model's size.",
        "holding_steps": "Steps of a flag's suspension. Without holding_s, also of the holding period.",
        "holding_s": "Training time until a stopped node's credit is final. 72 hours, unless holding_steps is set.",
    },
}


def render_run_file(
    run_values: Mapping[str, Any],
    dataset: str,
    coordinators: Sequence[str],
    referees: Sequence[str],
    relays: Sequence[str],
) -> str:
    """Return a file that sets run_values and shows every other key, commented out, with its default."""
    config = create_run_config(resolve_initial_weights(run_values, Path.cwd()))
    lines = [
        f"# A swarmpipe run. Keys that are commented out show the defaults of the preset {config.model.preset}.",
        "# `swarmpipe init FILE` checks this file, and prints the defaults that follow from other keys.",
        "# Estimate it with `swarmpipe plan FILE`; create it with `swarmpipe init FILE --output-directory lab`.",
        f"format_version = {RUN_FILE_VERSION}",
        "",
        "[lab]",
        "# The output of `swarmpipe data prepare`: a directory, relative to this file, or an http(s) URL.",
        "# Only the coordinators and the referee read it. Keep it private, because it includes the held-out data.",
        f"dataset = {_format_value(dataset)}",
        "# Addresses as volunteers reach them. Prefer DNS names: a replacement machine must keep the address.",
        "# 1 coordinator uses SQLite. 3 or 5 use etcd. etcd and the dashboard take the three ports after each one's.",
        "# Beyond about 4,000 workers, `swarmpipe admin add-supervisor` spreads their load over more processes.",
        f"coordinators = {_format_value(coordinators)}",
        "# One address, or a list: several referees share the stages and take over from each other.",
        f"referee = {_format_value(referees if len(referees) > 1 else referees[0])}",
        "# Without a relay, every worker needs an open inbound port.",
        f"relays = {_format_value(relays)}",
        "# Saved steps and the log are on a majority of the coordinators' disks, or else in this bucket.",
        "# `init` and the coordinators read AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL.",
        '#   store = "s3://BUCKET/PREFIX"',
        "# The public page shows these.",
        '#   name = "An open language model"',
        '#   description = "What the model is for, and how credit is paid."',
        '#   contact = "volunteers@example.org"',
        "",
        "# Visitors log in at an OpenID Connect provider and get an invite from `swarmpipe portal`.",
        "#   [signup]",
        '#   issuer = "https://accounts.google.com"',
        '#   client_id = "CLIENT_ID"',
        '#   public_url = "https://run.example.org"',
        '#   terms = "terms.txt"',
        "#   daily_limit = 500",
        "",
        "# More training data, with the same tokenizer. The dataset above has weight 1 unless a table names it.",
        "#   [[datasets]]",
        '#   location = "code"',
        "#   weight = 0.25",
        "",
        "[run]",
        "# The coordinators post each alert to this URL as JSON. Workers do not receive it.",
        '#   alert_webhook = "https://hooks.example.org/SECRET"',
        "",
    ]
    for group, descriptions in KEY_DESCRIPTIONS.items():
        lines += [f"## {group}", ""]
        for key, description in descriptions.items():
            prefix = "" if key in run_values else "# "
            value = config.get_values()[key]
            assignment = f"# {key} is unset." if value is None else f"{prefix}{key} = {_format_value(value)}"
            if key in LENGTH_KEYS:  # Writing any of them, even as 0, replaces the default length.
                assignment = f"# {key} is unset."
            elif key in DERIVED_KEYS and key not in run_values:
                assignment = f"# {key} is unset, so it follows from other keys."
            lines += [f"# {description}", assignment, ""]
    return "\n".join(lines)


def describe_run(config: RunConfig) -> str:
    """Return the model's size, and the values of DERIVED_KEYS that the run gets."""
    values, model = config.get_values(), config.model
    lines = [f"{model.preset}: {count_parameters(config):,} parameters in {model.stage_count} stages, with"]
    return "\n".join(lines + [f"  {key} = {values[key]:.15g}" for key in DERIVED_KEYS if values[key] is not None])


def _format_value(value: object) -> str:
    """JSON's strings, numbers, booleans and arrays are valid TOML."""
    return json.dumps(value, ensure_ascii=False)
