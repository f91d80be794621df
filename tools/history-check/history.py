"""Parses the JSON Lines history that `offpay bench --history` writes."""

import json
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple, get_origin

from conditions import SECOND_US

VALID_DATAGRAM_KINDS = ("intact", "unpadded")


class Deposit(NamedTuple):
    wallet: str
    amount: int


class Allowance(NamedTuple):
    wallet: str
    allowance_id: str
    ceiling: int
    start_us: int
    end_us: int


class Payment(NamedTuple):
    payment_id: str
    payer: str
    allowance_id: str
    serial: int
    payee: str
    amount: int
    kind: str


class Upload(NamedTuple):
    payment_id: str | None
    intact: bool
    gateway: int
    start_us: int
    end_us: int
    outcome: str | None
    verdict_sha256: str | None
    # The first attempt that was sent whole and not refused, and the time in a receipt.
    accepted_us: int | None = None
    accepting_gateway: int | None = None
    decided_us: int | None = None


class Read(NamedTuple):
    wallet: str
    gateway: int
    start_us: int
    end_us: int
    balance: int
    escrow: int


class Snapshot(NamedTuple):
    start_us: int
    end_us: int
    balance_total: int
    escrow_total: int


class FinalRead(NamedTuple):
    wallet: str
    balance: int
    escrow: int


class Pending(NamedTuple):
    """An intact copy that gateway has spooled, and that its client did not retry."""

    payment_id: str
    gateway: int
    start_us: int
    end_us: int
    has_second_copy: bool = True


class Write(NamedTuple):
    """One answered repetition of a deposit, withdrawal or refund. key identifies the write."""

    key: str
    kind: str
    wallet: str
    amount: int
    payment_id: str | None
    start_us: int
    end_us: int
    applied: bool
    answer: str


class Sync(NamedTuple):
    """A sync response with a status. Each allowance is [first_serial, unspent, decided_count]."""

    wallet: str
    gateway: int
    transport: str
    start_us: int
    end_us: int
    bank_time_us: int
    allowances: list[list[int]]
    receipt_ids: list[str]
    balance: int | None
    escrow: int | None
    is_lower_bound: bool


class Datagram(NamedTuple):
    """One transmission. Without an answer, answer_bytes is 0 and answer_nonce is empty."""

    kind: str
    gateway: int
    request_bytes: int
    answer_bytes: int
    answer_nonce: str


class Refusal(NamedTuple):
    """A client saw gateway refuse packets, in an attempt that overlapped this interval.

    shard is None if the gateway refused them for itself.
    """

    gateway: int
    start_us: int
    end_us: int
    shard: int | None = None


RECORD_TYPES: dict[str, Any] = {
    "deposit": Deposit,
    "allowance": Allowance,
    "payment": Payment,
    "upload": Upload,
    "read": Read,
    "snapshot": Snapshot,
    "final": FinalRead,
    "pending": Pending,
    "write": Write,
    "sync": Sync,
    "datagram": Datagram,
    "refusal": Refusal,
}


class Decision(NamedTuple):
    """A payment's first verdict. The bank decided between first_sent_us and first_verdict_us."""

    payment: Payment
    outcome: str
    first_sent_us: int
    first_verdict_us: int


@dataclass(frozen=True)
class History:
    deposits: list[Deposit]
    allowances: list[Allowance]
    payments: list[Payment]
    uploads: list[Upload]
    reads: list[Read]
    snapshots: list[Snapshot]
    final_reads: list[FinalRead]
    pending_copies: list[Pending]
    writes: list[Write]
    syncs: list[Sync]
    datagrams: list[Datagram]
    refusals: list[Refusal]

    @cached_property
    def payments_by_id(self) -> dict[str, Payment]:
        return {payment.payment_id: payment for payment in self.payments}

    @cached_property
    def write_repetitions(self) -> dict[str, list[Write]]:
        repetitions = defaultdict(list)
        for write in self.writes:
            repetitions[write.key].append(write)
        return dict(repetitions)

    @cached_property
    def first_answers(self) -> list[Write]:
        """Each write once, from the start of its first repetition to its first answer."""
        return [
            min(writes, key=lambda write: write.end_us)._replace(
                start_us=min(write.start_us for write in writes)
            )
            for writes in self.write_repetitions.values()
        ]

    @cached_property
    def refusals_by_gateway(self) -> dict[int, list[Refusal]]:
        refusals = defaultdict(list)
        for refusal in self.refusals:
            refusals[refusal.gateway].append(refusal)
        return dict(refusals)

    def was_refusing(self, gateway: int, payer: str, sent_us: int) -> bool:
        """Whether gateway refused payer's shard from 1 s before sent_us until 2 s after it."""
        return any(
            refusal.start_us <= sent_us + 2 * SECOND_US
            and refusal.end_us > sent_us - SECOND_US
            and (refusal.shard is None or refusal.shard == int(payer[:4], 16))
            for refusal in self.refusals_by_gateway.get(gateway, [])
        )

    @cached_property
    def spooled_copies(self) -> dict[str, list[Pending]]:
        """The pending copies, by payment_id."""
        copies = defaultdict(list)
        for copy in self.pending_copies:
            copies[copy.payment_id].append(copy)
        return dict(copies)

    @cached_property
    def intact_copies(self) -> dict[str | None, list[Upload]]:
        """The undamaged uploads, by payment_id."""
        copies = defaultdict(list)
        for upload in self.uploads:
            if upload.intact:
                copies[upload.payment_id].append(upload)
        return dict(copies)

    @cached_property
    def decisions(self) -> list[Decision]:
        decisions = []
        for payment in self.payments:
            copies = self.intact_copies.get(payment.payment_id, [])
            verdicts = [(copy.end_us, copy.outcome) for copy in copies if copy.outcome]
            if verdicts:
                first_verdict_us, outcome = min(verdicts)
                spooled = self.spooled_copies.get(payment.payment_id, [])
                first_sent_us = min(copy.start_us for copy in copies + spooled)
                decisions.append(Decision(payment, outcome, first_sent_us, first_verdict_us))
        return decisions

    @cached_property
    def settlements(self) -> list[Decision]:
        return [decision for decision in self.decisions if decision.outcome == "settled"]


def parse_history(lines: Iterable[str]) -> History:
    """Raises ValueError for a malformed line. Ignores additional fields and send lines."""
    records: dict[str, list[Any]] = {name: [] for name in RECORD_TYPES}
    for line_number, line in enumerate(lines, start=1):
        try:
            if line.strip():
                fields = json.loads(line)
                if fields["type"] != "send":
                    records[fields["type"]].append(parse_record(fields))
        except KeyError as error:
            raise ValueError(f"line {line_number}: no such field or type: {error}") from error
        except (TypeError, ValueError) as error:
            raise ValueError(f"line {line_number}: {error}") from error
    return History(*records.values())


def parse_record(fields: dict[str, Any]) -> Any:
    record_type = RECORD_TYPES[fields["type"]]
    fields = record_type._field_defaults | fields
    for name, field_type in record_type.__annotations__.items():
        if not isinstance(fields[name], list if get_origin(field_type) is list else field_type):
            raise TypeError(f"{name} must be {field_type}, got {fields[name]!r}")
    return record_type._make(fields[name] for name in record_type._fields)
