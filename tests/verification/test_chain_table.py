"""The manual accounts for every statement, and for every message that any process accepts from a worker."""

import re
from pathlib import Path

from swarmpipe.protocol.signing import Statement
from tests.testbed.trust_cases import start_case

PAGE_PATH = Path(__file__).parents[2] / "docs/design/verification.md"


def test_page_names_exactly_the_statements_and_the_messages_of_workers(tmp_path):
    with start_case(tmp_path, "lazy_auditor") as case:
        endpoints = [endpoint for items in case.world.network.endpoints.values() for endpoint in items]
        registrations = [item for endpoint in endpoints for item in endpoint.registrations.items()]
    expected_names = {name for name, (_, _, roles, *_) in registrations if "worker" in roles}
    expected_names |= {cls.__name__ for cls in Statement.__subclasses__() if cls.__module__.startswith("swarmpipe.")}
    assert set(re.findall(r"`((?:[A-Z][a-z]+)+)`", PAGE_PATH.read_text(encoding="utf-8"))) == expected_names
