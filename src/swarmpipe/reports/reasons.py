"""Why a hop earned no credit, in words for its volunteer."""

REFUSAL_DESCRIPTIONS = {
    "stale": "too many steps old at the cutoff",
    "duplicate_batch": "another replica had used the batch",
    "unleased_batch": "the batch's lease had expired",
    "flagged_dependency": "computed from a flagged node's output",
    "wrong_arithmetic": "not computed in the run's arithmetic",
    "forfeited": "submitted before the node forfeited its escrow",
    "mismatch": "a replay differed slightly; test this machine's memory",
    "undelivered": "under half was uploaded in time",
    "training_ended": "training ended before a step saved them",
}
VOID_DESCRIPTIONS = {
    "flagged": "the referee proved a statement of this node false",
    "overturned": "they belong to the disputed updates, which the overturn of the flag does not restore",
    "forfeited": "`join --forfeit-audits` gave it up for a check without evidence; the operator may compensate it",
}


def describe_refusals(refused_hops: dict[str, int]) -> list[str]:
    return [
        f"{hop_count:,} hops refused ({reason}): {REFUSAL_DESCRIPTIONS.get(reason, 'see the ledger manual')}"
        for reason, hop_count in sorted(refused_hops.items())
        if hop_count
    ]
