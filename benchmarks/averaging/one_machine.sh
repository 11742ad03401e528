#!/bin/bash
# Run benchmarks.averaging on loopback, with the testbed's shaped links. The remaining arguments go to the coordinator.
# A replica of `20b` needs about 0.5 GB with --memoized. Requires the package's python on PATH.
set -euo pipefail
replica_count=${1:?usage: $0 REPLICA_COUNT [COORDINATOR_ARGUMENT...]}
shift
cd "$(dirname "$(realpath "$0")")/../.."
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
export OMP_NUM_THREADS=1 TMPDIR=$directory

command=(python -m benchmarks.averaging --authority-directory "$directory/authority" --coordinator-port "${PORT:-7400}")
"${command[@]}" authority
for index in $(seq "$replica_count"); do
    "${command[@]}" replica --index "$index" --coordinator-host 127.0.0.1 &
done
"${command[@]}" coordinator --replica-count "$replica_count" "$@"
