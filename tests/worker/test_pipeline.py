import itertools

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from swarmpipe.compression.activations import encode_tensor
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.peer_messages import Backward, Forward, GetLoad, Repair
from swarmpipe.protocol.session_messages import FlowControl
from swarmpipe.protocol.work import PERMIT_LIFETIME_STEPS, Grant, Receipt
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.worker.pipeline.open_hop import Phase
from swarmpipe.worker.pipeline.rejections import REFUSAL_STEPS
from swarmpipe.worker.pipeline.routing import MAX_REPORT_AGE_S
from swarmpipe.worker.pipeline.state import MAX_SEND_ATTEMPTS
from tests.worker.pipeline_network import JOB_S, LINK_DELAY_S, Network, list_grants

BATCH_IDS = list(range(6))


def list_phases(node):
    return [open_hop.phase for open_hop in node.machine.state.open_hops.values()]


def resign(node, message, **changes):
    return replace(message, receipt=node.signer.sign(replace(message.receipt.read(Receipt), **changes)))


def replace_tensor(node, message, chunks):
    return replace(resign(node, message, output_root=Blob(chunks).root), chunks=chunks)


def test_each_stage_accumulates_each_batch_once(tmp_path):
    network = Network(tmp_path, [2, 3, 2], len(BATCH_IDS))
    network.run_until()
    assert network.list_saved_batches() == [BATCH_IDS] * 3
    assert not any(map(list_phases, network.nodes.values())) and not network.events["hop_dropped"]


def test_activation_goes_to_another_successor_when_one_is_dead(tmp_path):
    network = Network(tmp_path, [1, 2, 1], len(BATCH_IDS))
    network.kill_node(network.nodes[200])
    network.run_until()
    assert network.list_saved_batches() == [BATCH_IDS] * 3
    assert network.message_counts["CheckHop"] and not network.message_counts["Repair"]


@pytest.mark.parametrize("expiry_time", [0.0, 2 * LINK_DELAY_S + JOB_S / 2])  # before or during the first pass
def test_silent_successor_gets_no_microbatch_before_it_answers_a_query(tmp_path, expiry_time):
    network = Network(tmp_path, [1, 2, 1], len(BATCH_IDS), heartbeat_timeout_s=15.0)
    network.nodes[200].is_alive = False
    for successor in network.nodes[100].machine.state.router.successors.values():
        successor.report_time = expiry_time - MAX_REPORT_AGE_S
    network.run_until()
    assert network.list_saved_batches() == [BATCH_IDS] * 3
    assert {fields["successor_id"] for _, fields in network.events["routed"]} == {201, 300}


def test_refused_activation_is_sent_again_only_after_an_accepted_query(tmp_path):
    network = Network(tmp_path, [1, 1], 1)
    network.nodes[200].machine.state.is_accepting = False
    network.run_until(timeout_s=3.0)
    assert network.message_counts["Forward"] == 1 and network.message_counts["GetLoad"] > 1
    network.nodes[200].machine.state.is_accepting = True
    network.run_until()
    assert network.message_counts["Forward"] == 2 and network.list_saved_batches() == [[0]] * 2


@pytest.mark.parametrize("is_session_lost", [True, False])
def test_substitute_takes_over_only_from_a_replica_without_a_session(tmp_path, is_session_lost):
    network = Network(tmp_path, [1, 1, 2, 1], 1)
    network.run_until(lambda: list_phases(network.nodes[400]))
    failed = next(node for node in network.stages[2] if list_phases(node))
    failed.is_alive = False
    if is_session_lost:
        network.kill_node(failed)
    network.run_until()
    assert network.list_saved_batches() == ([[0]] * 4 if is_session_lost else [[], [], [], [0]])
    assert network.list_rejected_ids() == [] and not list_phases(network.nodes[100])


