"""The verifier of an unsubmitted pass reports the sources that its signer does not disclose."""

from swarmpipe.audit.edges import EdgeTable
from swarmpipe.testbed.cheaters.duties import NeverLodge
from swarmpipe.testbed.cheaters.factory import COMPONENTS
from tests.testbed.trust_cases import start_case


def test_sources_are_traced_without_a_disclosure(tmp_path, monkeypatch):
    sources = []
    monkeypatch.setitem(COMPONENTS, "never_lodge", (NeverLodge,))
    monkeypatch.setattr(EdgeTable, "add_sources", lambda self, node_id, disclosed: None)
    monkeypatch.setattr(EdgeTable, "report_receipt", lambda self, signed: sources.append(signed))
    with start_case(tmp_path, "never_lodge", {"stage_count": 3}) as case:
        case.wait_until(
            lambda: any(case.state.nodes[signed.signer_id].stage_index == 0 for signed in sources),
            lambda: "a source of stage 0",
        )
