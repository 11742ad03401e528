#!/bin/bash
# Run benchmarks.averaging with each node in a network namespace behind a tc rate limit that it is not told.
# The remaining arguments go to the coordinator. Requires root, a C compiler, and the package's python on PATH.
set -euo pipefail
replica_count=${1:?usage: $0 REPLICA_COUNT UPLOAD_MBPS [COORDINATOR_ARGUMENT...]}
upload_mbps=${2:?usage: $0 REPLICA_COUNT UPLOAD_MBPS [COORDINATOR_ARGUMENT...]}
shift 2
cd "$(dirname "$(realpath "$0")")/../.."
install_directory=$(mktemp -d)
mkdir "$install_directory/bin"
ln -s "$(command -v python)" "$install_directory/bin/python"
cc -O2 -o "$install_directory/bin/link_emulator" benchmarks/home_links/link_emulator.c -lm
host_count=$((replica_count + 1))
source benchmarks/hivemind/links.sh
trap 'delete_namespaces; rm -r "$install_directory"' EXIT

command=(python -m benchmarks.averaging --authority-directory "$install_directory/authority")
"${command[@]}" authority
for index in $(seq "$replica_count"); do
    ip netns exec "$prefix$index" "${command[@]}" replica --index "$index" --coordinator-host "$subnet.$host_count" &
done
ip netns exec "$prefix$host_count" "${command[@]}" coordinator --replica-count "$replica_count" --upload-mbps 0 "$@"