def test_gradient_that_a_killed_replica_had_acknowledged_goes_to_a_substitute(tmp_path):
    network = Network(tmp_path, [1, 2, 1], 1)
    network.run_until(lambda: [Phase.BACKWARD] in map(list_phases, network.stages[1]))
    failed, last = next(filter(list_phases, network.stages[1])), network.nodes[300]
    network.kill_node(failed)
    network.run_until(lambda: not list_phases(last))
    last.apply_effects(last.machine.handle_disconnection(failed.node_id, network.now))
    network.run_until()
    assert network.list_saved_batches() == [[0]] * 3


@pytest.mark.parametrize("sender_id", [200, 300])
def test_gradient_that_times_out_behind_a_contribution_is_sent_again(tmp_path, sender_id):
    network = Network(tmp_path, [1, 1, 1], 1)
    sender = network.nodes[sender_id]
    sender.intercept = lambda _, message: None if isinstance(message, Backward) and network.now < 7 else message
    network.run_until()
    assert network.list_saved_batches() == [[0]] * 3
    assert network.message_counts["Backward"] == 2 and not network.events["hop_dropped"]


def test_predecessor_that_never_acknowledges_gets_a_bounded_number_of_gradients(tmp_path):
    network, messages = Network(tmp_path, [1, 1], 1, max_staleness=16), []
    network.nodes[100].view = replace(network.nodes[100].view, step_interval_s=10.0)
    network.nodes[200].intercept = lambda _, item: messages.append(item) if isinstance(item, Backward) else item
    network.run_until(lambda: messages and not list_phases(network.nodes[200]))
    assert len(messages) == MAX_SEND_ATTEMPTS and list_phases(network.nodes[100]) == [Phase.AWAITING]


def test_lost_gradient_frees_the_window(tmp_path):
    def drop_first_gradient(_, message):
        return None if isinstance(message, Backward) and message.receipt.read(Receipt).batch_id == 0 else message

    network = Network(tmp_path, [1, 1], 2, max_window_size=1)
    network.nodes[200].intercept = drop_first_gradient
    network.run_until()
    assert network.list_saved_batches() == [[1], [0, 1]]
    assert [fields["reason"] for _, fields in network.events["hop_dropped"]] == ["gradient_timeout"]


def test_first_stage_drops_a_lease_with_tokens_of_other_settings(tmp_path):
    network = Network(tmp_path, [1, 1], 1)
    network.nodes[100].trainer.config = network.config.replace_values(microbatch_size=2)
    network.run_until()
    assert ["tokens have size" in fields["reason"] for _, fields in network.events["hop_dropped"]] == [True]


@pytest.mark.parametrize("step_interval_s", [4.0, 0.2])
def test_leases_are_renewed_after_a_commit(tmp_path, step_interval_s):
    network = Network(tmp_path, [1, 1], 200, max_window_size=2)
    first = network.nodes[100]
    first.view = replace(first.view, step_interval_s=step_interval_s)
    network.run_until(lambda: len(network.events["routed"]) >= 3)
    first.saved_step = 1
    network.run_until(timeout_s=5.0)
    batch_ids = [fields["batch_id"] for node_id, fields in network.events["routed"] if node_id == 100]
    assert len(batch_ids) > 10 and batch_ids != list(range(len(batch_ids)))


def test_window_bounds_the_open_microbatches(tmp_path):
    network, counts = Network(tmp_path, [1, 1], 20, max_window_size=3), set()
    network.run_until(lambda: counts.add(len(list_phases(network.nodes[100]))))
    assert max(counts) == 3


def test_stale_microbatch_is_aborted_along_its_path(tmp_path):
    network = Network(tmp_path, [1, 1, 1], 1)
    network.nodes[300].saved_step = network.config.pipeline.max_staleness + 1
    network.run_until(timeout_s=1.0)
    assert [node_id for node_id, _ in network.events["hop_dropped"]] == [300, 200, 100]


def test_replayed_microbatch_is_accumulated_once(tmp_path):
    network, sent = Network(tmp_path, [1, 1, 1], 1), []
    first, second = network.nodes[100], network.nodes[200]
    first.intercept = lambda _, message: sent.append(message) or message
    network.run_until()
    second.receive(first, next(message for message in sent if isinstance(message, Forward)))
    assert list_phases(second) == []
    network.run_until()
    assert network.list_saved_batches() == [[0]] * 3


