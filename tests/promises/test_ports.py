"""Two runs that shared an etcd port once gave one coordinator another log."""

from swarmpipe.testbed.launch import preparation


def test_port_that_no_node_has_bound_yet_is_not_selected_again(monkeypatch):
    monkeypatch.setattr(preparation, "RANDOM_PORTS", range(20_000, 21_000))
    ports = [port for _ in range(10) for port in preparation.find_free_ports(15)]
    assert len(set(ports)) == len(ports)
