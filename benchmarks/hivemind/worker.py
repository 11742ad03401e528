"""One replica of one stage: a hivemind.Server with local AdamW steps and background weight averaging."""

import threading
import time
from pathlib import Path

import hivemind
import torch
from hivemind.compression import Float16Compression
from hivemind.proto.runtime_pb2 import CompressionType
from hivemind.utils.tensor_descr import BatchTensorDescriptor
from model import PipelineStage
from node import NodeSpecification, emit_event, initialize_process, start_dht, wait_for_start_time
from settings import MODEL_CONFIG, REPLICA_COUNT, STAGE_COUNT, Settings


class AccumulatingBackend(hivemind.ModuleBackend):
    """Applies one optimizer step for each step_size sequences. parameter_lock excludes other threads during a pass."""

    def __init__(self, *args, settings: Settings, **kwargs):
        super().__init__(*args, **kwargs)
        self.settings, self.sequence_count, self.parameter_lock = settings, 0, threading.Lock()
        self.start_time = time.time()

    def forward(self, *inputs):
        with self.parameter_lock:
            return super().forward(*inputs)

    def backward(self, *inputs):
        with self.parameter_lock:
            return super().backward(*inputs)

    def on_backward(self, batch_size):
        self.sequence_count += batch_size
        if self.sequence_count >= self.settings.step_size:
            self.optimizer.param_groups[0]["lr"] = self.settings.get_learning_rate(time.time() - self.start_time)
            super().on_backward(self.sequence_count)
            self.sequence_count = 0


def create_backend(specification: NodeSpecification) -> AccumulatingBackend:
    stage_index, replica_index = divmod(specification.process_index, REPLICA_COUNT)
    module = PipelineStage(stage_index, specification.settings)
    sequence_length = MODEL_CONFIG.model.sequence_length
    tokens = BatchTensorDescriptor(sequence_length, dtype=torch.uint8)
    hidden = BatchTensorDescriptor(sequence_length, MODEL_CONFIG.model.width, compression=CompressionType.UNIFORM_8BIT)
    is_last_stage = stage_index == STAGE_COUNT - 1
    return AccumulatingBackend(
        f"stage.{stage_index}.{replica_index}",
        module,
        optimizer=torch.optim.AdamW(module.parameters(), betas=(specification.settings.momentum, 0.95), fused=True),
        args_schema=(tokens,) if stage_index == 0 else (hidden, tokens) if is_last_stage else (hidden,),
        outputs_schema=BatchTensorDescriptor() if is_last_stage else hidden,
        max_batch_size=specification.settings.microbatch_size,
        settings=specification.settings,
    )


def average_periodically(averager: hivemind.TrainingAverager, backend: AccumulatingBackend) -> None:
    period_s = backend.settings.averaging_period_s
    while True:
        time.sleep(period_s - time.time() % period_s)
        start_time = time.time()
        try:
            group = averager.step(data_lock=backend.parameter_lock, timeout=max(period_s, 10))
        except Exception as error:
            emit_event("averaging", group_size=0, seconds=time.time() - start_time, error=repr(error))
        else:
            emit_event("averaging", group_size=len(group or ()), seconds=time.time() - start_time)


def save_snapshots(backend: AccumulatingBackend, path: Path) -> None:
    """Copy the weights in memory at each snapshot time, and write them only after the last one."""
    snapshots = []
    for elapsed_s in backend.settings.list_snapshot_times():
        time.sleep(max(0.0, backend.start_time + elapsed_s - time.time()))
        with backend.parameter_lock:
            snapshots.append({name: tensor.clone() for name, tensor in backend.module.state_dict().items()})
    torch.save(snapshots, path)
    emit_event("saved")


def run_worker(specification: NodeSpecification) -> None:
    backend, dht = create_backend(specification), start_dht(specification)
    averager = hivemind.TrainingAverager(
        backend.optimizer,
        average_parameters=True,
        average_gradients=False,
        dht=dht,
        prefix=f"stage{specification.process_index // REPLICA_COUNT}",
        target_group_size=REPLICA_COUNT,
        compression=Float16Compression(),
        next_chunk_timeout=specification.settings.rpc_timeout_s,
        allow_state_sharing=False,
        start=True,
    )
    hivemind.Server(dht, {backend.name: backend}, num_connection_handlers=1, update_period=5, expiration=20, start=True)
    backend.start_time = wait_for_start_time()
    snapshot_path = Path(specification.output_directory, f"snapshots{specification.process_index}.pt")
    threading.Thread(target=save_snapshots, args=(backend, snapshot_path)).start()
    average_periodically(averager, backend)


if __name__ == "__main__":
    run_worker(initialize_process())
