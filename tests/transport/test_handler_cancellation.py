import asyncio
import inspect

from swarmpipe.protocol.session_messages import Leave
from tests.transport.network import Network, wait_until


def test_handler_that_is_cancelled_before_its_first_step_is_closed(tmp_path):
    network, coroutines = Network(tmp_path), []

    async def run_case():
        client, server = await network.start_node(100), await network.start_node(101)

        def handle_leave(connection, message):
            earlier_tasks = asyncio.all_tasks()
            loop = asyncio.get_running_loop()
            loop.call_soon(lambda: [task.cancel() for task in asyncio.all_tasks() - earlier_tasks])
            coroutines.append(asyncio.sleep(60))
            return coroutines[0]

        server.register(Leave, handle_leave, ["worker"])
        client.send(server.contact, Leave())
        await wait_until(lambda: coroutines and inspect.getcoroutinestate(coroutines[0]) == inspect.CORO_CLOSED)

    network.run(run_case)
