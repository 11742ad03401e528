import random
from collections import Counter

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import ForwardAck
from swarmpipe.worker.pipeline.routing import Router, Window


def create_router(successor_count):
    router = Router(random.Random(0), initial_latency_s=0.1, initial_round_trip_s=1.0)
    router.set_successors([Contact(node_id, "", 0) for node_id in range(successor_count)])
    return router


def test_traffic_is_proportional_to_capacity():
    router, service_times, counts = create_router(3), [0.01, 0.01, 0.03], Counter()
    for _ in range(700):
        successor = router.choose_successor(0.0, ())
        node_id = successor.contact.node_id
        counts[node_id] += 1
        router.record_ack(successor, ForwardAck(True, counts[node_id], service_times[node_id]), 0.0, 0.0)
    assert all(abs(counts[node_id] - expected) <= 3 for node_id, expected in enumerate([300, 300, 100]))


def test_silent_successor_gets_no_traffic_before_its_call_times_out():
    router = create_router(2)
    router.successors[0].send_times.append(0.0)
    assert router.successors[0].timeout_s > 1.0
    assert {router.choose_successor(1.0, ()).contact.node_id for _ in range(50)} == {1}
    assert router.choose_successor(1.0, {1}) is None


def test_repeated_failures_lengthen_the_avoidance():
    router = create_router(1)
    successor = router.successors[0]
    router.record_failure(successor, 0.0)
    first_duration_s = successor.avoid_until
    router.record_failure(successor, 100.0)
    assert successor.avoid_until - 100.0 == 2 * first_duration_s


def test_window_settles_just_above_the_bandwidth_delay_product():
    window, capacity, base_delay_s, service_s = Window(stage_count=4, queue_factor=2.0, max_size=512), 50.0, 1.0, 0.08
    for _ in range(3000):
        queue_s = max(0.0, window.size / capacity - base_delay_s)
        window.record_completion(queue_s, service_s, int(window.size))
    assert 50 < window.size < 65


def test_unused_window_does_not_grow():
    window = Window(stage_count=4, queue_factor=2.0, max_size=512)
    initial_size = window.size
    for _ in range(100):
        window.record_completion(0.0, 0.1, in_flight_count=1)
    assert window.size == initial_size


def test_window_never_exceeds_max_size():
    window = Window(stage_count=4, queue_factor=2.0, max_size=3)
    assert window.size == 3
    window.record_completion(queue_s=0.0, service_s=0.1, in_flight_count=3)
    assert window.size == 3
