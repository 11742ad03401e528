"""Constrained types of settings."""

from typing import Annotated, Literal

from msgspec import Meta

Count = Annotated[int, Meta(ge=1)]
Index = Annotated[int, Meta(ge=0)]
Positive = Annotated[float, Meta(gt=0, le=1e12)]
Fraction = Annotated[float, Meta(ge=0, le=1)]
TileBits = Literal[1, 2, 4, 8]
# Each name defines the bits of every pass on every CPU and GPU. A changed definition must get a new name.
Arithmetic = Literal["fp32", "bf16", "int8"]
Precision = Arithmetic  # of an evaluation or a screen, which need not be that of the run