def test_sender_needs_a_current_permit_for_this_receiver(tmp_path):
    network, sent = Network(tmp_path, [1, 2], 1), []
    first, wired, unwired = network.nodes.values()
    network.wire_node(first, [wired])
    first.intercept = lambda _, message: sent.append(message) if isinstance(message, Forward) else message
    network.run_until(lambda: sent)
    wired.saved_step = PERMIT_LIFETIME_STEPS + 1
    wired.receive(first, sent[0])
    assert (list_phases(wired), network.list_rejected_ids()) == ([], [])
    unwired.receive(first, sent[0])
    assert (list_phases(unwired), network.list_rejected_ids()) == ([], [100])


def list_field_mutations():
    values = {
        int: lambda value: [value + 1],
        bool: lambda value: [not value],
        bytes: lambda value: [b"", value[::-1], value[:-4] + pack_ids([2**31])],
    }
    paths = [
        lambda path: path + pack_ids([2**31]),
        lambda path: path.ljust(4096, b"\1"),
        lambda path: pack_ids([2**31]) + path[4:],
        lambda path: pack_ids([300]) + path[4:],
        lambda path: pack_ids([400]) + path[4:],
    ]
    receipt = Receipt(0, 0, False, 0, b"path", b"", 0, b"", b"", b"", b"")
    for name, example in msgspec.structs.asdict(receipt).items():
        for index in range(len(values.get(type(example), lambda _: [])(example))):
            yield name, lambda value, index=index: values[type(value)](value)[index]
    yield from (("path", change) for change in paths)


@pytest.mark.parametrize("message_type", [Forward, Backward])
def test_no_resigned_receipt_frames_or_blames_an_honest_node(tmp_path, message_type):
    """list_saved_batches fails if an honest update is refused by admission or convicted by the verifier."""
    for index, (name, change) in enumerate(list_field_mutations()):
        network = Network(tmp_path / str(index), [1, 1, 1, 1], 1)
        cheater = network.nodes[200 if message_type is Forward else 300]

        def mutate(contact, message, cheater=cheater, name=name, change=change):
            if not isinstance(message, message_type):
                return message
            return resign(cheater, message, **{name: change(getattr(message.receipt.read(Receipt), name))})

        cheater.intercept = mutate
        network.run_until(timeout_s=2.0)
        network.list_saved_batches(excluded=[cheater])
        assert set(network.list_rejected_ids()) <= {cheater.node_id}, name


@pytest.mark.parametrize("message_type", [Forward, Backward])
def test_undecodable_tensor_is_attributed_and_costs_no_other_hop(tmp_path, message_type):
    network = Network(tmp_path, [1, 1, 1], 2)
    cheater = network.nodes[200]

    def corrupt(contact, message):
        is_corrupted = isinstance(message, message_type) and message.receipt.read(Receipt).batch_id == 1
        return replace_tensor(cheater, message, [b"\xff" * 40] * len(message.chunks)) if is_corrupted else message

    cheater.intercept = corrupt
    network.run_until()
    assert network.list_rejected_ids() == [200]
    assert network.list_saved_batches([cheater]) == [[0], [], [0] if message_type is Forward else [0, 1]]


@pytest.mark.parametrize("scale", [0.0, 1e-30, 1e-6, 1e11])
@pytest.mark.parametrize("message_type", [Forward, Backward])
def test_tensor_of_extreme_scale_costs_no_other_hop(tmp_path, message_type, scale):
    network = Network(tmp_path, [1, 1, 1], 2)
    cheater, config = network.nodes[200], network.config
    values = np.float32(scale) * np.random.default_rng(0).standard_normal((32, config.model.width), np.float32)

    def rescale(contact, message):
        if not isinstance(message, message_type) or message.receipt.read(Receipt).batch_id == 0:
            return message
        return replace_tensor(cheater, message, encode_tensor(config, values, is_gradient=message_type is Backward))

    cheater.intercept = rescale
    network.run_until()
    first_ids, _, last_ids = network.list_saved_batches([cheater])
    assert 0 in first_ids and 0 in last_ids


