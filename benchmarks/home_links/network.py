"""Network namespaces that reach only each other, through link_emulator.c."""

import contextlib
import os
import subprocess
import tempfile
from pathlib import Path

SUBNET = "10.210.0"


def add_link_arguments(parser):
    parser.add_argument("--rtt-ms", type=float, nargs=2, default=[50, 200], metavar=("MIN", "MAX"))
    parser.add_argument("--jitter-ms", type=float, default=0)
    parser.add_argument("--loss-percent", type=float, default=0, help="in each direction")
    parser.add_argument("--upload-mbps", type=float, default=40)
    parser.add_argument("--download-mbps", type=float, default=float("inf"))
    parser.add_argument("--buffer-ms", type=float, default=100, help="of each modem")
    parser.add_argument("--congestion-control", default="cubic", help="the default of TCP")


def get_address(host_index):
    return f"{SUBNET}.{host_index + 1}"


@contextlib.contextmanager
def open_network(host_count, links):
    """Yield start_process(host_index, *command, **popen_options). The processes are killed on exit."""
    prefix = f"home{os.getpid()}-"
    with contextlib.ExitStack() as stack:

        def start_process(host_index, *command, **options):
            namespace = [] if host_index is None else ["ip", "netns", "exec", f"{prefix}{host_index + 1}"]
            process = stack.enter_context(subprocess.Popen([*namespace, *map(str, command)], text=True, **options))
            stack.callback(process.kill)
            return process

        emulator = Path(stack.enter_context(tempfile.TemporaryDirectory()), "link_emulator")
        subprocess.run(["cc", "-O2", "-o", emulator, Path(__file__).with_name("link_emulator.c"), "-lm"], check=True)
        for index in range(host_count):
            subprocess.run(["ip", "netns", "add", name := f"{prefix}{index + 1}"], check=True)
            stack.callback(subprocess.run, ["ip", "netns", "delete", name])
            commands = (
                f"link set lo up\ntuntap add wan mode tun\naddress add {get_address(index)}/32 dev wan\n"
                "link set wan txqueuelen 10000 up\n"
                f"route add {SUBNET}.0/24 dev wan congctl {links.congestion_control}\n"
            )
            subprocess.run(["ip", "-n", name, "-batch", "-"], input=commands, text=True, check=True)
        settings = *links.rtt_ms, links.jitter_ms, links.loss_percent, links.upload_mbps, links.buffer_ms
        start_process(None, "nice", "-n", -20, emulator, prefix, host_count, *settings, links.download_mbps)
        yield start_process
