"""The checks of docs/concepts/promises.md. Each yields one message for each violation."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from functools import cache

from conditions import SETTLEMENT_TIMEOUT_US, Conditions, Delivery, Exemption
from history import Decision, History, Payment
from ledger_model import Bounds, LedgerModel, Movement, group_by_wallet
from sync_checks import check_bank_time, check_datagrams, check_statuses, check_sync_balances
from write_checks import check_final_answers, check_write_decisions


def check_completeness(history: History) -> Iterator[str]:
    """An incomplete history could pass the other checks vacuously."""
    if not history.settlements or not history.snapshots:
        yield f"{len(history.settlements)} settlements and {len(history.snapshots)} snapshots"
    owners = {allowance.allowance_id: allowance.wallet for allowance in history.allowances}
    payment_ids = {payment.payment_id for payment in history.payments}
    if len(owners) < len(history.allowances) or len(payment_ids) < len(history.payments):
        yield "an allowance_id or a payment_id is listed twice"
    for payment in history.payments:
        if owners.get(payment.allowance_id) != payment.payer:
            yield f"no allowance record for {payment}"
    for upload in history.uploads:
        if upload.intact and upload.payment_id not in payment_ids:
            yield f"no payment record for {upload}"
        if (upload.outcome is None) != (upload.verdict_sha256 is None):
            yield f"only one of outcome and verdict_sha256 in {upload}"
        if upload.end_us < upload.start_us:
            yield f"end_us is before start_us in {upload}"
    for record in history.pending_copies + history.writes:
        if record.payment_id and record.payment_id not in payment_ids:
            yield f"no payment record for {record}"
    wallets = {record.wallet for record in history.deposits + history.writes}.union(
        owners.values(), (settlement.payment.payee for settlement in history.settlements)
    )
    for wallet in wallets - {read.wallet for read in history.final_reads}:
        yield f"no final record for wallet {wallet}"


def check_identical_receipts(model: LedgerModel) -> Iterator[str]:
    """A recorded decision has one verdict, which belongs to no other payment."""
    subjects: dict[str | None, str | None] = {}
    for payment_id, copies in model.history.intact_copies.items():
        digests = {c.verdict_sha256 for c in copies if c.outcome in ("settled", "overspend")}
        if len(digests) > 1:
            yield f"payment {payment_id} got different verdicts: {digests}"
        for digest in digests:
            if subjects.setdefault(digest, payment_id) != payment_id:
                yield f"payments {subjects[digest]} and {payment_id} share verdict {digest}"


def check_settlement_time(model: LedgerModel) -> Iterator[str]:
    """Every copy that is answered is answered in time, and every payment is answered."""
    for payment_id, copies in model.history.intact_copies.items():
        if not any(copy.outcome for copy in copies):
            yield f"no copy of payment {payment_id} got a verdict"
    if Exemption.REFUSAL in model.conditions.exemptions:
        return
    for upload in model.history.uploads:
        if upload.outcome and upload.end_us - upload.start_us > SETTLEMENT_TIMEOUT_US:
            shards = model.find_shards(upload.payment_id if upload.intact else None)
            if upload.end_us > model.conditions.compute_settlement_deadline(
                upload.start_us, shards
            ):
                yield f"the verdict took {upload.end_us - upload.start_us} us: {upload}"


def list_hangups(model: LedgerModel, payment_id: str) -> list[Delivery]:
    """Omits those that arrived while their gateway was refusing packets of the payer's shard."""
    is_exempted = Exemption.UNSEEN_REFUSAL in model.conditions.exemptions
    payer = model.history.payments_by_id[payment_id].payer
    return [
        Delivery(copy.gateway, copy.end_us)
        for copy in model.history.intact_copies[payment_id]
        if copy.outcome is None
        and not (is_exempted and model.history.was_refusing(copy.gateway, payer, copy.end_us))
    ]


