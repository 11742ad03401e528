# t-operator-2: after a restore, `invite import` issued no new invites, or readmitted revoked accounts

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore to new addresses, the import said that every account had an invite. After one without the authority, it said that all were revoked, and the advised `--include-revoked` also invited an account that the operator had revoked.

**Cause.** The log did not record the change of addresses, and the restore's revocations shared one set with the operator's.

**Fix.** `RunRestored.changes_addresses` records it. Either kind of restore marks the invites that were usable as outdated, and a later revocation removes that mark. An import treats an account with an outdated invite as uninvited, and so does the leader's check of concurrent imports. `invite list` shows `outdated`.

**Twin.** An invite that was reported as lost counted as usable, so an account whose replacement was revoked "already had an invite".

**Cost.** One field, and one set of invite ids in the state.

**Tests.** The two tests of imports in `tests/cli/test_operator_commands.py`.

**What remains.** A restore of 0.6.0 to new addresses has no such field. The comparison is with the previous lab, so an unused invite stays `active` if two restores have each replaced a part of its addresses.
