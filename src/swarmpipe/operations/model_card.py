"""The README.md of an exported model."""

import re

from swarmpipe.model.layout import count_parameters
from swarmpipe.runlog.ancestry import count_trained_tokens
from swarmpipe.runlog.state import RunState


def render_model_card(state: RunState, step: int, title: str) -> str:
    config, progress = state.get_config(step), state.progress
    rows = [
        ("Parameters", f"{count_parameters(config):,}"),
        ("Step", f"{step:,}"),
        ("Tokens trained in this run", _describe_token_count(state, step)),
        ("Sequence length", f"{config.model.sequence_length:,}"),
        *(("Held-out loss, nats a token", f"{point.loss:.4f}") for point in progress.losses if point.step == step),
        *(
            (_escape_markdown(name), f"{point.loss:.4f}")
            for name, points in progress.scores.items()
            for point in points
            if point.step == step
        ),
    ]
    accounts = state.accounts
    credits = {name: accounts.get_account(name).credit for name in accounts.public_names}
    earners = [name for name, credit in credits.items() if credit.final or credit.pending]
    earners.sort(key=lambda name: (-credits[name].final - credits[name].pending, name))
    lines = [
        "---\nlibrary_name: transformers\npipeline_tag: text-generation\ntags:\n- swarmpipe\n---\n",
        f"# {_escape_markdown(title)}\n",
        "A base language model, trained on volunteers' computers with swarmpipe. It has had no safety tuning.\n",
        "| Figure | Value |\n|---|---|",
        *(f"| {label} | {value} |" for label, value in rows),
        "\n## Volunteers\n",
        "These volunteers agreed to be named, in the order of their credit.\n"
        if earners
        else "None asked to be named.",
        *(f"- {_quote_name(accounts.public_names.read_value(name))}" for name in earners),
    ]
    return "\n".join(lines) + "\n"


def _describe_token_count(state: RunState, step: int) -> str:
    token_count, is_exact = count_trained_tokens(state, step)
    return f"{token_count:,.0f}" if is_exact else f"about {float(f'{token_count:.3g}'):,.0f}"


def _escape_markdown(text: str) -> str:
    return re.sub(r"([\\`*_\[\]<>|&#~$])", r"\\\1", text)


def _quote_name(name: str) -> str:
    """A code span has no markup, and no automatic link either."""
    fence = "`" * (1 + max(map(len, re.findall("`+", name)), default=0))
    return f"{fence} {name} {fence}"