def test_repair_with_a_self_signed_gradient_is_rejected(tmp_path):
    network, forwards = Network(tmp_path, [1, 2, 1], 1), []
    cheater = network.nodes[100]
    cheater.intercept = lambda _, message: (isinstance(message, Forward) and forwards.append(message)) or message
    network.run_until(lambda: list_phases(cheater) == [Phase.BACKWARD])
    hop = cheater.machine.state.open_hops[0].hop
    gradient = resign(cheater, Backward(hop.grant, hop.downstream, list(hop.gradient.chunks)), stage_index=2)
    substitute = network.nodes[401 - hop.downstream.signer_id]
    substitute.receive(cheater, Repair(forwards[0], gradient))
    assert (list_phases(substitute), network.list_rejected_ids()) == ([], [100])
    report = substitute.machine.create_report(network.now)
    assert report.false_receipts == [gradient.receipt]


def test_sender_of_an_invalid_message_is_refused_for_some_steps(tmp_path):
    network, forwards, acks = Network(tmp_path, [1, 1], 1), [], []
    cheater, receiver = network.nodes[100], network.nodes[200]
    cheater.intercept = lambda _, message: forwards.append(message) if isinstance(message, Forward) else message
    network.run_until(lambda: forwards)
    receiver.receive(cheater, replace(forwards[0], path_signatures=bytes(72)))
    for receiver.saved_step in (REFUSAL_STEPS - 1, REFUSAL_STEPS):
        receiver.receive(cheater, GetLoad(), acks.append)
    assert [ack.is_accepted for ack in acks] == [False, True]


@pytest.mark.parametrize(("settings_step", "expected_ids"), [(0, [100]), (1, [])])
def test_tensor_of_earlier_settings_is_no_invalid_message(tmp_path, settings_step, expected_ids):
    network = Network(tmp_path, [1, 1], 1)
    sender, receiver = network.nodes[100], network.nodes[200]
    receiver.view, receiver.saved_step = replace(receiver.view, settings_step=settings_step), settings_step
    sender.intercept = lambda _, message: (
        replace_tensor(sender, message, 2 * message.chunks) if isinstance(message, Forward) else message
    )
    network.run_until(timeout_s=2.0)
    assert (network.list_rejected_ids(), network.list_saved_batches()) == (expected_ids, [[], []])


def test_submission_must_follow_from_grants(tmp_path):
    network = Network(tmp_path, [2, 1], 1)
    network.run_until()
    update, table = network.nodes[100].trainer.close_update()[0], network.grant_tables[0]
    header, grant = update.header, msgspec.msgpack.decode(list_grants(update)[0], type=Grant)
    forged_grant = msgspec.msgpack.encode(replace(grant, batch_id=1))
    cases = [
        (100, replace(header, batch_ids=[0, 1]), list_grants(update), "without its grant"),
        (100, replace(header, batch_ids=[0, 1]), [*list_grants(update), forged_grant], "not issued"),
        (100, replace(header, version=1), list_grants(update), "newer than"),
        (100, replace(header, dependencies=pack_ids([100])), list_grants(update), "other dependencies"),
        (101, header, list_grants(update), "omits node 101"),
    ]
    for node_id, candidate, grants, expected in cases:
        with pytest.raises(ProtocolError, match=expected):
            table.read_submission(node_id, candidate, grants)
    table.read_submission(100, header, list_grants(update))


