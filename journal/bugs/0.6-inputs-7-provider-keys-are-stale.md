# The portal kept the provider's first keys (inputs-7)

**Found by** an independent test of external inputs.

**How it showed.** After a rotation without a new `kid` every login failed, and a withdrawn key stayed valid.

**Cause.** Authlib reads the keys again only for an unknown `kid`.

**Fix.** The keys are read for each ID token, and the metadata once it is a minute old.

**Cost.** One more request to the provider for each successful login.

**Test.** `tests/portal/test_login.py::test_only_the_currently_published_key_is_accepted`.
