"""Times the commands for volunteers and invites on a real run: python -m benchmarks.volunteer_commands."""

import asyncio
import csv
import json
import os
import random
import tempfile
from pathlib import Path

from benchmarks.commands import REPEAT_COUNT, time_command
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.protocol.identity_messages import sign_join_request
from swarmpipe.protocol.invite import parse_invite
from swarmpipe.protocol.session_messages import JoinReply, JoinRequest
from swarmpipe.protocol.signing import Signer
from swarmpipe.transport.anonymous import call_anonymously
from tests.cli.deployment import Deployment

CONCURRENT_JOIN_COUNT = 50


async def admit_nodes(invites):
    async def admit_node(invite):
        signer, contact = Signer(0, os.urandom(32)), invite.coordinators[0]
        request = sign_join_request(JoinRequest(invite.token, signer.public_key), signer)
        await call_anonymously(contact.host, contact.port, invite.authority_fingerprint, request, JoinReply, 60)

    for start in range(0, len(invites), CONCURRENT_JOIN_COUNT):
        await asyncio.gather(*(admit_node(parse_invite(text)) for text in invites[start:][:CONCURRENT_JOIN_COUNT]))


def time_run(directory, node_count, event_count):
    print(f"{node_count:,} nodes, {REPEAT_COUNT * node_count:,} invites, {event_count:,} events")
    prepare_stdlib_corpus(directory / "dataset")
    with Deployment(directory, directory / "dataset") as run:
        run.start_without_referee("coordinator-0", "relay-0")
        run.start_worker("worker", run.create_invite("volunteer"))
        run.wait_for_progress("worker", "waiting for enough workers")
        table_path, output_path, worker = directory / "table.csv", directory / "output", directory / "worker"
        table_path.write_text("account\n" + "".join(f"user-{index}\n" for index in range(node_count)))
        time_command("invite", "import", run.lab, table_path, "--output", output_path, output_path=output_path)
        with output_path.open(encoding="utf-8-sig") as file:
            asyncio.run(admit_nodes([row["invite"] for row in csv.DictReader(file)]))
        with (worker / "events.jsonl").open("a") as file:
            for _ in range(event_count):
                print(json.dumps({"event": "usage", "time": random.random(), "id": os.urandom(32).hex()}), file=file)
        time_command("invite", "create", run.lab, "--account", "ada")
        time_command("invite", "list", run.lab)
        time_command("volunteer", "status", "--directory", worker)
        time_command("volunteer", "ledger", "--directory", worker)
        time_command("volunteer", "appeal", "message", "--directory", worker)
        time_command("admin", "appeals", run.lab)
        time_command(
            "volunteer", "support-bundle", "--directory", worker, "--output", output_path, output_path=output_path
        )


if __name__ == "__main__":
    for model in ("tiny", "20b"):
        time_command("doctor", "--model", model, "--threads", 1)
    for sizes in [(6, 1000), (4000, 500_000)]:
        with tempfile.TemporaryDirectory() as name:
            time_run(Path(name), *sizes)
