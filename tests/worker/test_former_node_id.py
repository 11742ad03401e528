"""A worker that a restored lab admits under a new node id offers no statement of its former id."""

from unittest.mock import Mock

import pytest

from swarmpipe.protocol.audit_messages import RetainEvidence
from swarmpipe.worker.auditor import Auditor


@pytest.mark.parametrize("signer_id", [106, 107])
def test_last_update_is_offered_only_under_the_current_node_id(signer_id):
    auditor = Mock(context=Mock(node_id=106))
    auditor.context.evidence.retain_last_update.return_value = Mock(signer_id=signer_id)
    Auditor.handle_retention(auditor, Mock(), RetainEvidence(40, -1))
    assert auditor.context.session.send.called == (signer_id == 106)
