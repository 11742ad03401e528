# When a check's deadline runs

## Problem

[An independent check](independent-check-0.4.0.md) found honest credit that became `unverified` at the end of a run. A deadline ran unless one of several guards recognized
an outage, and each new kind of outage needed another guard.

## The rule

Time now counts only once the observer that missed the subject has shown that it reached other workers meanwhile. For an absence, that is the supervisor, with most of the
workers. For silence, it is the referee, which probes another worker and the subject's relay while it waits. Silence is therefore charged at a verdict, and no longer by a running clock.

| Case | Before | Now |
|---|---|---|
| No relay answers, and workers restart | They could not register, and counted as absent | They register their observed address. Six real workers then trained and settled with nothing void (one run) |
| A worker is absent during training | That used up the settlement's 60 s | Those start when training ends |
| The referee is cut off after the last step | 11 credits void (simulated) | None |
| An upload needs several timeouts | Each counted as silence, and the download began again | It resumes, and only `audit_deadline_s` bounds it |
| A slow subject, with one replay slot | It held that slot | A task takes the slot after its downloads |
| Most workers vanish | No end | `admin finish --force` ends the wait |
| The lab crashes, and the referee with a stored flag stays down | The cheater kept 9 credits (simulated) | The finish waits for that referee |
| A statement names a step that the referee does not pin | `unverified` once that step was deleted | One function gives the pinned steps, and a later step counts as withheld |

The test for a pending flag's evidence also showed that a run with one referee never deleted any evidence, because that task waited for a second referee.

## Rejected options

| Option | Verdict |
|---|---|
| Always wait for every referee | Built first. A run could no longer settle without one of two referees. A flag can only be lost with its supervisor's memory, so the wait now follows a failover. A supervisor that restarts before its roles move, while the leader survives, is not noticed |
| The leader polls the referees | It never finished while that one link was cut. Referees now confirm through any coordinator |
| Any new chunk counts as progress | A subject could send one chunk for each timeout. The referee demands 20 kB/s, summed over the subject's checks |
| A deadline, short or long, for a minority | A lab that reaches few workers cannot tell their departure from its own partial outage |

## Repeated audits were not what doubled the downloads

These runs of `upload_bound.toml` alternated on eight virtual cores. They have about 65 steps, so their losses decide nothing.

| | Before (ac6d9bb) | With resumed downloads (8b1702e) |
|---|---|---|
| Checks of updates that an auditor abandoned at a timeout | 49, 13, 17 | 0, 0, 0 |
| Fetched, MB | 1,049, 927, 957 | 1,049, 993, 982 |
| Goodput, tokens/s | 6,295, 6,050, 6,141 | 6,812, 6,434, 6,016 |

I had expected the bytes to fall. The second version also replays more attestations, but the main cost lies elsewhere: of 829 MB that a further run traced,
448 were the terms of offsets, 77 the offsets themselves, and 65 the tensors of hops.

## Two tests that failed under load

Neither `test_crashes_and_a_full_disk_void_no_honest_credit` nor the test of a volunteer over its traffic cap finishes its run, so the settlement was not the cause.
In 19 runs of each, with up to 14 swarms on three cores, the first failed once and the second never. Nothing was void, but one node had no final credit yet. Its audits were
five steps behind, and each open check holds the whole escrow of its time, so final credit lags by about twice the backlog. The test stopped after eight steps, and now waits for the credit.
