#!/bin/sh
# Installs the programs that the tests start, unless they are on PATH.
set -eu

if ! command -v weed >/dev/null && [ ! -x .venv/bin/weed ]; then
    if ! command -v micromamba >/dev/null; then
        echo "The tests need SeaweedFS; put weed on PATH, or install micromamba, which then fetches it" >&2
        exit 1
    fi
    echo "Installing SeaweedFS"
    micromamba create --yes --quiet --prefix "$PWD/.venv/seaweedfs" --channel conda-forge seaweedfs >/dev/null
    ln -sf ../seaweedfs/bin/weed .venv/bin/weed
fi

pairs="etcd:etcd-server chromium:chromium"
# The NAT tests create network namespaces, so they run only as root on Linux.
[ "$(uname) $(id -u)" != "Linux 0" ] || pairs="$pairs ip:iproute2 nft:nftables miniupnpd:miniupnpd-nftables"

packages=""
for pair in $pairs; do
    command -v "${pair%:*}" >/dev/null || packages="$packages ${pair#*:}"
done
[ -n "$packages" ] || exit 0

if ! command -v apt-get >/dev/null; then
    echo "The tests need these programs on PATH; install them with your package manager:$packages" >&2
    exit 1
fi
sudo=$([ "$(id -u)" = 0 ] || echo sudo)
echo "Installing$packages"
$sudo apt-get update -qq
$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends $packages >/dev/null
