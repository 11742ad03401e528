# `admin compensate --all` paid credit that needed a review

**Found by** an independent test of the operator's tools.

**How it showed.** It paid an update that a referee had proved false, after the overturn of its flag. It also paid a node that had abandoned its audits under 0.4.0.

**Cause.** An overturn never set `needs_review`, and entries of 0.4.0, which lack that field, counted as failures of the lab.

**Fix.** An overturn that leaves credit unverified sets the mark, and a stored check without the field counts as marked. The mark changes no credit, so no period changes.

**Cost.** All credit that an audit under 0.4.0 left unverified needs `--node`, `--account` or `--skip-review`.

**Test.** The tests of an overturn and of 0.4.0 in `tests/verification/test_compensation_review.py`.