def list_spooled_copies(model: LedgerModel, payment_id: str) -> list[Delivery]:
    return [
        Delivery(copy.gateway, copy.end_us, True, copy.has_second_copy)
        for copy in model.history.spooled_copies.get(payment_id, [])
    ]


def list_accepted_copies(history: History, payment_id: str) -> list[Delivery]:
    return [
        Delivery(copy.accepting_gateway, copy.accepted_us)
        for copy in history.intact_copies[payment_id]
        if copy.accepting_gateway is not None and copy.accepted_us is not None
    ]


def check_hangups(model: LedgerModel) -> Iterator[str]:
    """A payment that a hang-up delivered settles with no further upload."""
    return check_deliveries(model, list_hangups)


def check_spools(model: LedgerModel) -> Iterator[str]:
    """A pending payment settles with no further upload."""
    return check_deliveries(model, list_spooled_copies)


def check_deliveries(
    model: LedgerModel, list_copies: Callable[[LedgerModel, str], list[Delivery]]
) -> Iterator[str]:
    """Reads reflect a payment 30 s after a gateway took it, and a timely one does not expire."""
    deadlines_us = {}
    for payment, outcome, first_sent_us, first_verdict_us in model.history.decisions:
        copies = list_copies(model, payment.payment_id)
        if outcome == "settled" and first_verdict_us - first_sent_us > SETTLEMENT_TIMEOUT_US:
            deadline_us = model.compute_decision_deadline(payment.payment_id, copies)
            if deadline_us < first_verdict_us:
                deadlines_us[payment.payment_id] = deadline_us
        elif outcome == "expired":
            yield from check_expiry(model, payment, copies)
    if deadlines_us:
        yield from find_late_settlements(
            model, lambda item: deadlines_us.get(item.payment.payment_id, item.first_verdict_us)
        )


def check_expiry(model: LedgerModel, payment: Payment, copies: list[Delivery]) -> Iterator[str]:
    conditions, allowance_id = model.conditions, payment.allowance_id
    timely_us = min(
        conditions.get_upload_deadline(allowance_id),
        conditions.compute_earliest_expiry(allowance_id),
    )
    shards = model.find_shards(payment.payment_id)
    copies = [
        copy
        for copy in copies
        if copy.time_us < timely_us
        and not conditions.is_cut_off_for_margin(copy, shards, allowance_id)
    ]
    deadline_us = model.compute_decision_deadline(payment.payment_id, copies)
    if payment.kind == "valid" and deadline_us < math.inf:
        yield f"{payment} expired, although it was delivered before {timely_us}: {copies}"


def check_decision_times(model: LedgerModel) -> Iterator[str]:
    """The time in a receipt is within 30 s of each delivery, whatever became of the client."""
    history = model.history
    for payment, outcome, first_sent_us, _ in history.decisions:
        payment_id = payment.payment_id
        decided_us = max(copy.decided_us or 0 for copy in history.intact_copies[payment_id])
        if outcome == "expired":
            yield from check_expiry(model, payment, list_accepted_copies(history, payment_id))
        elif decided_us - first_sent_us > SETTLEMENT_TIMEOUT_US:
            copies = list_accepted_copies(history, payment_id)
            copies += list_spooled_copies(model, payment_id)
            if decided_us > model.compute_decision_deadline(payment_id, copies):
                delay_us = decided_us - min(copy.time_us for copy in copies)
                yield f"{payment} was decided {delay_us} us after its delivery: {copies}"


def check_late_settlements(model: LedgerModel) -> Iterator[str]:
    """Nothing settles after the margin of its allowance has ended."""
    for payment, _, first_sent_us, _ in model.history.settlements:
        if payment.allowance_id in model.conditions.upload_deadlines_us:
            copies = model.history.intact_copies[payment.payment_id]
            decided_us = max(first_sent_us, *(copy.decided_us or 0 for copy in copies))
            expiry_us = model.conditions.compute_latest_expiry(
                payment.allowance_id, payment.payer, decided_us
            )
            if decided_us > expiry_us:
                yield f"{payment} settled {decided_us - expiry_us} us after it had to expire"


