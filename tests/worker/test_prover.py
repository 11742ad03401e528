import asyncio
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from swarmpipe.protocol.peer_messages import Sketches
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.worker.averaging.driver import RoundDriver
from swarmpipe.worker.averaging.prover import Prover
from tests.worker.test_round_decisions import LAYOUT, PLAN, TILE


def test_proof_requests_no_sketch_from_a_contributor_that_has_left_the_round():
    context = MagicMock(layout=LAYOUT, node_id=100)
    context.tasks.spawn.side_effect = lambda coroutine: coroutine.close() or Mock()
    context.endpoint.connect = AsyncMock(side_effect=UnavailableError("no route"))
    context.compute.run_beside = AsyncMock(side_effect=UnavailableError("the sketches are collected"))
    inputs = [Mock(statement=Mock(signer_id=node_id)) for node_id in (100, 101, 102)]

    async def prove_tile():
        prover = Prover(context, PLAN, AsyncMock(return_value=Sketches([])), Mock())
        RoundDriver(context, PLAN, Mock(prover=prover), Mock(), Mock()).remove_replicas([102])
        prover.seed.set_result(bytes(32))
        await prover.prove_tiles([Mock(tile=TILE, inputs=inputs)])

    with pytest.raises(UnavailableError, match="are collected"):
        asyncio.run(prove_tile())
    assert [call.args[0].node_id for call in context.endpoint.connect.call_args_list] == [101]
