"""The settings of greedy decoding, from an export's generation_config.json and a task's arguments."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Self

import numpy as np

from swarmpipe.runtime.arrays import Floats
from swarmpipe.runtime.errors import UserError

# With these, `transformers` selects other tokens without sampling: if a setting is set, or a factor is not 1.
UNSUPPORTED_SETTINGS = (
    *("min_length", "min_new_tokens", "no_repeat_ngram_size", "encoder_no_repeat_ngram_size", "penalty_alpha"),
    *("suppress_tokens", "begin_suppress_tokens", "bad_words_ids", "sequence_bias", "stop_strings"),
    *("forced_bos_token_id", "forced_eos_token_id", "exponential_decay_length_penalty", "watermarking_config"),
)
UNSUPPORTED_FACTORS = ("num_beams", "guidance_scale", "encoder_repetition_penalty")


@dataclass(frozen=True)
class GreedyDecoding:
    end_token_ids: Sequence[int]
    repetition_penalty: float

    @classmethod
    def parse_settings(cls, settings: Mapping[str, Any]) -> Self:
        for key in (*UNSUPPORTED_SETTINGS, *UNSUPPORTED_FACTORS):
            if settings.get(key) and (key in UNSUPPORTED_SETTINGS or settings[key] != 1):
                raise UserError(
                    f"the task or the model's generation settings have {key}={settings[key]}, which `evaluate` does "
                    "not apply; run lm-eval or `transformers` on an export"
                )
        end_token_ids = settings.get("eos_token_id")
        end_token_ids = end_token_ids if isinstance(end_token_ids, list) else [end_token_ids]
        return cls(end_token_ids, settings.get("repetition_penalty") or 1.0)

    def select_token(self, tokens: Sequence[int], logits: Floats) -> int:
        """Return the token that follows tokens."""
        logits, indices = logits.copy(), np.unique(tokens)
        logits[indices] *= np.where(logits[indices] < 0, self.repetition_penalty, 1 / self.repetition_penalty)
        return int(logits.argmax())
