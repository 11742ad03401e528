#!/bin/bash
# Create shaped network namespaces, run benchmark.py in them and delete them. Requires root and 16 cores.
set -euo pipefail
install_directory=$(realpath "${1:?usage: $0 INSTALL_DIRECTORY [benchmark.py options]}")
shift
source_directory=$(dirname "$(realpath "$0")")
host_count=13
source "$source_directory/links.sh"
PYTHONPATH=$source_directory/../../src "$install_directory/bin/python" "$source_directory/benchmark.py" \
    --namespace-prefix "$prefix" --subnet $subnet "$@" &
wait $!
