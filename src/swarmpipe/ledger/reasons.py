"""Why a hop earned no credit, in words for its volunteer."""

REFUSAL_DESCRIPTIONS = {
    "stale": "it was older than max_staleness steps when the step was cut",
    "duplicate_batch": "another replica of the stage had already used the batch",
    "unleased_batch": "the lease of its batch had expired",
    "flagged_dependency": "it was computed from the output of a node that was later flagged",
    "undelivered": "less than half of its contribution reached the aggregators before the deadline",
}


def describe_refusals(refused_hops: dict[str, int]) -> list[str]:
    return [
        f"{hop_count:,} hops refused ({reason}): {REFUSAL_DESCRIPTIONS.get(reason, 'see the ledger manual')}"
        for reason, hop_count in sorted(refused_hops.items())
        if hop_count
    ]
