"""The operations of phones and of the bank's systems. Each one is recorded in the history."""

import json
import random
import uuid
from collections.abc import Iterable
from dataclasses import dataclass
from hashlib import sha256
from typing import Any, NamedTuple

import history
from client import RETRYABLE_STATUSES, Client, Request, Wallet, generate_attempts
from cluster import GATEWAYS
from protocol import OUTCOMES, WalletKey, compute_payment_id, negate_signature, seal_with_ticket
from recorder import Recorder, get_time_us
from sync_client import Reply, SyncClient
from sync_protocol import AVAILABLE_BALANCE

SERIAL_COUNT = 40
MAX_AMOUNT = 100


@dataclass
class SignedPayment:
    """outcome, verdict and verdict_us describe the first verdict."""

    record: history.Payment
    payer: Wallet
    payee: Wallet
    allowance: dict[str, Any]
    content: bytes
    outcome: str | None = None
    verdict: bytes = b""
    verdict_us: int = 0


class Copy(NamedTuple):
    payment: SignedPayment
    packet: bytes
    intact: bool = True


class AnsweredWrite(NamedTuple):
    request: Request
    record: history.Write


def format_answer(status: int, response: dict[str, Any]) -> str:
    """Returns the part of a response that every repetition of the write must get."""
    if status != 200:
        return str(response["code"])
    return json.dumps({name: response[name] for name in sorted(response) if name != "repeated"})


def create_status_request(wallet_id: str, change: dict[str, Any]) -> Request:
    return Request("POST", f"/v1/bank/wallets/{wallet_id}/status-changes", change)


