#!/bin/bash
# Run scenarios/peer.toml on the hivemind baseline's kernel-shaped links, with the testbed's shaper off. Workers are
# not told their upload rate. The coordinator and the referee have the same links. Requires root, and swarmpipe on PATH.
set -euo pipefail
install_directory=$(realpath "${1:?usage: $0 HIVEMIND_INSTALL_DIRECTORY OUTPUT_DIRECTORY}")
output_directory=${2:?usage: $0 HIVEMIND_INSTALL_DIRECTORY OUTPUT_DIRECTORY}
source_directory=$(dirname "$(realpath "$0")")
host_count=14
source "$source_directory/hivemind/links.sh"

mkdir "$output_directory"
cd "$output_directory"
sed 's/^\[swarm\]/&\nshape_links = false\npin_cores = false/' "$source_directory/../scenarios/peer.toml" >scenario.toml
swarmpipe prepare-machines --scenario scenario.toml --machine-count $host_count --output-directory prepared \
    --addresses "$(seq -s , -f "$subnet.%g" $host_count)"
launcher_ids=()
for index in $(seq 0 $((host_count - 1))); do
    ip netns exec "$prefix$((index + 1))" swarmpipe local --prepared-directory prepared --machine-index "$index" \
        --output-directory "machine-$index" --bundle-directory bundles >"machine-$index.log" 2>&1 &
    launcher_ids+=($!)
done
wait "${launcher_ids[@]}"
swarmpipe merge bundles --output-directory merged
