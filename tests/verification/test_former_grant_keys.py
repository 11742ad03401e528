"""A restore changes the grant key, and the checks of earlier work continue."""

import asyncio
import dataclasses

import pytest

from swarmpipe.protocol.audit_messages import UpdateTask
from swarmpipe.protocol.signing import Signer
from swarmpipe.verification.verifier import verify_task
from tests.verification.miniature import SEED, Miniature


@pytest.mark.parametrize(("knows_former_key", "expected"), [(True, "passed"), (False, "failed")])
def test_update_under_a_former_grant_key_is_valid(tmp_path, knows_former_key, expected):
    miniature = Miniature(tmp_path)
    update, materials = miniature.create_updates()[1], miniature.create_materials(1)
    materials = dataclasses.replace(
        materials,
        grant_public_key=Signer(0, bytes([7]) * 32).public_key,
        former_grant_keys=[materials.grant_public_key] * knows_former_key,
    )
    assert asyncio.run(verify_task(UpdateTask(1, update.signed_header), SEED, materials)).outcome == expected
