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
    lots = balance.pending_lots
    if not config.verification.audit_rate or (is_holding_over(config, balance, step) and not balance.held_indices):
        balance.mature_lots(len(lots))
    while balance.matured_count < min(len(lots), balance.confirmed_count - balance.removed_count):
        credit = lots[balance.matured_count].credit
        if (balance.stake - credit) * config.verification.audit_rate < DETERRENCE_FACTOR * credit:
            break
        balance.mature_lots(balance.matured_count + 1)
    unheld_counts = [index - balance.removed_count for index in balance.held_indices]
    balance.release_lots(max(0, min([balance.matured_count, *unheld_counts])))