class Operations:
    """Set uses_sync once every gateway has the sync message, which releases before 0.6.0 lack."""

    def __init__(self, client: Client, recorder: Recorder, uses_sync: bool = False) -> None:
        self.client = client
        self.recorder = recorder
        self.uses_sync = uses_sync
        self.sync_client = SyncClient(client, recorder.add_record)
        self._copies_by_packet: dict[bytes, Copy] = {}
        self.wallets: list[Wallet] = []
        self.first_copies: list[Copy] = []
        self.settled_copies: list[Copy] = []
        self.repeatable_writes: list[AnsweredWrite] = []
        # Each wallet's changes in their order, in the form that repeats them after a restore.
        self.status_changes: dict[str, list[dict[str, Any]]] = {}
        # By wallet id, the key of its registration and the request that replaced it.
        self.key_replacements: dict[str, tuple[WalletKey, Request]] = {}
        self._initial_totals = client.execute_request(Request("POST", "/v1/bank/snapshots"))

    def create_wallet(self, opening_balance: int) -> Wallet:
        wallet = self.client.register_wallet(uuid.uuid4().hex, WalletKey())
        self.transfer_funds("deposit", wallet, opening_balance)
        self.wallets.append(wallet)
        return wallet

    def change_statuses(self) -> None:
        """Creates wallets, and gives each a random sequence of statuses."""
        for _ in range(12):
            wallet_id = self.create_wallet(1).wallet_id
            for status in random.choices(["active", "blocked", "frozen"], k=5):
                self.change_status(wallet_id, status)

    def change_status(self, wallet_id: str, status: str) -> None:
        body = {"status": status, "external_reference": uuid.uuid4().hex}
        answer = self.client.execute_request(create_status_request(wallet_id, body))
        change = {**body, "applied_at_millis": answer["time_millis"]}
        self.status_changes.setdefault(wallet_id, []).append(change)

    def replace_key(self, wallet: Wallet) -> None:
        """Supports one replacement for each wallet."""
        target, key = f"/v1/bank/wallets/{wallet.wallet_id}", WalletKey()
        key_version = self.client.execute_request(Request("GET", target))["key_version"]
        body = {"expected_key_version": key_version, "public_key": key.public_key.hex()}
        request = Request("POST", f"{target}/key-replacements", body)
        self.client.execute_request(request)
        self.key_replacements[wallet.wallet_id] = wallet.key, request
        wallet.key = key

    def transfer_funds(self, kind: str, wallet: Wallet, amount: int) -> None:
        """kind is "deposit" or "withdrawal"."""
        key = uuid.uuid4().hex
        body = {"wallet": wallet.wallet_id, "amount": amount, "external_reference": key}
        record = history.Write(key, kind, wallet.wallet_id, amount, None, 0, 0, False, "")
        request = Request("POST", f"/v1/bank/{kind}s", body)
        self.repeatable_writes.append(self.send_write(request, record))

    def refund_payment(self, payment: SignedPayment, amount: int, has_refund_id: bool) -> None:
        key, payee = uuid.uuid4().hex, payment.payee
        payment_id, payer, _, serial, *_ = payment.record
        body = {"payer": payer, "serial": serial, "payment_id": payment_id, "amount": amount}
        record = history.Write(key, "refund", payee.wallet_id, amount, payment_id, 0, 0, False, "")
        target = f"/v1/wallets/{payee.wallet_id}/refunds"
        if has_refund_id:
            request = Request("POST", target, {**body, "refund_id": key}, payee, 1)
            self.repeatable_writes.append(self.send_write(request, record))
            return
        with payee.sequence_lock:
            payee.request_sequence += 1
            request = Request("POST", target, body, payee, payee.request_sequence)
            self.send_write(request, record)
            self.send_write(request, record)

    def send_write(self, request: Request, record: history.Write) -> AnsweredWrite:
        """Records a copy of record with the times and the answer of this repetition."""
        start_us = get_time_us()
        status, response = self.client.retry_request(request)
        record = record._replace(
            start_us=start_us,
            end_us=get_time_us(),
            applied=status == 200,
            answer=format_answer(status, response),
        )
        self.recorder.add_record(record)
        return AnsweredWrite(request, record)

    def create_payments(
        self, payer: Wallet, payees: list[Wallet], kind: str = "valid", lifetime_s: int = 0
    ) -> list[Copy]:
        """Spends a new allowance. With lifetime_s, its upload deadline is that near."""
        ceiling = SERIAL_COUNT * MAX_AMOUNT // (4 if kind == "overspend" else 1)
        terms = {"ceiling": ceiling, "serial_count": SERIAL_COUNT}
        if lifetime_s:
            terms |= {"lifetime_millis": lifetime_s * 1000, "grace_millis": 0}
        start_us = get_time_us()
        allowance = self.client.issue_allowance(payer, terms)
        allowance_id = allowance["allowance_id"]
        self.recorder.add_record(
            history.Allowance(payer.wallet_id, allowance_id, ceiling, start_us, get_time_us())
        )
        if lifetime_s:
            deadline_us = allowance["upload_deadline_millis"] * 1000
            self.recorder.upload_deadlines_us[allowance_id] = deadline_us
        copies = []
        for index in range(SERIAL_COUNT):
            serial = allowance["first_serial"] + index // (2 if kind == "serial_conflict" else 1)
            payee = payees[0] if random.random() < 0.35 else random.choice([*payees, payer])
            amount = random.randint(1, MAX_AMOUNT)
            keys = self.client.keys
            content = keys.sign_payment(payer.key, allowance, serial, payee.address, amount)
            payment_id = compute_payment_id(content).hex()
            record = history.Payment(
                payment_id, payer.wallet_id, allowance_id, serial, payee.wallet_id, amount, kind
            )
            self.recorder.add_record(record)
            payment = SignedPayment(record, payer, payee, allowance, content)
            copies.append(self.seal_payment(payment))
        self.first_copies.extend(copies)
        return copies

    def seal_payment(self, payment: SignedPayment, intact: bool = True) -> Copy:
        """Mostly uses a ticket, if there is one. A copy that is not intact has a wrong `s`.

        Some copies have another valid signature, which must not change the verdict.
        """
        content = negate_signature(payment.content) if random.random() < 0.2 else payment.content
        content = content[:-1] + bytes([content[-1] ^ (not intact)])
        ticket_book = payment.allowance.get("ticket_book")
        if ticket_book and random.random() < 0.8:
            serial_index = payment.record.serial - payment.allowance["first_serial"]
            return Copy(payment, seal_with_ticket(ticket_book, serial_index, content), intact)
        return Copy(payment, self.client.keys.seal_with_hpke(content), intact)

    def upload_copies(self, copies: list[Copy], stops_at_pending: bool = False) -> None:
        start_us = get_time_us()
        for gateway in generate_attempts(f"the upload of {copies[0].payment.record}"):
            copies = self.attempt_upload(gateway, copies, start_us, stops_at_pending)
            if not copies:
                return

    def attempt_upload(
        self, gateway: int, copies: list[Copy], start_us: int, stops_at_pending: bool
    ) -> list[Copy]:
        """Returns the copies to upload again."""
        packets = [copy.packet for copy in copies]
        self._copies_by_packet.update(zip(packets, copies, strict=True))
        if self.uses_sync and random.random() < 0.8:
            payment = random.choice(copies).payment
            wallet = random.choice([payment.payer, payment.payee, None])
            answered_packets = set()
            for reply in self.sync_client.synchronize(gateway, packets, wallet):
                answered_packets |= self._record_reply(reply, start_us, stops_at_pending)
        else:
            results = zip(packets, self.client.upload_packets(gateway, packets), strict=True)
            interval = start_us, get_time_us()
            answered_packets = self._record_results(gateway, interval, results, stops_at_pending)
        return [copy for copy in copies if copy.packet not in answered_packets]

    def replay_datagrams(self) -> None:
        for reply in self.sync_client.replay_datagrams():
            self._record_reply(reply, reply.start_us, stops_at_pending=False)

    def read_status(self, wallet: Wallet) -> None:
        """Makes one attempt."""
        for reply in self.sync_client.synchronize(random.randrange(len(GATEWAYS)), [], wallet):
            self._record_reply(reply, reply.start_us, stops_at_pending=False)

    def _record_reply(self, reply: Reply, start_us: int, stops_at_pending: bool) -> set[bytes]:
        """start_us is that of the upload's first attempt."""
        response = reply.response
        results = list(zip(reply.packets, response.results, strict=True))
        if reply.section and response.status:
            receipt_ids = [
                result[2:34].hex()
                for _, result in results
                if isinstance(result, bytes) and OUTCOMES[result[34]] == "settled"
            ]
            funds = response.balance
            self.recorder.add_record(
                history.Sync(
                    reply.section.wallet.wallet_id,
                    reply.gateway,
                    reply.transport,
                    reply.start_us,
                    reply.end_us,
                    response.status.bank_time_ms * 1000,
                    response.status.allowances,
                    receipt_ids,
                    funds.balance if funds else None,
                    funds.escrow if funds else None,
                    bool(
                        funds
                        and funds.is_lower_bound
                        and reply.section.balance_read == AVAILABLE_BALANCE
                    ),
                )
            )
        interval = start_us, reply.end_us
        return self._record_results(reply.gateway, interval, results, stops_at_pending)

    def _record_results(
        self,
        gateway: int,
        interval: tuple[int, int],
        results: Iterable[tuple[bytes, bytes | str]],
        stops_at_pending: bool,
    ) -> set[bytes]:
        """Returns the packets that need no further upload."""
        answered_packets = set()
        for packet, result in results:
            copy = self._copies_by_packet[packet]
            payment, _, intact = copy
            payment_id = payment.record.payment_id
            if isinstance(result, bytes):
                outcome = self.client.verify_outcome(packet, result)
                digest = sha256(result).hexdigest()
                self.recorder.add_record(
                    history.Upload(payment_id, intact, gateway, *interval, outcome, digest)
                )
                answered_packets.add(packet)
                if intact and not payment.outcome:
                    payment.outcome, payment.verdict = outcome, result
                    payment.verdict_us = interval[1]
                    if outcome == "settled":
                        self.settled_copies.append(copy)
            elif result == "pending" and intact and stops_at_pending:
                self.recorder.add_record(history.Pending(payment_id, gateway, *interval))
                answered_packets.add(packet)
        return answered_packets

    def read_balance(self, wallet: Wallet) -> None:
        request = Request("GET", f"/v1/wallets/{wallet.wallet_id}/balance", signer=wallet)
        gateway, start_us, end_us, funds = self._time_read(request)
        self.recorder.add_record(
            history.Read(
                wallet.wallet_id, gateway, start_us, end_us, funds["balance"], funds["escrow"]
            )
        )

    def take_snapshot(self) -> None:
        _, start_us, end_us, totals = self._time_read(Request("POST", "/v1/bank/snapshots"))
        names = ("balance_total", "escrow_total")
        if sum(map(totals.get, names)) != totals["deposit_total"] - totals["withdrawal_total"]:
            raise RuntimeError(f"the snapshot does not balance: {totals}")
        changes = (totals[name] - self._initial_totals[name] for name in names)
        self.recorder.add_record(history.Snapshot(start_us, end_us, *changes))

    def _time_read(self, request: Request) -> tuple[int, int, int, Any]:
        """Returns the gateway, start_us, end_us and response of the attempt that succeeded."""
        attempts = generate_attempts(request)
        while True:
            gateway, start_us = next(attempts), get_time_us()
            status, response = self.client.send_request(gateway, request)
            if status == 200:
                return gateway, start_us, get_time_us(), response
            if status not in RETRYABLE_STATUSES and response["code"] != "snapshot_missing":
                raise RuntimeError(f"{request} got status {status}: {response}")
