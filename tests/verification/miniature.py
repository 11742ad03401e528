"""Three stages of real trainers in one thread, without sockets, and a verifier that reads their evidence."""

import asyncio
import contextlib
import functools
import itertools
from types import SimpleNamespace

import numpy as np

from swarmpipe.config.defaults import create_config
from swarmpipe.model.hardware import create_operations
from swarmpipe.model.layout import create_initial_weights, create_layout
from swarmpipe.protocol.audit_messages import RetainEvidence, ScreenTask, UpdateTask
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.encoding import decode, pack_ids
from swarmpipe.protocol.peer_messages import Chunks
from swarmpipe.protocol.signing import Signer
from swarmpipe.protocol.work import Admission, Grant, HopRecord, encode_tokens
from swarmpipe.replication.download import select_chunks
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.testbed.cheaters.base import CheatPlan
from swarmpipe.testbed.cheaters.factory import COMPONENTS
from swarmpipe.verification.evidence import LocalReplayer
from swarmpipe.verification.materials import ChunkFetcher, Materials
from swarmpipe.verification.verifier import verify_task
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.pipeline.trainer import Trainer
from swarmpipe.worker.work_items import Hop

NODE_IDS = (100, 101, 102)
AUDITOR_ID = 103
SEED = b"seed"
TEXT = np.frombuffer(
    b"".join(b"def get_%d(self):\n    return self.value + %d\n\n" % (i, i * i) for i in range(400)), "u1"
)


class Miniature:
    """strategies maps a stage index to a strategy. Cheaters are honest until is_cheating is set."""

    def __init__(self, directory, strategies=(), precision="fp32", **overrides):
        self.directory = directory
        overrides.setdefault("arithmetic", precision)
        self.config = create_config({"model": "tiny", "stage_count": 3, "microbatch_size": 2, **overrides})
        self.signers = {node_id: Signer(node_id, bytes([node_id]) * 32) for node_id in (0, *NODE_IDS, AUDITOR_ID)}
        self.is_cheating = False
        self.trainers = [self._create_trainer(index, dict(strategies).get(index), precision) for index in range(3)]
        self._batch_ids = itertools.count()

    def _create_trainer(self, stage_index, strategy, precision):
        layout = create_layout(self.config, stage_index)
        context = SimpleNamespace(
            config=self.config,
            layout=layout,
            saved_step=0,
            view=SimpleNamespace(rate_factor=1.0, reassigned_batch_ids=[]),
            signer=self.signers[NODE_IDS[stage_index]],
            evidence=EvidenceStore(self.directory / f"evidence-{stage_index}"),
            spill_directory=self.directory,
            events=SimpleNamespace(emit=lambda *arguments, **fields: None),
            announce_other_job=contextlib.nullcontext,
            will_be_fresh=lambda version: True,
            depends_on_flagged=lambda path: False,
        )
        context.evidence.heap_budget.max_bytes = 1 << 30
        trainer_class = Trainer
        if strategy:
            plan = CheatPlan(strategy, 1.0, lambda: self.is_cheating, lambda: set(NODE_IDS), 0)
            trainer_class = type(
                "Cheater", COMPONENTS[strategy][:1], {"plan": plan, "generator": np.random.default_rng(0)}
            )
        saved = SavedWeights(layout)
        saved.reset(0, create_initial_weights(layout))
        trainer = trainer_class(context, saved, itertools.count())
        if precision != self.config.model.arithmetic:
            trainer._set_operations(create_operations(precision))
        trainer.load_local_weights(0)
        return trainer

    def run_microbatch(self):
        return self.run_backward(self.run_forward())

    def run_forward(self):
        config, batch_id = self.config, next(self._batch_ids)
        size = config.pipeline.microbatch_size * (config.model.sequence_length + 1)
        tokens = encode_tokens(config, TEXT[batch_id * size :][:size])
        hops = []
        for trainer, node_id in zip(self.trainers, NODE_IDS, strict=True):
            hop = Hop(batch_id, tokens, hash_bytes(tokens), 0, pack_ids(NODE_IDS[: NODE_IDS.index(node_id) + 1]))
            if hops:
                hop.upstream = hops[-1].forward.signed_receipt
                hop.input = trainer.context.evidence.register(hops[-1].forward.output)
            for index in range(0 if trainer.layout.is_last else config.pipeline.sequence_chunk_count):
                trainer.run_forward(hop, index)
            hops.append(hop)
        return hops

    def run_backward(self, hops):
        config, batch_id, tokens = self.config, hops[0].batch_id, hops[0].tokens
        grant, successor = self.signers[0].sign(Grant(batch_id, 0, pack_ids(NODE_IDS), hash_bytes(tokens), [])), None
        for trainer, hop in zip(self.trainers[::-1], hops[::-1], strict=True):
            hop.grant, hop.path = grant, pack_ids(NODE_IDS)
            if successor:
                hop.downstream = successor.backward.signed_receipt
                hop.gradient = trainer.context.evidence.register(successor.backward.output)
            for index in reversed(range(config.pipeline.sequence_chunk_count)):
                trainer.run_backward(hop, index)
            successor = hop
        return hops

    def sign_admission(self, update_id, is_sampled):
        return self.signers[0].sign(Admission(update_id, is_sampled, keeps_all_tiles=True))

    def close_updates(self, is_sampled=True):
        """Close and admit each stage's update. A sampled one is also screened."""
        updates = []
        for trainer in self.trainers:
            update, hops = trainer.close_update()
            receipt_ids = [item.signed_receipt.compute_id() for hop in hops for item in hop.list_passes() if is_sampled]
            admissions = [self.sign_admission(update.update_id, is_sampled)]
            trainer.context.evidence.apply_retention(RetainEvidence(0, -1, [], receipt_ids, admissions=admissions))
            trainer.load_local_weights()
            updates.append(update)
        return updates

    def create_updates(self):
        """Return each stage's third update, of two hops. Cheaters cheat only on it."""
        for index in range(3):
            self.is_cheating = index == 2
            self.run_microbatch()
            self.run_microbatch()
            updates = self.close_updates()
        return updates

    async def request_chunks(self, stage_index, request):
        blob = self.trainers[stage_index].context.evidence.get(request.root)
        return select_chunks(blob, request) if blob else Chunks([])

    def create_materials(self, stage_index, is_referee=True, precision="fp32", request_chunks=None):
        trainer = self.trainers[stage_index]
        return Materials(
            trainer.layout,
            ChunkFetcher(
                request_chunks or functools.partial(self.request_chunks, stage_index), self.config, self.directory
            ),
            LocalReplayer(trainer.layout, {0: trainer.saved.read_weights(0)}),
            {node_id: signer.public_key for node_id, signer in self.signers.items() if node_id},
            self.signers[0].public_key,
            precision,
            is_referee,
        )

    def verify(self, task, timeout_s=None, seed=SEED, **options):
        return asyncio.run(verify_task(task, seed, self.create_materials(task.stage_index, **options), timeout_s))

    def verify_update(self, stage_index, update, **options):
        return self.verify(UpdateTask(stage_index, update.signed_header), **options)

    def screen_update(self, stage_index, update):
        records = [decode(chunk, HopRecord) for chunk in update.hop_records.chunks]
        backward = [record.backward for record in records[:2]]
        task = ScreenTask(stage_index, update.signed_header, 0, records[0].forward, backward, update.header.tiles_root)
        return self.verify(task, is_referee=False)
