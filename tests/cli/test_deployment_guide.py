"""The commands of the deployment guide train a model when they are pasted into one shell."""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cli.commands import run_command
from tests.cli.deployment import reserve_ports
from tests.testbed.local_runs import wait_until

pytestmark = pytest.mark.swarm

GUIDE_PATH = Path(__file__).parents[2] / "docs/guides/deployment.md"


def test_pasted_guide_saves_steps(tmp_path):
    (tmp_path / "corpus").mkdir()
    for path in Path(os.__file__).parent.glob("*.py"):
        (tmp_path / "corpus" / f"{path.stem}.txt").write_bytes(path.read_bytes())
    blocks = re.findall(r"```sh\n(.*?)```", GUIDE_PATH.read_text(), re.DOTALL)
    script = "".join(block for block in blocks if "pip install" not in block and "systemctl" not in block)
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    with contextlib.ExitStack() as stack:
        for port in set(re.findall(r"127\.0\.0\.1:(74\d0)", script)):
            script = script.replace(f":{port}", f":{reserve_ports(stack)}")
        # Without these options, a worker yields to the other tests, and searches the network for a router.
        script = script.replace("swarmpipe join", "swarmpipe join --dedicated --no-port-mapping")
        shell = subprocess.Popen(["bash", "-ec", script], cwd=tmp_path, env=environment, process_group=0)
        stack.callback(os.killpg, shell.pid, signal.SIGKILL)
        assert shell.wait(300) == 0
        assert (tmp_path / "ada.txt").read_text().startswith("swarmpipe1-")
        wait_until(lambda: json.loads(run_command("status", tmp_path / "lab", "--json"))["step"] >= 2)