def find_late_settlements(
    model: LedgerModel, compute_latest_us: Callable[[Decision], float]
) -> Iterator[str]:
    """Yields the reads that are wrong only because they miss a settlement's latest time."""
    read_violations = set(check_reads(model))
    for message in find_read_violations(model.history, model.generate_movements(compute_latest_us)):
        if message not in read_violations:
            yield message


def check_stable_outcomes(model: LedgerModel) -> Iterator[str]:
    for payment_id, copies in model.history.intact_copies.items():
        outcomes = {copy.outcome for copy in copies if copy.outcome}
        if len(outcomes) > 1:
            yield f"payment {payment_id} got the outcomes {sorted(outcomes)}"


def check_allowance_limits(model: LedgerModel) -> Iterator[str]:
    for allowance_id, unspent_amount in model.unspent_amounts.items():
        if unspent_amount < 0:
            yield f"allowance {allowance_id} is debited {-unspent_amount} beyond its ceiling"
    serial_counts = Counter((s.payment.payer, s.payment.serial) for s in model.history.settlements)
    for (payer, serial), count in serial_counts.items():
        if count > 1:
            yield f"serial {serial} of wallet {payer} settled {count} times"


def check_decisions(model: LedgerModel) -> Iterator[str]:
    """Each outcome follows from the decision table and the allowance's other decisions."""
    decisions_by_allowance = defaultdict(list)
    for decision in model.history.decisions:
        decisions_by_allowance[decision.payment.allowance_id].append(decision)
    for decisions in decisions_by_allowance.values():
        for decision in decisions:
            if not is_outcome_justified(model, decision, decisions):
                yield f"the decision table does not allow {decision}"


def is_outcome_justified(model: LedgerModel, decision: Decision, peers: list[Decision]) -> bool:
    """peers holds all decisions on the same allowance."""
    payment = decision.payment
    if payment.kind in ("expired", "forged", "tampered"):
        return decision.outcome == payment.kind
    possible_predecessors = (p for p in peers if p.first_sent_us <= decision.first_verdict_us)
    match decision.outcome:
        case "settled":
            # The expiry time never decreases.
            return not any(
                peer.outcome == "expired"
                and peer.payment.kind != "expired"
                and peer.first_verdict_us < decision.first_sent_us
                for peer in peers
            )
        case "expired":
            expiry_us = model.conditions.compute_earliest_expiry(payment.allowance_id)
            return decision.first_verdict_us >= expiry_us
        case "serial_conflict":
            return any(
                peer.payment.serial == payment.serial and peer.outcome in ("settled", "overspend")
                for peer in possible_predecessors
            )
        case "overspend":
            spent = sum(p.payment.amount for p in possible_predecessors if p.outcome == "settled")
            return spent + payment.amount > model.ceilings[payment.allowance_id]
        case _:
            # This includes `retired`: no run lasts as long as the default retention.
            return False


def check_reads(model: LedgerModel) -> Iterator[str]:
    return find_read_violations(model.history, model.generate_movements())


def find_read_violations(history: History, movements: Iterable[Movement]) -> Iterator[str]:
    movements_by_wallet = group_by_wallet(movements)

    @cache
    def get_bounds(wallet: str, quantity: str) -> Bounds:
        return Bounds(movements_by_wallet[wallet], quantity)

    for read in history.reads:
        values = {"balance": read.balance, "escrow": read.escrow}
        for quantity, value in {**values, "total": sum(values.values())}.items():
            lower, upper = get_bounds(read.wallet, quantity).compute_range(
                read.start_us, read.end_us
            )
            if not lower <= value <= upper:
                yield f"{quantity} {value} is outside [{lower}, {upper}] in {read}"


