# One account for all spellings

0.5.0 compared names as strings, so `Vol0001` could add nodes after `vol0001` was revoked, and a decomposed `ë` made a second account.

| Option | Verdict |
|---|---|
| Store the canonical form | Changes the exported rows of older runs, and destroys the case of a payee's id |
| Refuse names that are not canonical | Does nothing for stored ones |
| **Store a spelling, and compare canonical forms** | Chosen |

The canonical form is Unicode's compatibility caseless form without default-ignorable characters and with single spaces. Homoglyphs of other scripts and
diacritics stay distinct, since they can be different people. The state indexes spellings by that form, so limits, suspensions, revocations and searches cover them all.
A new node earns under the spelling that already has nodes. Where an older log has several such spellings, each keeps its own row.

## A repeated import

Deriving each token from the operator's key would make an import repeatable without any state, but a stolen key would then reveal every invite, even after it was retired.
The import instead omits accounts that have an invite. That alone would lose the invites of an interrupted import, so `FILE.partial` now survives a failure, and the
repetition takes from it those that the log has. Revoked accounts are omitted too, or an old table would undo each revocation.
