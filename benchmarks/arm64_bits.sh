#!/bin/sh
# Builds the kernels for arm64 and runs their tests under QEMU. Run it from the repository's root, with the project's
# environment on PATH. It needs micromamba, and Debian's qemu-user and gcc-aarch64-linux-gnu.
#     benchmarks/arm64_bits.sh DIRECTORY
set -eu
mkdir -p "$1"
prefix=$(realpath "$1")/environment
packages=$prefix/lib/python3.11/site-packages

if [ ! -e "$packages/numpy" ]; then
    CONDA_OVERRIDE_GLIBC=2.36 micromamba create --yes --quiet --no-pyc --prefix "$prefix" --platform linux-aarch64 \
        --channel conda-forge python=3.11 libstdcxx
    python -m pip install --quiet --target "$packages" --python-version 3.11 --only-binary :all: \
        --platform manylinux_2_28_aarch64 --platform manylinux2014_aarch64 numpy blake3 msgspec psutil pytest pytest-timeout
fi

rm -rf "$packages/swarmpipe"
cp -r src/swarmpipe "$packages"
rm -f "$packages"/swarmpipe/native/*.so
python benchmarks/cross_compile.py --machine aarch64 --output-directory "$packages" --suffix .abi3.so -- \
    aarch64-linux-gnu-gcc -fPIC "-I$prefix/include/python3.11" -lm
for cpu in neoverse-n1 cortex-a72; do  # with and without the dot product
    run="qemu-aarch64 -L /usr/aarch64-linux-gnu -cpu $cpu $prefix/bin/python3.11"
    $run -c "from swarmpipe.native.kernels import list_instruction_sets; print('$cpu', list_instruction_sets())"
    $run -m pytest -q --noconftest tests/model/test_self_test.py tests/model/test_exactness.py tests/compression/test_tiles.py \
        -k "every_build or partial_blocks or every_machine"
done
