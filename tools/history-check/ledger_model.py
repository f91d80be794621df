"""The ledger that the receipts imply, and the bounds that it sets on reads."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import accumulate
from typing import NamedTuple

from conditions import Conditions, Delivery
from history import Decision, History


class Movement(NamedTuple):
    """A change to one wallet that takes effect between earliest_us and latest_us."""

    wallet: str
    balance: int
    escrow: int
    earliest_us: float
    latest_us: float

    @property
    def total(self) -> int:
        return self.balance + self.escrow


class PrefixSums:
    """Sums (time_us, amount) pairs up to a time."""

    def __init__(self, pairs: Iterable[tuple[float, int]]) -> None:
        sorted_pairs = sorted(pairs)
        self._times = [time_us for time_us, _ in sorted_pairs]
        self._sums = [0, *accumulate(amount for _, amount in sorted_pairs)]

    def sum_before(self, time_us: float) -> int:
        return self._sums[bisect_left(self._times, time_us)]

    def sum_through(self, time_us: float) -> int:
        return self._sums[bisect_right(self._times, time_us)]


class Bounds:
    """Bounds one quantity (balance, escrow or total) of the sum of some movements."""

    def __init__(self, movements: Iterable[Movement], quantity: str) -> None:
        changes = [(movement, getattr(movement, quantity)) for movement in movements]
        credits = [(movement, amount) for movement, amount in changes if amount > 0]
        debits = [(movement, -amount) for movement, amount in changes if amount < 0]
        self._possible_credits = PrefixSums((m.earliest_us, amount) for m, amount in credits)
        self._certain_credits = PrefixSums((m.latest_us, amount) for m, amount in credits)
        self._possible_debits = PrefixSums((m.earliest_us, amount) for m, amount in debits)
        self._certain_debits = PrefixSums((m.latest_us, amount) for m, amount in debits)

    def compute_range(self, start_us: int, end_us: int) -> tuple[int, int]:
        """Returns the lowest and highest value that a read from start_us to end_us may return."""
        return (
            self._certain_credits.sum_before(start_us) - self._possible_debits.sum_through(end_us),
            self._possible_credits.sum_through(end_us) - self._certain_debits.sum_before(start_us),
        )


class LedgerModel:
    def __init__(self, history: History, conditions: Conditions) -> None:
        self.history = history
        self.conditions = conditions
        self.ceilings = {item.allowance_id: item.ceiling for item in history.allowances}
        self.unspent_amounts = dict(self.ceilings)
        for settlement in history.settlements:
            self.unspent_amounts[settlement.payment.allowance_id] -= settlement.payment.amount

    def find_shards(self, payment_id: str | None) -> frozenset[int]:
        """Returns the shards that a payment touches. A damaged packet, with None, may need any."""
        if payment_id is None:
            return self.conditions.find_shards()
        payment = self.history.payments_by_id[payment_id]
        return self.conditions.find_shards(payment.payer, payment.payee)

    def compute_decision_deadline(self, payment_id: str, copies: list[Delivery]) -> float:
        """Returns infinity if each copy may be lost."""
        shards = self.find_shards(payment_id)
        deadlines = (self.conditions.compute_decision_deadline(copy, shards) for copy in copies)
        return min(deadlines, default=math.inf)

    def generate_movements(
        self, get_latest_us: Callable[[Decision], float] = lambda item: item.first_verdict_us
    ) -> Iterator[Movement]:
        """get_latest_us returns the time from which reads must reflect a settlement."""
        yield from self.generate_external_movements()
        for wallet, _, ceiling, start_us, end_us in self.history.allowances:
            yield Movement(wallet, -ceiling, ceiling, start_us, end_us)
        for settlement in self.history.settlements:
            payment = settlement.payment
            interval = settlement.first_sent_us, get_latest_us(settlement)
            yield Movement(payment.payer, 0, -payment.amount, *interval)
            yield Movement(payment.payee, payment.amount, 0, *interval)
        yield from self._generate_releases()
        yield from self._generate_refunds()

    def generate_external_movements(self) -> Iterator[Movement]:
        """Only deposits and withdrawals change the ledger's total."""
        for deposit in self.history.deposits:
            yield Movement(deposit.wallet, deposit.amount, 0, -math.inf, -math.inf)
        for write in self.history.first_answers:
            if write.applied and write.kind != "refund":
                amount = write.amount if write.kind == "deposit" else -write.amount
                yield Movement(write.wallet, amount, 0, write.start_us, write.end_us)

    def _generate_refunds(self) -> Iterator[Movement]:
        payers = {payment.payment_id: payment.payer for payment in self.history.payments}
        for write in self.history.first_answers:
            if write.applied and write.payment_id:
                interval = write.start_us, write.end_us
                yield Movement(write.wallet, -write.amount, 0, *interval)
                yield Movement(payers[write.payment_id], write.amount, 0, *interval)

    def _generate_releases(self) -> Iterator[Movement]:
        """A leader may delay a release, so only the final ledger must reflect it."""
        run_end_us = max(snapshot.end_us for snapshot in self.history.snapshots)
        for allowance in self.history.allowances:
            expiry_us = self.conditions.compute_earliest_expiry(allowance.allowance_id)
            if expiry_us < run_end_us:
                amount = self.unspent_amounts[allowance.allowance_id]
                yield Movement(allowance.wallet, amount, -amount, expiry_us, math.inf)


def group_by_wallet(movements: Iterable[Movement]) -> defaultdict[str, list[Movement]]:
    groups = defaultdict(list)
    for movement in movements:
        groups[movement.wallet].append(movement)
    return groups
