"""The single-threaded process that warms the libraries once and forks every node, so that nodes share their pages.

It reads one NodeLaunch a line from standard input and writes one ProcessChange a line. It leads the nodes' process
group and kills that group when standard input closes, which also happens when the launcher receives SIGKILL.
"""

import contextlib
import ctypes
import gc
import importlib
import os
import select
import signal
import sys
import traceback
from pathlib import Path
from typing import NoReturn

import msgspec
import numpy as np

from swarmpipe.compression.activations import decode_tensor, encode_tensor
from swarmpipe.config.defaults import create_config
from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.model.stage import StageExecutor, configure_process
from swarmpipe.optimization.contributions import encode_contribution
from swarmpipe.optimization.local import compute_local_tile, encode_local_update, encode_offset
from swarmpipe.optimization.outer import aggregate_tile
from swarmpipe.optimization.published import apply_published_tile
from swarmpipe.protocol.encoding import merge_ids
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.testbed.layout import get_log_path, load_manifest
from swarmpipe.testbed.node.conditions import RELOAD_SIGNAL
from swarmpipe.testbed.node.namespaces import enter_namespace
from swarmpipe.testbed.node.process import run_node
from swarmpipe.testbed.node.processes import USER_ERROR_EXIT_CODE, NodeLaunch, ProcessChange
from swarmpipe.testbed.plan import Plan, create_plan

PR_SET_PDEATHSIG = 1
# Lab processes stand for dedicated machines, so workers must not starve them.
WORKER_NICENESS = 10
MAX_WARMUP_WIDTH = 256


def warm_libraries(config: RunConfig) -> None:
    """Run every numerical path once, so that lazy imports and kernel caches are in the shared pages."""
    for module_name in ("uvloop", "encodings.idna"):
        importlib.import_module(module_name)
    merge_ids([])  # imports numpy.ma, whose 20 ms a slowdown would multiply
    for stage_index in (0, config.model.stage_count - 1):
        layout = create_layout(config, stage_index)
        weights = create_initial_weights(layout)
        accumulator = np.zeros_like(weights)
        executor = StageExecutor(layout, "bf16")
        executor.load_weights(weights)
        tokens = np.ones((config.pipeline.microbatch_size, config.model.sequence_length), np.int64)
        if layout.is_first:
            outputs = executor.forward(tokens)
            chunks = encode_tensor(config, outputs, is_gradient=False)
            activations = decode_tensor(config, chunks).reshape(outputs.shape)
            executor.backward(tokens, activations, accumulator)
        else:
            executor.compute_loss(activations, tokens)
            executor.backward_loss(activations, tokens, accumulator)
        for tile, update in zip(layout.tiles, encode_local_update(layout, accumulator), strict=True):
            values = weights[tile.start : tile.stop]
            offset = encode_offset(config, tile, update)
            executor.load_tile(tile, compute_local_tile(config, tile, values, [offset], 1.0))
            contribution = encode_contribution(config, tile, [update], [1])
            published, _ = aggregate_tile(config, tile, [(contribution, [1])], None)
            apply_published_tile(config, tile, values, published, config.optimizer.learning_rate)


def run_child(directory: Path, plan: Plan, launch: NodeLaunch, inherited_descriptors: list[int]) -> NoReturn:
    exit_code = 1
    try:
        ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        log_descriptor = os.open(get_log_path(directory, launch.name), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o666)
        os.dup2(log_descriptor, sys.stdout.fileno())
        os.dup2(log_descriptor, sys.stderr.fileno())
        os.dup2(os.open(os.devnull, os.O_RDONLY), sys.stdin.fileno())
        for descriptor in (log_descriptor, *inherited_descriptors):
            os.close(descriptor)
        os.sched_setaffinity(0, launch.cores)
        if launch.network_namespace:
            enter_namespace(launch.network_namespace)
        if plan.nodes[launch.name].role == "worker":
            os.nice(WORKER_NICENESS)
        run_event_loop(run_node(directory, plan, launch))
        exit_code = 0
    except UserError as error:
        exit_code = USER_ERROR_EXIT_CODE
        print(error, file=sys.stderr, flush=True)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(exit_code)


def report_change(change: ProcessChange) -> None:
    os.write(sys.stdout.fileno(), msgspec.json.encode(change) + b"\n")


def serve_launches(directory: Path, plan: Plan) -> None:
    wakeup_reader, wakeup_writer = os.pipe2(os.O_NONBLOCK)
    signal.set_wakeup_fd(wakeup_writer, warn_on_full_buffer=False)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    gc.collect()
    gc.freeze()
    partial_line = b""
    while True:
        readable, _, _ = select.select([sys.stdin.fileno(), wakeup_reader], [], [])
        if wakeup_reader in readable:
            os.read(wakeup_reader, 1 << 16)
            with contextlib.suppress(ChildProcessError):
                while (result := os.waitpid(-1, os.WNOHANG | os.WUNTRACED))[0]:
                    pid, status = result
                    if os.WIFSTOPPED(status):
                        report_change(ProcessChange("stopped", pid))
                    else:
                        report_change(ProcessChange("exited", pid, os.waitstatus_to_exitcode(status)))
        if sys.stdin.fileno() in readable:
            if not (data := os.read(sys.stdin.fileno(), 1 << 16)):
                return
            *lines, partial_line = (partial_line + data).split(b"\n")
            for line in lines:
                launch = msgspec.json.decode(line, type=NodeLaunch)
                if (pid := os.fork()) == 0:
                    run_child(directory, plan, launch, [wakeup_reader, wakeup_writer])
                report_change(ProcessChange("started", pid))


def run_forkserver(directory: Path) -> None:
    # The kernel sends SIGHUP to a process group that is orphaned while one of its members is paused.
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    signal.pthread_sigmask(signal.SIG_BLOCK, {RELOAD_SIGNAL, signal.SIGTERM})
    try:
        manifest = load_manifest(directory)
        config = manifest.scenario.create_run_config()
        configure_process(thread_count=1)
        is_small = config.model.width <= MAX_WARMUP_WIDTH
        warm_libraries(config if is_small else create_config({"model": "small", "stage_count": 2}))
        serve_launches(directory, create_plan(manifest.scenario, len(manifest.addresses)))
    except Exception:
        traceback.print_exc()
    finally:
        os.killpg(os.getpid(), signal.SIGKILL)


if __name__ == "__main__":
    run_forkserver(Path(sys.argv[1]))
