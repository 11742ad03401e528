"""Builds the C extension modules in src/swarmpipe/native and, with nvcc, the GPU's kernels.

All other metadata is in pyproject.toml.
"""

import copy
import platform
import re
import shutil
import subprocess
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SOURCE_DIRECTORY = Path("src/swarmpipe/native")
AVX2 = ["-mavx2", "-mfma", "-mbmi2"]
AVX512 = [*AVX2, "-mavx512f", "-mavx512bw", "-mavx512dq", "-mavx512vl", "-mavx512vnni"]
X86_INSTRUCTION_SETS = {
    "avx2": AVX2,
    "avx_vnni": [*AVX2, "-mavxvnni"],
    "avx512": AVX512,
    "avx512_bf16": [*AVX512, "-mavx512bf16"],
}
ARM_INSTRUCTION_SETS = {"arm_dot": ["-march=armv8.2-a+dotprod"]}
INSTRUCTION_SETS = {  # by platform.machine()
    **dict.fromkeys(["x86_64", "AMD64"], X86_INSTRUCTION_SETS),
    **dict.fromkeys(["aarch64", "arm64"], ARM_INSTRUCTION_SETS),
}
# Results must be bit-identical on every CPU, so the compiler may not fuse a multiplication with an addition.
COMMON_FLAGS = ["-O3", "-g0", "-ffp-contract=off", "-fno-math-errno", "-fno-trapping-math", "-Wno-psabi"]
IS_WINDOWS = platform.system() == "Windows"
if IS_WINDOWS:  # mingw does not align the stack for AVX
    COMMON_FLAGS.append("-Wa,-muse-unaligned-vector-move")
# The GPU keeps subnormals, and divides and takes roots exactly, by default. compute_80 is the RTX 30 series and later.
NVCC_FLAGS = ["-std=c++17", "-arch=compute_80", "--fmad=false", "-ptx"]
PTX_VERSION = "7.8"  # of driver 520. The kernels use nothing newer, and a driver refuses a version above its own.


def build_gpu_kernels(path: Path) -> None:
    """Without them, the package works only on a CPU. PTX is the same on every platform, so an sdist may carry it."""
    if not shutil.which("nvcc"):
        return
    try:
        subprocess.run(["nvcc", *NVCC_FLAGS, SOURCE_DIRECTORY / "gpu/kernels.cu", "-o", path], check=True)
    except subprocess.CalledProcessError as error:  # such as an nvcc that is older than this machine's compiler
        path.unlink(missing_ok=True)
        print(f"warning: this build has no GPU kernels: {error}")
        return
    text = re.sub(r'\.pragma "used_bytes_mask \w+";', "", path.read_text())  # a hint that later versions added
    path.write_text(re.sub(r"(?m)^\.version .*", f".version {PTX_VERSION}", text))


class BuildExtensions(build_ext):
    def run(self) -> None:
        super().run()
        directory = SOURCE_DIRECTORY if self.inplace else Path(self.build_lib, "swarmpipe/native")
        build_gpu_kernels(directory / "kernels.ptx")

    def build_extension(self, extension: Extension) -> None:
        """Every extension compiles kernels.c, so a parallel build needs a separate object directory for each."""
        command = copy.copy(self)
        command.build_temp = str(Path(self.build_temp, extension.name))
        build_ext.build_extension(command, extension)


def create_extension(name: str, flags: list[str]) -> Extension:
    return Extension(
        f"swarmpipe.native.{name}",
        [str(SOURCE_DIRECTORY / "kernels.c")],
        depends=[str(path) for path in sorted(SOURCE_DIRECTORY.glob("*.h"))],
        define_macros=[("MODULE_NAME", name), ("Py_LIMITED_API", "0x030B0000")],
        extra_compile_args=[*COMMON_FLAGS, *flags],
        libraries=["python3", "pthread"]
        if IS_WINDOWS
        else ["m", "pthread"],  # mingw would link the DLL of one Python version
        extra_link_args=["-static"] if IS_WINDOWS else [],  # libgcc and winpthread
        py_limited_api=True,
    )


instruction_sets = {"portable": [], **INSTRUCTION_SETS.get(platform.machine(), {})}
setup(
    ext_modules=[create_extension(f"kernels_{name}", flags) for name, flags in instruction_sets.items()],
    cmdclass={"build_ext": BuildExtensions},
    options={"bdist_wheel": {"py_limited_api": "cp311"}, "build_ext": {"compiler": "mingw32"} if IS_WINDOWS else {}},
)
