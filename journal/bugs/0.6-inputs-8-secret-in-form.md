# A provider that needs the secret in the form refused every login (inputs-8)

**Found by** an independent test of external inputs.

**How it showed.** Status 502, with `invalid_client` in the portal's output.

**Cause.** The portal always used `client_secret_basic`.

**Fix.** It uses `client_secret_post` if the metadata lists that and not the former.

**Test.** `tests/portal/test_login.py::test_provider_may_require_the_secret_in_the_form`.
