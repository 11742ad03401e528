"""Builds the C extension modules in src/swarmpipe/native. All other metadata is in pyproject.toml."""

import platform
from pathlib import Path

from setuptools import Extension, setup

SOURCE_DIRECTORY = Path("src/swarmpipe/native")
AVX2 = ["-mavx2", "-mfma"]
AVX512 = [*AVX2, "-mavx512f", "-mavx512bw", "-mavx512dq", "-mavx512vl"]
INSTRUCTION_SETS = {"avx2": AVX2, "avx512": AVX512, "avx512_bf16": [*AVX512, "-mavx512bf16"]}


def create_extension(name: str, source: str, flags: list[str]) -> Extension:
    return Extension(
        f"swarmpipe.native.{name}",
        [str(SOURCE_DIRECTORY / source)],
        depends=[str(path) for path in sorted(SOURCE_DIRECTORY.glob("*.h"))],
        define_macros=[("MODULE_NAME", name)],
        extra_compile_args=["-O3", "-g0", "-fno-math-errno", "-fno-trapping-math", *flags],
        libraries=["m"],
    )


# Quantized bytes and saved weights must be bit-identical on every CPU, so that module has no fused multiply-add.
extensions = [create_extension("quantizers", "quantizers.c", ["-ffp-contract=off"])]
if platform.machine() == "x86_64":
    extensions += [create_extension(f"layers_{name}", "layers.c", flags) for name, flags in INSTRUCTION_SETS.items()]
setup(ext_modules=extensions)
