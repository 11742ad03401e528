"""Sequence chunks and deferred weight gradients, on the production state machines."""

import numpy as np
import pytest
from msgspec.structs import replace

from swarmpipe.compression.segments import MAX_SEGMENT_RMS, GradientScaler, get_segment, join_segments
from swarmpipe.config.defaults import create_config
from swarmpipe.protocol.peer_messages import Backward, BackwardSegment, Forward, ForwardSegment
from swarmpipe.runtime.errors import UserError
from tests.worker.pipeline_network import LINK_DELAY_S, Network

CHUNKS = {"sequence_length": 128, "sequence_chunk_count": 4}
DEFERRED = {"weight_gradient_slice_count": 4}
ALL = CHUNKS | DEFERRED
KEPT = ALL | {"kept_activation_mib": 1}


def list_jobs(network, node_id):
    return [kind for job_node_id, kind, *_ in network.jobs if job_node_id == node_id]


def assert_no_open_pass(network):
    for node in network.nodes.values():
        assert not node.is_alive or not (node.machine.state.open_hops or node.trainer._passes), node.node_id


@pytest.mark.parametrize("settings", [CHUNKS, DEFERRED, ALL, ALL | {"microbatch_size": 2}, KEPT])
def test_every_update_replays_exactly_within_the_memory_bound(tmp_path, settings):
    network, buffer_counts = Network(tmp_path, [1, 2, 1, 1], 8, max_open_pass_count=2, **settings), set()
    trainer, slice_count = network.nodes[300].trainer, settings.get("weight_gradient_slice_count", 1)

    def count_buffers():
        pass_count = sum(bool(item.hop.forward) for item in trainer._passes.values())
        buffer_counts.add(pass_count - (-trainer.deferred_job_count // slice_count))

    network.run_until(count_buffers)
    assert network.list_saved_batches() == [list(range(8))] * 4
    assert max(buffer_counts) <= 2 and not network.events["hop_dropped"]
    assert_no_open_pass(network)


def test_stages_overlap_and_only_the_input_gradient_is_on_the_critical_path(tmp_path):
    network = Network(tmp_path, [1, 1, 1], 1, **KEPT)
    network.run_until(lambda: network.nodes[100].machine.state.open_hops and network.message_counts["ForwardSegment"])
    assert list_jobs(network, 100) == ["forward"]
    network.run_until(
        lambda: network.nodes[100].trainer.deferred_job_count or network.message_counts["BackwardSegment"] > 3
    )
    assert list_jobs(network, 100) == ["forward"] * 4
    network.run_until()
    assert list_jobs(network, 200) == ["forward"] * 4 + ["backward"] * 4 + ["accumulate"] * 4


@pytest.mark.parametrize("message_type", [ForwardSegment, BackwardSegment])
@pytest.mark.parametrize("segment_index", [0, 2])
def test_lost_segment_is_repeated_in_the_whole_tensor(tmp_path, message_type, segment_index):
    network = Network(tmp_path, [1, 1, 1, 1], 1, **ALL)
    network.nodes[200 if message_type is ForwardSegment else 300].intercept = lambda _, message: (
        None if isinstance(message, message_type) and message.segment_index == segment_index else message
    )
    network.run_until()
    assert network.list_saved_batches() == [[0]] * 4 and network.list_rejected_ids() == []
    assert_no_open_pass(network)


@pytest.mark.parametrize(
    ("message_type", "settings", "is_silent"),
    [
        (ForwardSegment, KEPT, True),
        (BackwardSegment, KEPT, True),
        (ForwardSegment, ALL, True),
        (BackwardSegment, ALL, False),
        (BackwardSegment, ALL, True),  # It has acknowledged the whole gradient, and no connection closes.
    ],
)
def test_failure_between_segments_costs_no_stage_the_batch(tmp_path, message_type, settings, is_silent):
    network = Network(tmp_path, [1, 1, 2, 1], 1, **settings)
    for node in network.stages[2]:

        def fail_once(contact, message, node=node):
            is_due = isinstance(message, message_type) and message.segment_index == 1
            if is_due and all(item.is_alive for item in network.stages[2]):
                network.kill_node(node)
                if not is_silent:
                    network.schedule(LINK_DELAY_S, report_disconnection, node)
            return message

        node.intercept = fail_once

    def report_disconnection(node):
        """The transport does this for the closed connection. The dead node may have acknowledged the whole gradient."""
        (last,) = network.stages[3]
        last.apply_effects(last.machine.handle_disconnection(node.node_id, network.now))

    network.run_until(timeout_s=60.0)
    assert network.list_saved_batches() == [[0]] * 4
    assert_no_open_pass(network)


def test_batch_is_saved_in_all_stages_or_none_after_a_silent_failure_between_segments(tmp_path):
    network = Network(tmp_path, [1, 1, 2, 1], 1, **ALL)
    for node in network.stages[2]:

        def fail_once(contact, message, node=node):
            is_due = isinstance(message, BackwardSegment) and message.segment_index == 1
            if is_due and all(item.is_alive for item in network.stages[2]):
                network.kill_node(node)
            return message

        node.intercept = fail_once
    network.run_until(timeout_s=60.0)
    assert network.list_saved_batches() in ([[0]] * 4, [[]] * 4)


def test_healthy_predecessor_gets_one_check_and_no_gradient_is_sent_twice(tmp_path):
    network = Network(tmp_path, [1, 1, 1], 1, **ALL)
    network.run_until(timeout_s=60.0)
    assert (network.message_counts["CheckHop"], network.message_counts["Backward"]) == (1, 2)


@pytest.mark.parametrize("message_type", [ForwardSegment, BackwardSegment])
def test_segment_that_the_receipt_does_not_cover_is_never_signed_for(tmp_path, message_type):
    network, sent = Network(tmp_path, [1, 1, 1], 1, **ALL), []

    def repeat_first_segment(contact, message):
        if isinstance(message, message_type):
            sent.append(message)
            return replace(message, chunks=sent[0].chunks)
        return None if isinstance(message, Forward | Backward) and sent and not message.segment_index else message

    network.nodes[200].intercept = repeat_first_segment
    network.run_until(timeout_s=60.0)
    assert network.list_rejected_ids() == [200]
    assert network.nodes[300 if message_type is ForwardSegment else 100].close_update() == []


def test_begun_passes_continue_with_new_weights(tmp_path):
    network, batch_ids, weight_counts = Network(tmp_path, [1, 1, 1], 12, **KEPT), [], set()
    node = network.nodes[200]
    for _ in range(8):
        network.run_until(timeout_s=0.23)
        weight_counts.update(len(item.weights) for hop in node.trainer.hops for item in hop.list_passes())
        batch_ids += node.close_update()
        node.trainer.load_local_weights()
    network.run_until()
    assert max(weight_counts) > 1 and sorted(batch_ids + node.close_update()) == list(range(12))


def test_predecessor_that_abandons_activations_must_send_whole_ones(tmp_path):
    network = Network(tmp_path, [1, 1], 12, max_window_size=1, **ALL)
    network.nodes[100].intercept = lambda _, message: (
        None if isinstance(message, ForwardSegment) and message.segment_index else message
    )
    network.run_until(timeout_s=60.0)
    assert network.list_saved_batches() == [list(range(12))] * 2
    assert len(network.events["hop_dropped"]) < 12


def test_segments_join_to_the_tensor_and_keep_their_relative_scale():
    config = create_config({"model": "tiny", "stage_count": 2, "microbatch_size": 2, "sequence_chunk_count": 2})
    segments = [get_segment(config, range(8), index) for index in range(2)]
    assert segments == [[0, 1, 4, 5], [2, 3, 6, 7]] and join_segments(config, segments) == list(range(8))
    for ratio in (0.5, 3.0, 100.0):
        first, last = (np.full((2, 64, 64), 1e-9 * factor, np.float32) for factor in (ratio, 1))
        scaler = GradientScaler()
        scaler.scale_segment(last)
        scaler.scale_segment(first)
        assert (first[0, 0, 0], last[1, -1, 0]) == pytest.approx((min(ratio, MAX_SEGMENT_RMS), 1.0))


def test_chunk_count_must_divide_the_sequence():
    with pytest.raises(UserError, match="sequence_chunk_count=3 must divide sequence_length=128"):
        create_config({"model": "tiny", "stage_count": 2, "sequence_chunk_count": 3})


def test_sender_of_unfinished_activations_may_send_segments_again_after_some_steps(tmp_path):
    node = Network(tmp_path, [1, 1], 1, **ALL).nodes[200]
    streams = node.machine.hops.streams
    for _ in range(5):
        streams.record_activation(100, is_abandoned=True)
    assert not streams.accepts_segments(100)
    node.saved_step += 3
    assert streams.accepts_segments(100)


@pytest.mark.parametrize("node_id", [100, 200, 300])
def test_long_passes_keep_to_their_share_of_the_uplink(tmp_path, node_id):
    network = Network(tmp_path, [1, 1, 1], 10, **ALL)
    state, interval_s = network.nodes[node_id].machine.state, 1.0
    state.max_upload_rate = state.statistics.hop_upload_bytes / interval_s
    network.run_until()
    start_times = {}
    for job_node_id, _, batch_id, time in network.jobs:
        if job_node_id == node_id and batch_id is not None:
            start_times.setdefault(batch_id, time)
    assert max(start_times.values()) - min(start_times.values()) > 0.5 * 9 * interval_s  # Real tensors are smaller.
    assert network.list_saved_batches() == [list(range(10))] * 3 and not network.events["hop_dropped"]
