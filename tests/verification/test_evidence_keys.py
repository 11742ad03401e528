"""The log's grant keys refute the evidence of a referee that had another key."""

import asyncio
import dataclasses

import pytest

from swarmpipe.protocol.audit_messages import UpdateTask
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.verification.evidence import replay_evidence
from swarmpipe.verification.materials import create_tile_reader
from swarmpipe.verification.verifier import verify_task
from tests.verification.test_verifier import SEED, Miniature, write_evidence


@pytest.mark.parametrize("is_forged", [False, True])
def test_keys_of_the_log_refute_only_a_conviction_for_their_signatures(tmp_path, is_forged):
    swarm = Miniature(tmp_path, {1: "scaled_activation"} if is_forged else {})
    task, materials = UpdateTask(1, swarm.create_updates()[1].signed_header), swarm.create_materials(1)
    logged_keys = [b"", materials.grant_public_key]
    if not is_forged:  # The evidence has only the public keys that the referee has used before its verdict.
        other_key, public_keys = RunSecret(b"x" * 32).grant_signer.public_key, {101: materials.public_keys[101]}
        materials = dataclasses.replace(materials, grant_public_key=other_key, public_keys=public_keys)
    verdict, path = asyncio.run(verify_task(task, SEED, materials)), tmp_path / "node.evidence"
    write_evidence(
        path, task, verdict.reason, materials, {0: create_tile_reader(swarm.trainers[1].saved.read_weights(0))}
    )
    assert replay_evidence(path).is_confirmed
    assert replay_evidence(path, logged_keys).is_confirmed == is_forged
