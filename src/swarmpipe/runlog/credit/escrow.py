"""The stake that makes cheating lose money, and when credit leaves it.

Work worth c is checked with a probability of at least 2c / (stake + c). A failed or abandoned check costs the stake and
c, so forging it changes the node's expected credit by at most -c, whatever the node did before or does later.
"""

from swarmpipe.config.run import RunConfig
from swarmpipe.runlog.credit.balance import Balance

DETERRENCE_FACTOR = 2


def get_deterrent_rate(stake: float, credit: float) -> float:
    return min(1.0, DETERRENCE_FACTOR * credit / (stake + credit))


def get_stake(config: RunConfig, balance: Balance, step: int) -> int:
    """Return the escrow that a sample after step holds. The holding period must outlast the record of that sample."""
    return balance.stake if step + 1 - balance.last_work_step < config.verification.holding_steps else 0


def is_holding_over(config: RunConfig, balance: Balance, step: int) -> bool:
    return step - balance.last_work_step >= config.verification.holding_steps


def release_credit(config: RunConfig, balance: Balance, step: int) -> None:
    """A lot matures once the credit after it would deter the forgery of an equal lot at audit_rate.

    It also waits for a pass of the same or a later update. One in seven nodes that forge every update would
    otherwise stay unsampled until its first forgery is final.
    """
    lots, audit_rate = balance.pending_lots, config.verification.audit_rate
    count, stake = balance.matured_count, balance.stake
    for lot in lots.iterate_lots(count, max(0, balance.confirmed_count - balance.removed_count)):
        stake -= (credit := lot.credit)
        if stake * audit_rate < DETERRENCE_FACTOR * credit:
            break
        count += 1
    is_free = not audit_rate or (not balance.open_checks and is_holding_over(config, balance, step))
    balance.mature_lots(count := len(lots) if is_free else count)
    for check in balance.open_checks.values():
        count = min(count, check.first_held_index - balance.removed_count)
    if count > 0:
        balance.release_lots(count)
