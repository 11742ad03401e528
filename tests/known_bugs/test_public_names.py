"""Open bugs of the names on the public page."""

from tests.known_bugs.marks import mark_open, require_setup
from tests.portal.test_signup_rules import log as log
from tests.portal.test_signup_rules import sign_up


@mark_open("pages-s15: public names are not compared")
def test_two_accounts_cannot_have_one_public_name(log):
    accounts = [sign_up(log, subject, public_name="Ada L").account for subject in "ab"]
    require_setup(log.state.accounts.public_names.get(accounts[0]) == "Ada L", "the first name")
    assert log.state.accounts.public_names.get(accounts[1]) != "Ada L"


@mark_open("pages-s15: a repeated signup on the waiting list logs nothing")
def test_public_name_changes_on_the_waiting_list(log):
    results = [sign_up(log, subject, public_name=subject) for subject in "abc"]
    require_setup(results[2].waiting_position, "a waiting visitor")
    result = sign_up(log, "c", public_name="Ada")
    assert result.rejection or log.state.accounts.public_names[result.account] == "Ada"
