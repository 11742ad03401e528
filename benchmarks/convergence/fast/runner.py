"""Runs one experiment of the C++ emulator, given as a JSON object, and prints its result as one line.

python -m benchmarks.convergence.fast.runner corpora '{"total_steps": 4000, "flag_rate": 0.1, "learning_rate*": 0.7}'

A key is one of the run configuration or of STUDY_DEFAULTS. With the suffix "*", it multiplies the default. A result
line holds the keys as given under "changes", and every resolved number under "settings". "trainer": "muon" selects the
synchronous reference.
"""

import argparse
import ctypes
import hashlib
import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from benchmarks.convergence import multiplier
from swarmpipe.config.defaults import create_config
from swarmpipe.config.presets import PRESETS
from swarmpipe.config.run import RUN_KEYS
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.manifest import MANIFEST_NAME, Manifest, decode_manifest, get_token_dtype

SEQUENCE_LENGTH = 128
HELDOUT_SEQUENCE_COUNT = 4096
CURVE_POINT_COUNT = 20
EXACT_BITS = 32
COMPILER_FLAGS = "-std=c++20 -O3 -march=native -mprefer-vector-width=512 -ffast-math -funroll-loops -shared -fPIC"
STUDY_DEFAULTS: dict[str, Any] = {
    "corpus": "c",
    "trainer": "swarm",
    "thread_count": 1,
    "step_tokens": 10_240,
    "replica_count": 8,
    "round_trip_steps": multiplier.ROUND_TRIP_STEPS,
    "save_steps": multiplier.SAVE_STEPS,
    "flag_rate": multiplier.STAGE_FLAGS_PER_STEP,  # of one stage in one step
    "crash_rate": multiplier.REPLICA_CRASHES_PER_STEP,
    "recomputing_replica_count": 0,  # of each stage; these replicas keep no traces
    # Names of files in the data directory. Runs from the same trained weights differ by about 0.002 nats instead of
    # 0.015. A run with output_weights reads its seed's sequences in reverse, so that its continuations get other ones.
    "input_weights": "",
    "output_weights": "",
    # These are constants of swarmpipe.optimization.
    "normalizes_hops": True,
    "preconditions_all_outputs": False,
    "lookahead": 0.6,
    "min_rate_factor": 0.03,
    "decay_exponent": 1,
    "local_rate_exponent": 0.5,
    "second_moment_decay": 0.93,
    "restart_warmup_steps": 3,
    "gain_rate_ratio": 1,
    "embedding_decay_ratio": 1,
    "head_decay_ratio": 1,
    "gain_decay_ratio": 1,
    # Alternatives.
    # A replica adds a contribution's quantization error to its next one, except once in this many steps. 0 is off, as
    # in production. journal/contribution-feedback.md has the gain, and the changes that the product would need.
    "feedback_steps": 0,
    "feedback_bits": 4,  # of that stored error
    "update_feedback": False,  # The accumulator starts with the quantization error of the last local update.
    "replica_momentum_kinds": 0,  # a bit mask of Kind in optimizer.h; each replica keeps its own momentum of these
    "cohort_count": 1,  # A flag discards the momentum of one cohort of replicas.
    "kept_state": 0,  # KeptState in optimizer.h
    "head_floor": 0,  # This share of a tile's mean square is added to that of each token.
    "embedding_floor": 0,
    "prior_steps": 0,  # A new preconditioner starts as the identity, with the weight of this many steps.
    "slow_momentum": 0.99,
    "slow_weight": 0,
    "momentum_root_count": 0,  # further applications of the input preconditioner, to the momentum alone
    "final_root_count": 1,  # its applications after the orthogonalization
    "opposed_factor": 1,  # for the values of a step whose sign differs from that of the newest gradient
    "weight_decay_exponent": 0,  # The weight decay follows this power of the rate factor.
    "final_weight_ratio": 1,  # gradient_weight follows the rate factor down to this share of itself.
    "preconditions_head": False,
    "vocabulary_momentum": 0,  # 0 selects the value of the blocks, here and in the next two keys.
    "vocabulary_gradient_weight": 0,
    "expert_contribution_bits": 0,
    "patch_size": 1,  # A position has this many tokens in the first patch_fraction of the steps.
    "patch_fraction": 0,
    "expert_rate_ratio": 1,
    "router_rate_ratio": 1,
    "initial_router_scale": 0.65,
}
BIT_KEYS = ("activation", "gradient", "update", "offset", "contribution", "published", "published_vocabulary")
SYNCHRONOUS_VALUES = {f"{name}_bits": EXACT_BITS for name in BIT_KEYS} | {
    "replica_count": 1,
    "round_trip_steps": 0,
    "save_steps": 0,
    "flag_rate": 0,
    "crash_rate": 0,
    "local_steps": 1,
    "local_learning_rate": 0,
    "lookahead": 0,
    "whiten_contributions": False,
    "tile_rows": 1 << 20,
    "preconditions_all_outputs": True,
}
SHAPE_KEYS = ("seed", "stage_count", "blocks_per_stage", "width", "feed_forward_width", "tile_rows", "total_steps")
SHAPE_KEYS += ("expert_count", "active_expert_count", "query_key_norm", "norm_gains", "max_staleness")


