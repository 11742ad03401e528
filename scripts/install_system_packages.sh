#!/bin/sh
# Installs the programs that the tests start, unless they are on PATH.
set -eu

# Debian's package also starts a Prometheus server, so only its promtool is unpacked.
install_promtool() (
    directory=$(mktemp -d)
    trap 'rm -rf "$directory"' EXIT
    package=$(apt-cache show promtool >/dev/null 2>&1 && echo promtool || echo prometheus)
    (cd "$directory" && apt-get download -qq "$package" && dpkg -x ./*.deb .)
    cp "$directory/usr/bin/promtool" .venv/bin/promtool
)

if ! command -v weed >/dev/null && [ ! -x .venv/bin/weed ]; then
    if ! command -v micromamba >/dev/null; then
        echo "The tests need SeaweedFS; put weed on PATH, or install micromamba, which then fetches it" >&2
        exit 1
    fi
    echo "Installing SeaweedFS"
    micromamba create --yes --quiet --prefix "$PWD/.venv/seaweedfs" --channel conda-forge seaweedfs >/dev/null
    ln -sf ../seaweedfs/bin/weed .venv/bin/weed
fi

pairs="etcd:etcd-server chromium:chromium g++:g++"
# The NAT tests create network namespaces, so they run only as root on Linux.
[ "$(uname) $(id -u)" != "Linux 0" ] || pairs="$pairs ip:iproute2 nft:nftables miniupnpd:miniupnpd-nftables"

packages=""
for pair in $pairs; do
    command -v "${pair%:*}" >/dev/null || packages="$packages ${pair#*:}"
done
command -v promtool >/dev/null || [ -x .venv/bin/promtool ] || needs_promtool=promtool
[ -n "$packages${needs_promtool:-}" ] || exit 0

if ! command -v apt-get >/dev/null; then
    echo "The tests need these programs on PATH; install them with your package manager:$packages ${needs_promtool:-}" >&2
    exit 1
fi
sudo=$([ "$(id -u)" = 0 ] || echo sudo)
echo "Installing$packages ${needs_promtool:-}"
$sudo apt-get update -qq
$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends $packages >/dev/null
[ -z "${needs_promtool:-}" ] || install_promtool
