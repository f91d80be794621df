"""The checks of the sync message and its datagrams, from docs/integration/sync.md."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cache

from conditions import SECOND_US
from history import VALID_DATAGRAM_KINDS, Decision, Sync
from ledger_model import Bounds, LedgerModel, group_by_wallet

# The smallest clock step that a run injects is a minute.
BANK_TIME_TOLERANCE_US = 30 * SECOND_US


def check_datagrams(model: LedgerModel) -> Iterator[str]:
    datagrams = model.history.datagrams
    for datagram in datagrams:
        if datagram.answer_bytes > datagram.request_bytes:
            yield f"the answer is longer than its request in {datagram}"
        if datagram.answer_bytes and datagram.kind not in VALID_DATAGRAM_KINDS:
            yield f"expected no answer to {datagram}"
    for nonce, count in Counter(item.answer_nonce for item in datagrams).items():
        if nonce and count > 1:
            yield f"{count} answers have the nonce {nonce}"


def check_bank_time(model: LedgerModel) -> Iterator[str]:
    """The history's clock is correct, and no step of the servers' clocks may show."""
    for sync in model.history.syncs:
        earliest_us = sync.start_us - BANK_TIME_TOLERANCE_US
        if not earliest_us <= sync.bank_time_us <= sync.end_us + BANK_TIME_TOLERANCE_US:
            yield f"bank_time_us is {sync.bank_time_us - sync.end_us} us from end_us in {sync}"


def check_sync_balances(model: LedgerModel) -> Iterator[str]:
    """A balance reflects earlier receipts, and those of its own response."""
    history = model.history
    movements_by_wallet = group_by_wallet(model.generate_movements() if history.syncs else ())
    settlements = {item.payment.payment_id: item for item in history.settlements}

    @cache
    def get_bounds(wallet: str, quantity: str) -> Bounds:
        return Bounds(movements_by_wallet[wallet], quantity)

    for sync in history.syncs:
        if sync.balance is None or sync.escrow is None:
            continue
        # The bounds already count a receipt that another response had brought before start_us.
        payments = [
            item.payment
            for item in map(settlements.get, set(sync.receipt_ids))
            if item and item.first_verdict_us >= sync.start_us
        ]
        credit = sum(payment.amount for payment in payments if payment.payee == sync.wallet)
        debit = sum(payment.amount for payment in payments if payment.payer == sync.wallet)
        interval = sync.start_us, sync.end_us
        lower, upper = get_bounds(sync.wallet, "balance").compute_range(*interval)
        min_balance = -math.inf if sync.is_lower_bound else lower + credit
        if not min_balance <= sync.balance <= upper:
            yield f"the balance is outside [{min_balance}, {upper}] in {sync}"
        lower, upper = get_bounds(sync.wallet, "escrow").compute_range(*interval)
        if not lower <= sync.escrow <= upper - debit:
            yield f"the escrow is outside [{lower}, {upper - debit}] in {sync}"


def check_statuses(model: LedgerModel) -> Iterator[str]:
    """A status lists each unreleased allowance, with every earlier decision and no later one."""
    history = model.history
    first_serials: dict[str, int] = {}
    for payment in sorted(history.payments, key=lambda payment: payment.serial):
        first_serials.setdefault(payment.allowance_id, payment.serial)
    decisions = defaultdict(list)
    for decision in history.decisions:
        if decision.outcome in ("settled", "overspend"):
            decisions[decision.payment.allowance_id].append(decision)
    allowances = defaultdict(list)
    for allowance in history.allowances:
        allowances[allowance.wallet].append(allowance)
    for sync in history.syncs:
        usages = {first_serial: usage for first_serial, *usage in sync.allowances}
        for _, allowance_id, ceiling, start_us, end_us in allowances[sync.wallet]:
            if start_us > sync.end_us:
                continue
            if usage := usages.pop(first_serials.get(allowance_id, -1), None):
                yield from find_usage_violations(sync, ceiling, usage, decisions[allowance_id])
            elif end_us < sync.start_us and sync.end_us < model.conditions.compute_earliest_expiry(
                allowance_id
            ):
                yield f"allowance {allowance_id} is missing from {sync}"
        if usages:
            yield f"no allowance with a first_serial in {list(usages)} was requested before {sync}"


def find_usage_violations(
    sync: Sync, ceiling: int, usage: list[int], decisions: list[Decision]
) -> Iterator[str]:
    def compute_unspent(items: list[Decision]) -> int:
        return ceiling - sum(item.payment.amount for item in items if item.outcome == "settled")

    unspent, decided_count = usage
    certain = [item for item in decisions if item.first_verdict_us < sync.start_us]
    possible = [item for item in decisions if item.first_sent_us <= sync.end_us]
    lower, upper = compute_unspent(possible), compute_unspent(certain)
    if not (lower <= unspent <= upper and len(certain) <= decided_count <= len(possible)):
        yield (
            f"expected unspent in [{lower}, {upper}] and decided_count in"
            f" [{len(certain)}, {len(possible)}], got {usage} in {sync}"
        )
