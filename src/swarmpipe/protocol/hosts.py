"""Which replicas count as different hosts for a save."""

import ipaddress
from collections.abc import Callable, Iterable
from typing import TypeVar

T = TypeVar("T")

HostKey = tuple[str, str]  # host id, account; the account is empty if the operator vouches for the host
IPV6_PREFIX_LENGTH = 64


def get_network(address: str) -> str:
    """Return the host id of an observed address. One machine can use every address of its IPv6 subnet."""
    parsed = ipaddress.ip_address(address)
    if isinstance(parsed, ipaddress.IPv4Address):
        return str(parsed)
    if embedded := parsed.ipv4_mapped or parsed.sixtofour:
        return str(embedded)
    return str(ipaddress.IPv6Network((int(parsed), IPV6_PREFIX_LENGTH), strict=False))


def select_independent(items: Iterable[T], get_key: Callable[[T], HostKey], max_count: int) -> list[T]:
    """Return a largest subset, of at most max_count, with distinct hosts and accounts. Earlier items are preferred.

    This is a maximum bipartite matching of hosts and accounts, by augmenting paths.
    """
    options: dict[str, dict[HostKey, T]] = {}  # by host id, then by account
    for item in items:
        host_id, account = get_key(item)
        options.setdefault(host_id, {}).setdefault(("" if account else host_id, account), item)
    matched_hosts: dict[HostKey, str] = {}  # by account

    def match_host(host_id: str, visited: set[HostKey]) -> bool:
        for account in sorted(options[host_id], key=matched_hosts.__contains__):
            if account not in visited:
                visited.add(account)
                if account not in matched_hosts or match_host(matched_hosts[account], visited):
                    matched_hosts[account] = host_id
                    return True
        return False

    for host_id in options:
        if len(matched_hosts) < max_count:
            match_host(host_id, set())
    return [options[host_id][account] for account, host_id in matched_hosts.items()]


def count_independent(keys: Iterable[HostKey], max_count: int) -> int:
    """A greedy choice usually reaches max_count within the first keys, which spares a large stage the matching."""
    seen_keys, host_ids, accounts = [], set[str](), set[str]()
    for host_id, account in keys:
        seen_keys.append((host_id, account))
        if host_id not in host_ids and not (account and account in accounts):
            host_ids.add(host_id)
            accounts.add(account)
        if len(host_ids) >= max_count:
            return max_count
    return len(select_independent(seen_keys, lambda key: key, max_count))
