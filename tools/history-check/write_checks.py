"""The checks of deposits, withdrawals and refunds, from docs/integration/api.md."""

from collections import Counter
from collections.abc import Iterator
from functools import cache

from ledger_model import Bounds, LedgerModel, group_by_wallet


def check_final_answers(model: LedgerModel) -> Iterator[str]:
    for key, repetitions in model.history.write_repetitions.items():
        answers = {write.answer for write in repetitions}
        if len(answers) > 1:
            yield f"{repetitions[0].kind} {key} got the answers {sorted(answers)}"


def check_write_decisions(model: LedgerModel) -> Iterator[str]:
    """A debit is applied only if it is covered, and refused only for a cause that was true."""
    history = model.history
    movements_by_wallet = group_by_wallet(model.generate_movements() if history.writes else ())
    refundable_amounts: Counter[str | None] = Counter(
        {item.payment.payment_id: item.payment.amount for item in history.settlements}
    )
    for write in history.first_answers:
        if write.kind == "refund" and write.applied:
            refundable_amounts[write.payment_id] -= write.amount

    @cache
    def get_bounds(wallet: str) -> Bounds:
        return Bounds(movements_by_wallet[wallet], "balance")

    for write in history.first_answers:
        lower, upper = get_bounds(write.wallet).compute_range(write.start_us, write.end_us)
        if write.kind == "deposit":
            is_justified = write.applied
        elif write.applied:
            is_justified = write.amount <= upper and refundable_amounts[write.payment_id] >= 0
        elif write.answer == "insufficient_funds":
            is_justified = write.amount > lower
        else:
            is_justified = (
                write.kind == "refund" and write.amount > refundable_amounts[write.payment_id]
            )
        if not is_justified:
            yield f"with a balance in [{lower}, {upper}], the ledger does not allow {write}"