def load_library(directory: Path) -> ctypes.CDLL:
    source_directory = Path(__file__).parent
    sources = b"".join(
        path.read_bytes() for path in sorted(source_directory.iterdir()) if path.suffix in (".h", ".cpp")
    )
    path = directory / f"swarm-{hashlib.sha256(sources).hexdigest()[:12]}.so"
    if not path.exists():
        temporary_path = path.with_suffix(f".{os.getpid()}")
        subprocess.run(
            ["g++", *COMPILER_FLAGS.split(), source_directory / "swarm.cpp", "-o", temporary_path], check=True
        )
        temporary_path.replace(path)
    return ctypes.CDLL(str(path))


def load_corpus(directory: Path) -> NDArray[np.uint16]:
    """Return all training tokens, from a file that concurrent experiments share."""
    path = directory / "tokens.npy"
    if not path.exists():
        manifest = decode_manifest((directory / MANIFEST_NAME).read_bytes(), Manifest, str(directory))
        temporary_path = directory / f"tokens.{os.getpid()}.npy"
        dtype = get_token_dtype(manifest.vocabulary_size)
        shards = [np.fromfile(directory / shard.name, dtype) for shard in manifest.shards]
        np.save(temporary_path, np.concatenate(shards, dtype=np.uint16))
        temporary_path.replace(path)
    tokens: NDArray[np.uint16] = np.load(path, mmap_mode="r")
    return tokens


def resolve_settings(changes: dict[str, Any], vocabulary_size: int) -> dict[str, Any]:
    if unknown_keys := {key.rstrip("*") for key in changes} - {*RUN_KEYS, *STUDY_DEFAULTS, "transposes_down"}:
        raise ValueError(f"unknown keys {sorted(unknown_keys)}")
    width = changes.get("width", 64)
    values = {key: PRESETS["20b"][key] for key in multiplier.TARGET_KEYS} | {
        "model": "tiny",
        "vocabulary_size": vocabulary_size,
        "microbatch_size": 2,
        "stage_count": 8,
        "total_steps": 1000,
        "feed_forward_width": 3 * width,
        "tile_rows": width // 4,
    }
    config = create_config(values | {key: changes[key] for key in SHAPE_KEYS if key in changes})
    settings = config.get_values() | STUDY_DEFAULTS
    settings |= {"expert_output_scale": config.model.routing_scale, "transposes_down": bool(config.model.expert_count)}
    if changes.get("trainer") == "muon":
        settings |= SYNCHRONOUS_VALUES | multiplier.get_reference_rates(settings["total_steps"], width)
    for key, value in changes.items():
        settings[key.rstrip("*")] = settings[key[:-1]] * value if key.endswith("*") else value
    if "weight_decay" not in changes:  # The total decay stays the same.
        settings["weight_decay"] /= changes.get("learning_rate*", 1)
    return settings


def run_experiment(changes: dict[str, Any], data_directory: Path) -> dict[str, Any]:
    corpus_directory = data_directory / changes.get("corpus", STUDY_DEFAULTS["corpus"])
    dataset, corpus = Dataset.open(str(corpus_directory)), load_corpus(corpus_directory)
    settings = resolve_settings(changes, dataset.vocabulary_size)
    token_count = settings["total_steps"] * settings["step_tokens"]
    token_count += int(token_count * settings["patch_fraction"]) * (settings["patch_size"] - 1)
    span = SEQUENCE_LENGTH * settings["patch_size"]  # Every sequence starts at a multiple of it.
    if settings["total_steps"] * settings["step_tokens"] * settings["patch_size"] >= len(corpus) - 2 * span:
        raise ValueError(f"token_count={token_count} would repeat some of the corpus's {len(corpus)} tokens")
    sequence_count = (len(corpus) - settings["patch_size"]) // span
    indices = np.random.default_rng(settings["seed"]).permutation(sequence_count).astype(np.int32)
    if settings["output_weights"]:
        indices = indices[::-1].copy()
    weight_paths = [
        bytes(data_directory / settings[key]) if settings[key] else None for key in ("input_weights", "output_weights")
    ]
    heldout_config = create_config({"model": "tiny", "stage_count": 2})
    heldout = dataset.read_heldout(heldout_config, "report", HELDOUT_SEQUENCE_COUNT).astype(np.uint16)
    header = (Path(__file__).parent / "settings.h").read_text()
    numbers = {key: value for key, value in settings.items() if f", {key});" in header}
    results = np.zeros(1 + CURVE_POINT_COUNT + settings["stage_count"] * settings["expert_count"])
    library, started_s = load_library(data_directory), time.process_time()
    library.run_swarm(
        len(numbers),
        (ctypes.c_char_p * len(numbers))(*map(str.encode, numbers)),
        (ctypes.c_double * len(numbers))(*numbers.values()),
        *(corpus.ctypes, indices.ctypes, len(heldout), heldout.ctypes, *weight_paths, results.ctypes),
    )
    result = {
        "changes": changes,
        "loss": round(results[0], 4),
        "token_count": token_count,
        "cpu_s": round(time.process_time() - started_s),
        "training_losses": results[1 : 1 + CURVE_POINT_COUNT].round(3).tolist(),
        "settings": {key: float(f"{value:.7g}") for key, value in numbers.items()},
    }
    if settings["expert_count"]:
        loads = results[1 + CURVE_POINT_COUNT :].reshape(settings["stage_count"], -1)
        result["expert_load_percentiles"] = np.percentile(loads / loads.mean(), [0, 5, 95, 100]).round(2).tolist()
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data_directory", type=Path, help="the output of benchmarks.convergence.corpora")
    parser.add_argument("changes", type=json.loads)
    arguments = parser.parse_args()
    print(json.dumps(run_experiment(arguments.changes, arguments.data_directory)))


if __name__ == "__main__":
    main()
