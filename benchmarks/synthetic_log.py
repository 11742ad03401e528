"""Writes the log of a made-up run with the target's churn and flags, without any process."""

import itertools
import os
import time
from collections import defaultdict

from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.contact import FIRST_WORKER_ID
from swarmpipe.protocol.encoding import encode, pack_ids
from swarmpipe.runlog import entries
from swarmpipe.runlog.replica import Replay

NODES_PER_ACCOUNT = 4
UPDATES_PER_STEP = 2
HOPS_PER_UPDATE = 12
AUDIT_INTERVAL = 50  # in updates


class SyntheticLog:
    """The first worker_count nodes stay. Each step admits joiner_count more, which work once; one gets a flag."""

    def __init__(self, state, worker_count, joiner_count, step_count, weights_roots=None):
        self.state = state
        self._weights_roots = weights_roots  # of each stage, in every step
        self._worker_count = worker_count
        self._joiner_count = joiner_count
        self._start_time = time.time() - step_count * state.step_interval_s

    def iterate_step(self, is_full, tile_count=0):
        """Yield the (entry, records) of one step. state must apply each before the next. Workers work if is_full."""
        state, stage_count = self.state, len(self.state.stages)
        is_first = state.step < 0
        joiner_ids = range(
            state.next_node_id, state.next_node_id + (self._worker_count if is_first else self._joiner_count)
        )
        yield from self.iterate_admissions(joiner_ids)
        node_ids = defaultdict(list)
        worker_ids = range(FIRST_WORKER_ID, FIRST_WORKER_ID + self._worker_count * is_full)
        for node_id in () if is_first else itertools.chain(worker_ids, joiner_ids):
            node_ids[(node_id - FIRST_WORKER_ID) % stage_count].append(node_id)
        batch_count = max(map(len, node_ids.values()), default=0) * UPDATES_PER_STEP * HOPS_PER_UPDATE
        if batch_ids := state.batches.select_batches(batch_count):
            yield entries.BatchesLeased(batch_ids, b""), []
        records = [self.create_record(index, node_ids[index], batch_ids, tile_count) for index in range(stage_count)]
        digests, interval_s = [hash_bytes(encode(record)) for record in records], state.step_interval_s
        unix_time = self._start_time + state.next_step * interval_s
        yield entries.StepSaved(state.next_step, digests, unix_time, interval_s, interval_s, 0.01), records
        if joiner_ids and not is_first:
            yield entries.NodesFlagged([entries.Flag(joiner_ids[-1], "a replay differs", os.urandom(32))]), []

    def iterate_admissions(self, node_ids):
        invites, nodes = {}, []
        for node_id in node_ids:
            account = f"volunteer-{node_id // NODES_PER_ACCOUNT}"
            invite = invites[account] = entries.InviteRecord(hash_bytes(account.encode()), account, NODES_PER_ACCOUNT)
            stage_index = (node_id - FIRST_WORKER_ID) % len(self.state.stages)
            nodes.append(entries.NodeRecord(node_id, os.urandom(32), account, invite.invite_id, "", stage_index))
        yield entries.InvitesImported(list(invites.values())), []
        yield entries.NodesAdmitted(nodes), []

    def create_record(self, stage_index, node_ids, batch_ids, tile_count):
        state, step = self.state, self.state.next_step
        work, checks, batches = [], [], iter(batch_ids)
        for node_id in node_ids:
            updates = []
            for sequence in range(step * UPDATES_PER_STEP, (step + 1) * UPDATES_PER_STEP):
                update_id, is_sampled = os.urandom(32), (node_id + sequence) % AUDIT_INTERVAL == 0
                hop_ids = list(itertools.islice(batches, HOPS_PER_UPDATE))
                updates.append(entries.SavedUpdate(sequence, update_id, state.step, hop_ids, is_sampled))
                if is_sampled:
                    checks.append(entries.CheckOpened(update_id, node_id, state.step, sequence, b""))
                    checks.append(entries.CheckClosed(update_id, node_id, "passed"))
            work.append(entries.NodeWork(node_id, updates[-1].sequence, updates, 1.0, {}))
        holder_ids = [FIRST_WORKER_ID + stage_index + index * len(state.stages) for index in range(3)]
        tiles = [
            entries.TileRecord(node_id, os.urandom(32), node_id, tile.state_root, node_id, False, tile.state_root)
            for node_id, tile in zip(
                itertools.cycle(holder_ids), state.stages[stage_index].optimizer.list_tiles(tile_count)
            )
        ]
        return entries.StageRecord(
            stage_index=stage_index,
            step=step,
            round_id=os.urandom(16),
            update_root=os.urandom(32) if step else b"",
            weights_root=self._weights_roots[stage_index] if self._weights_roots else os.urandom(32),
            holders=[entries.Holder(node_id, f"host-{node_id}") for node_id in holder_ids],
            work=work,
            dependencies=pack_ids(range(FIRST_WORKER_ID, FIRST_WORKER_ID + self._worker_count * bool(tile_count))),
            tiles=tiles,
            audits=entries.AuditOutcomes(hop_price=state.get_hop_price(stage_index), checks=checks),
        )


def write_log(archive, creation, worker_count, joiner_count, step_count, full_step_count, weights_roots=None):
    """Write creation and step_count steps to an empty archive. The workers work in the last full_step_count."""
    archive.append_entries(0, [encode(creation)])
    replay = Replay(archive)
    log = SyntheticLog(replay.state, worker_count, joiner_count, step_count, weights_roots)
    encoded_entries, blobs = [], []
    for step in range(step_count + 1):
        for entry, records in log.iterate_step(is_full=step > step_count - full_step_count):
            replay.apply_entry(entry, records)
            encoded_entries.append(encode(entry))
            blobs += map(encode, records)
        if replay.is_snapshot_due or step == step_count:
            archive.put_blobs(blobs)
            archive.append_entries(archive.count_entries(), encoded_entries)
            encoded_entries, blobs = [], []
        if replay.is_snapshot_due:
            replay.save_snapshot()
