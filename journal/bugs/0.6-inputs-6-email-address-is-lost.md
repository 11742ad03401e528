# A signup lost the address for the payment (inputs-6)

**Found by** an independent test of external inputs.

**How it showed.** `invite signups` had no address if the provider sent `email_verified` as a string, or if a later login had none.

**Cause.** The portal accepted only the boolean, and each signup replaced the whole record.

**Fix.** The portal accepts both forms, and asks the userinfo endpoint if the ID token lacks either claim. The reducer keeps the previous address, which also recovers those that 0.6.0 overwrote. The form and the portal's output say when a login has no verified address. `invite signups` now escapes control characters in CSV.

**What remains.** An address that 0.6.0 never recorded needs another signup with "I have lost my invite".

**Test.** `tests/portal/test_login.py::test_verified_address_is_read_wherever_the_provider_puts_it`, `tests/portal/test_signup_rules.py::test_login_without_an_email_address_keeps_the_recorded_one`.
