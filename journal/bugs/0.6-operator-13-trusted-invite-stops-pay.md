# One trusted invite removed its account from all payouts (operator-13, manual-2)

**Found by** independent tests of the operator's tools and of the manual.

**How it showed.** After a trusted invite was created for the account of a volunteer, and revoked unused, payouts divided her share among the others without a word.

**Cause.** The exemption of the lab was by account, for every invite that had ever been trusted.

**Fix.** It is by node: only those that a trusted invite admitted under its own account are unpaid. The first invite of a node decides, since a volunteer who rejoins with a trusted one would otherwise lose earlier credit. A payout prints each account that it leaves unpaid, with the credit and the reason. No payout of 0.6.0 covered the omitted credit, so the next one pays it.

**Test.** `tests/ledger/test_payouts.py`: `test_trusted_invite_takes_no_pay_from_nodes_that_it_did_not_admit` and `test_payout_names_the_credit_that_it_omits`. Two older tests created the trusted invite after the nodes had joined with another, and so asserted the bug; their invite is now the one that admitted the nodes.
