"""Only the last assertion of a test may be its expected failure."""

import pytest


def mark_open(reason, strict=True):
    """strict=False is for an outcome that depends on timing."""
    return pytest.mark.xfail(raises=AssertionError, strict=strict, reason=reason)


def require_setup(condition, description):
    """Unlike an assertion, this fails a test that has mark_open."""
    if not condition:
        pytest.fail(f"the setup lacks {description}")
