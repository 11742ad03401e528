"""The time that each of the two large presets needs for the same loss on one swarm; journal/experts.md."""

from collections.abc import Mapping
from typing import NamedTuple

from swarmpipe.config.defaults import create_config
from swarmpipe.config.flow import get_critical_batch_tokens
from swarmpipe.config.presets import PRESETS
from swarmpipe.config.run import RunConfig
from swarmpipe.planning.roofline import Swarm, estimate_run
from swarmpipe.runtime.formatting import format_duration, format_table

# The tokens that each preset needs for the same loss, if both take steps of the same share of their critical batch.
# It is a published figure for 6.5B parameters. Small models bracket it: 0.95 to 1.1 at the dense width, 2.6 at half.
TOKEN_RATIOS = {"20b": 1.0, "20b-moe": 1.8}
SHAPE_KEYS = ("width", "feed_forward_width", "expert_count", "active_expert_count", "blocks_per_stage")
TOKEN_ITERATION_COUNT = 8


class Projection(NamedTuple):
    token_count: float
    duration_s: float  # infinite without goodput


def project_presets(config: RunConfig, swarm: Swarm, token_count: float) -> dict[str, Projection]:
    """Return by preset what it needs for the loss that config reaches in token_count tokens.

    A step of B tokens raises the need by the factor 1 + B / critical batch, which takes a part of any gain in goodput.
    """
    configs = {name: _replace_preset(config, name) for name in TOKEN_RATIOS}
    estimates = {name: estimate_run(item, swarm) for name, item in configs.items()}

    def get_token_factor(name: str, count: float) -> float:
        step_tokens = estimates[name].goodput_tokens_per_s * estimates[name].step_interval_s
        return TOKEN_RATIOS[name] * (1 + step_tokens / get_critical_batch_tokens(config, max(1.0, count / 2)))

    useful_count, projections = token_count / get_token_factor(config.model.preset, token_count), {}
    for name, estimate in estimates.items():
        count, goodput = token_count, estimate.goodput_tokens_per_s
        for _ in range(TOKEN_ITERATION_COUNT):
            count = useful_count * get_token_factor(name, count)
        projections[name] = Projection(count, count / goodput if goodput else float("inf"))
    return projections


def render_comparison(config: RunConfig, swarms: Mapping[str, Swarm], token_counts: Mapping[str, float]) -> list[str]:
    """Return one table, or none unless config has the shape of one of the two presets."""
    preset, values = config.model.preset, config.get_values()
    if preset not in TOKEN_RATIOS or any(values[key] != PRESETS[preset].get(key, 0) for key in SHAPE_KEYS):
        return []
    columns = [_describe_presets(project_presets(config, swarm, token_counts[name])) for name, swarm in swarms.items()]
    rows = [("To the same loss", *swarms), *((label, *(column[label] for column in columns)) for label in columns[0])]
    note = (
        f"This assumes that 20b-moe needs {TOKEN_RATIOS['20b-moe']:g} times the tokens in equal steps, as a published "
        "6.5B model did.\nModels of under 4M parameters needed 0.95 to 2.6 times, so a close result decides nothing."
    )
    return [format_table(rows, "<" + ">" * len(columns)) + "\n" + note]


def _describe_presets(projections: Mapping[str, Projection]) -> dict[str, str]:
    rows = {}
    for name, (token_count, duration_s) in projections.items():
        rows[f"  {name}, tokens"] = f"{token_count:.2g}"
        rows[f"  {name}, time"] = format_duration(duration_s) if duration_s < float("inf") else "never"
    return rows | {"  recommended preset": min(projections, key=lambda name: projections[name].duration_s)}


def _replace_preset(config: RunConfig, name: str) -> RunConfig:
    """Keep the settings in which the two presets agree."""
    values = create_config({"model": name, "stage_count": config.model.stage_count}).get_values()
    keys = {key for key, _ in PRESETS[config.model.preset].items() ^ PRESETS[name].items()}
    return config.replace_values(model=name, **{key: values[key] for key in keys})
