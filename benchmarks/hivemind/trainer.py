"""One trainer: drives microbatches through the stages over hivemind's RPC stubs, from one worker's namespace."""

import asyncio
import itertools
import random
import time
from collections import Counter, defaultdict
from pathlib import Path

import torch
from hivemind.compression import deserialize_torch_tensor, serialize_torch_tensor
from hivemind.moe.client.remote_expert_worker import RemoteExpertWorker
from hivemind.moe.server import get_experts
from hivemind.proto.runtime_pb2 import ExpertRequest
from node import NodeSpecification, emit_event, initialize_process, start_dht, wait_for_start_time
from settings import MODEL_CONFIG, REPLICA_COUNT, STAGE_COUNT, WORKER_COUNT

from swarmpipe.data.dataset import Dataset

EXPERT_UIDS = [f"stage.{stage}.{replica}" for stage in range(STAGE_COUNT) for replica in range(REPLICA_COUNT)]


class Trainer:
    """Routes each RPC to the replica with the fewest outstanding requests, and relays tensors without requantizing."""

    def __init__(self, specification: NodeSpecification):
        self.settings, self.dht = specification.settings, start_dht(specification, client_mode=True)
        self.dataset = Dataset.open(str(Path(specification.output_directory, "dataset")))
        self.batch_config = MODEL_CONFIG.replace_values(
            microbatch_size=self.settings.microbatch_size, seed=self.settings.seed
        )
        self.batch_ids = itertools.count(specification.process_index, WORKER_COUNT)
        self.local_uid = EXPERT_UIDS[specification.process_index]
        self.replicas = [[] for _ in range(STAGE_COUNT)]
        self.outstanding_counts = Counter()
        self.ban_deadlines, self.response_times = defaultdict(float), defaultdict(float)

    def refresh_replicas(self) -> int:
        experts = get_experts(self.dht, EXPERT_UIDS)
        self.replicas = [
            [(expert.uid, expert.stub) for expert in experts[start : start + REPLICA_COUNT] if expert is not None]
            for start in range(0, WORKER_COUNT, REPLICA_COUNT)
        ]
        return sum(map(len, self.replicas))

    def rank_replica(self, uid: str) -> tuple[bool, int, float]:
        """The replica in this trainer's namespace consumes no upload bandwidth, so it ranks first."""
        return uid != self.local_uid, self.outstanding_counts[uid], random.random()

    async def call_stage(self, stage_index: int, method_name: str, tensors: list):
        while True:
            candidates = [item for item in self.replicas[stage_index] if self.ban_deadlines[item[0]] < time.time()]
            if not candidates:
                await asyncio.sleep(0.1)
                continue
            uid, stub = min(candidates, key=lambda item: self.rank_replica(item[0]))
            self.outstanding_counts[uid] += 1
            try:
                request = getattr(stub, method_name)(ExpertRequest(uid=uid, tensors=tensors))
                response = await asyncio.wait_for(request, self.settings.rpc_timeout_s)
                self.response_times[uid] = time.time()
                return response.tensors[0]
            except Exception as error:
                # A timeout from a replica that responded within the last second indicates queueing, not failure.
                if not isinstance(error, TimeoutError) or time.time() - self.response_times[uid] > 1:
                    self.ban_deadlines[uid] = time.time() + self.settings.ban_s
                emit_event("rpc_error", uid=uid, error=repr(error)[:200])
            finally:
                self.outstanding_counts[uid] -= 1

    async def train_microbatches(self) -> None:
        size = self.settings.microbatch_size
        loss_gradient = serialize_torch_tensor(torch.full((size,), 1 / size))
        # Stagger the first requests so that the microbatches do not reach each stage simultaneously.
        await asyncio.sleep(random.uniform(0, 3))
        while True:
            start_time = time.time()
            tokens = torch.from_numpy(self.dataset.read_batch(self.batch_config, next(self.batch_ids)).astype("uint8"))
            output, targets = (serialize_torch_tensor(part.contiguous()) for part in (tokens[:, :-1], tokens[:, 1:]))
            stage_inputs = []
            for stage_index in range(STAGE_COUNT):
                stage_inputs.append([output, targets] if stage_index == STAGE_COUNT - 1 else [output])
                output = await self.call_stage(stage_index, "rpc_forward", stage_inputs[-1])
            gradient = loss_gradient
            for stage_index in reversed(range(STAGE_COUNT)):
                gradient = await self.call_stage(stage_index, "rpc_backward", [*stage_inputs[stage_index], gradient])
            loss = deserialize_torch_tensor(output).mean().item()
            emit_event("microbatch", loss=loss, seconds=time.time() - start_time)


def run_trainer(specification: NodeSpecification) -> None:
    trainer = Trainer(specification)
    while trainer.refresh_replicas() < WORKER_COUNT:
        time.sleep(0.5)
    wait_for_start_time()
    futures = [
        RemoteExpertWorker.run_coroutine(trainer.train_microbatches(), return_future=True)
        for _ in range(specification.process_index, specification.settings.in_flight_count, WORKER_COUNT)
    ]
    while True:
        time.sleep(5)
        trainer.refresh_replicas()
        for future in futures:
            if future.done():
                future.result()


if __name__ == "__main__":
    run_trainer(initialize_process())
