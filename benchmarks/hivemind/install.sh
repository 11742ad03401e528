#!/bin/bash
# Install the virtual environment and the delay line into INSTALL_DIRECTORY. Requires Python 3.11 and cc, and root
# with apt-get if iproute2 is missing.
# The environment is separate from swarmpipe's because hivemind's 8-bit decompression fails with numpy 2.4.
set -euo pipefail
install_directory=${1:?usage: $0 INSTALL_DIRECTORY}
command -v tc >/dev/null || { apt-get update -qq && apt-get install -y -qq iproute2; }
"${PYTHON:-python3}" -m venv "$install_directory"
"$install_directory/bin/pip" install --quiet torch==2.13.0
"$install_directory/bin/pip" install --quiet hivemind==1.1.12 numpy==2.2.6 psutil==7.2.2 blake3 msgspec portalocker pynacl
cc -O2 -o "$install_directory/bin/link_emulator" "$(dirname "$0")/../home_links/link_emulator.c" -lm