@pytest.mark.parametrize(("round_trip_s", "expected_interval_s"), [(JOB_S, 8 * JOB_S), (10 * JOB_S, 10 * JOB_S)])
def test_first_microbatches_enter_at_half_the_capacity_and_a_round_trip_apart(
    tmp_path, round_trip_s, expected_interval_s
):
    network = Network(tmp_path, [1] * 8, 8)
    first = network.nodes[100]
    first.supervisor_round_trip_s = round_trip_s
    first.view = replace(first.view, step_interval_s=10.0)  # It then requests all leases at once.
    network.run_until(lambda: sum(job[:2] == (100, "forward") for job in network.jobs) == 6)
    times = [time for node_id, kind, _, time in network.jobs if (node_id, kind) == (100, "forward")]
    intervals_s = [later - earlier for earlier, later in itertools.pairwise(times[2:])]
    assert intervals_s == pytest.approx([expected_interval_s] * 3)


def test_first_window_omits_the_share_of_passes_that_waits_for_a_core(tmp_path):
    machine = Network(tmp_path, [1] * 8, 8).nodes[100].machine
    assert machine.feeder.window_size == 8 + 2
    machine.state.statistics.add_job_times(run_s=1.0, cpu_s=0.25)
    assert (machine.feeder.window_size, machine.create_report(0.0).core_wait_share) == (2 + 2, 0.75)


def test_replica_with_a_tiny_share_of_the_window_still_measures_its_service_time(tmp_path):
    """One slow pass, such as the first, lowers the share, and only further passes can correct it."""
    network = Network(tmp_path, [1, 1], 200, max_window_size=1)
    first = network.nodes[100]
    first.view = replace(first.view, step_interval_s=1.0)
    network.run_until(lambda: network.events["microbatch"])
    first.machine.feeder.handle_flow_control(FlowControl(1e-6, 1e-6))
    network.run_until(timeout_s=10.0)
    assert 4 <= len(network.events["microbatch"]) <= 6


def test_first_stage_replica_regains_its_rate_and_service_time_after_a_suspension(tmp_path):
    network = Network(tmp_path, [1, 1], 200)
    first, microbatches = network.nodes[100], network.events["microbatch"]
    first.machine.feeder.handle_flow_control(FlowControl(4.0, 10.0))
    network.run_until(timeout_s=4.0)
    expected_count, service_s = len(microbatches), first.machine.state.service_s
    network.suspend(60.0)
    first.machine.state.statistics.backward_time.add(60.0)
    network.run_until(timeout_s=5.0)
    microbatches.clear()
    network.run_until(timeout_s=4.0)
    assert len(microbatches) >= 0.8 * expected_count
    assert first.machine.state.service_s < 1.2 * service_s


@pytest.mark.parametrize(("lost_ids", "expected_is_delayed"), [(range(2), False), (range(12), True)])
def test_timeouts_delay_the_cutoff_only_if_most_microbatches_reach_them(tmp_path, lost_ids, expected_is_delayed):
    network = Network(tmp_path, [1, 1], 20)
    feeder = network.nodes[100].machine.feeder
    feeder.handle_flow_control(FlowControl(20.0, 100.0))
    network.nodes[200].intercept = lambda _, message: (
        None if isinstance(message, Backward) and message.receipt.read(Receipt).batch_id in lost_ids else message
    )
    network.run_until()
    assert (feeder.return_s > 2.0) == expected_is_delayed


def test_service_time_includes_the_share_of_other_jobs(tmp_path):
    network = Network(tmp_path, [1, 1], 4)
    network.run_until()
    state = network.nodes[200].machine.state
    pass_s = state.service_s
    for now in range(60):
        state.statistics.sample_other_share(now, other_job_s=0.5 * now, step_interval_s=2.0)
    assert state.service_s == pytest.approx(2 * pass_s, rel=0.01)


def test_link_time_is_the_round_trip_of_a_gradient_without_its_wait_for_the_uplink(tmp_path):
    network = Network(tmp_path, [1, 1], 4)
    network.nodes[200].get_upload_backlog_s = lambda: 0.02
    network.run_until()
    assert network.nodes[200].machine.state.statistics.link_time.value == pytest.approx(2 * LINK_DELAY_S - 0.02, 0.01)