def check_snapshots(model: LedgerModel) -> Iterator[str]:
    """Each snapshot conserves money. Bounding its escrow detects a stale one."""
    total_bounds = Bounds(model.generate_external_movements(), "total")
    escrow_bounds = Bounds(model.generate_movements(), "escrow")
    for snapshot in model.history.snapshots:
        # The bounds are equal unless a deposit or withdrawal overlaps the snapshot.
        lower, upper = total_bounds.compute_range(snapshot.start_us, snapshot.end_us)
        if not lower <= snapshot.balance_total + snapshot.escrow_total <= upper:
            yield f"{snapshot} does not sum to the net deposits, [{lower}, {upper}]"
        lower, upper = escrow_bounds.compute_range(snapshot.start_us, snapshot.end_us)
        if not lower <= snapshot.escrow_total <= upper:
            yield f"escrow_total is outside [{lower}, {upper}] in {snapshot}"


def check_final_ledger(model: LedgerModel) -> Iterator[str]:
    movements_by_wallet = group_by_wallet(model.generate_movements())
    for read in model.history.final_reads:
        balance = sum(movement.balance for movement in movements_by_wallet[read.wallet])
        escrow = sum(movement.escrow for movement in movements_by_wallet[read.wallet])
        if (read.balance, read.escrow) != (balance, escrow):
            yield f"expected balance {balance} and escrow {escrow}, got {read}"


def check_damaged_packets(model: LedgerModel) -> Iterator[str]:
    """check_decisions shows that a damaged copy does not block the intact one."""
    for upload in model.history.uploads:
        expected = ("tampered", "forged") if upload.payment_id else ("tampered",)
        if not upload.intact and upload.outcome and upload.outcome not in expected:
            yield f"expected {' or '.join(expected)} for {upload}"


EXEMPTIBLE_CHECKS: dict[str, Callable[[LedgerModel], Iterator[str]]] = {
    "P2 settlement time": check_settlement_time,
    "P2 hang-ups": check_hangups,
    "P2 spools": check_spools,
    "P2 decision times": check_decision_times,
    "P3 late settlements": check_late_settlements,
}
CHECKS: dict[str, Callable[[LedgerModel], Iterator[str]]] = {
    "P1 identical receipts": check_identical_receipts,
    **EXEMPTIBLE_CHECKS,
    "P3 stable outcomes": check_stable_outcomes,
    "P3 allowance limits": check_allowance_limits,
    "P3 decisions": check_decisions,
    "P4 reads": check_reads,
    "P5 snapshots": check_snapshots,
    "P1/P7 final ledger": check_final_ledger,
    "P3/P8 damaged packets": check_damaged_packets,
    "final answers": check_final_answers,
    "write decisions": check_write_decisions,
    "P4 sync balances": check_sync_balances,
    "P4 statuses": check_statuses,
    "datagrams": check_datagrams,
    "bank time": check_bank_time,
}


def find_violations(history: History, conditions: Conditions) -> dict[str, list[str]]:
    """Returns the violations of each check. An incomplete history gets no other check."""
    if omissions := list(check_completeness(history)):
        return {"completeness": omissions}
    model = LedgerModel(history, conditions)
    return {name: list(check(model)) for name, check in CHECKS.items()}


def count_exempted_cases(history: History, conditions: Conditions) -> dict[Exemption, int]:
    """Returns how many more uploads, payments and reads would fail without each exemption."""

    def count_violations(exemptions: frozenset[Exemption]) -> int:
        model = LedgerModel(history, replace(conditions, exemptions=exemptions))
        return sum(1 for check in EXEMPTIBLE_CHECKS.values() for _ in check(model))

    violation_count = count_violations(conditions.exemptions)
    return {
        exemption: count_violations(conditions.exemptions - {exemption}) - violation_count
        for exemption in Exemption
        if exemption in conditions.exemptions
    }
