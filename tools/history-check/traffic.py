"""Concurrent payments, refunds, withdrawals and reads, with repetitions of earlier ones."""

import contextlib
import queue
import random
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from client import Request, generate_attempts
from cluster import GATEWAYS, Cluster, wait_until
from conditions import SECOND_US, SETTLEMENT_TIMEOUT_US, Conditions
from history import FinalRead, Pending
from operations import SERIAL_COUNT, Copy, Operations
from recorder import get_time_us
from tasks import Tasks

OPENING_BALANCE = 10_000_000
UPLOAD_THREAD_COUNT = 24
MAX_LIFETIME_S = 25
EXPIRING_FRACTION = 0.3
EXPIRY_MARGIN_S = 20
Item = TypeVar("Item")


def run_parallel(function: Callable[[Item], object], items: Iterable[Item]) -> None:
    with ThreadPoolExecutor(24) as executor:
        list(executor.map(function, items))


def split_batches(copies: list[Copy]) -> list[list[Copy]]:
    return [copies[start : start + 200] for start in range(0, len(copies), 200)]


class Traffic:
    """Unless is_upgraded, the cluster runs release 0.7.0, which has no expiry margin."""

    def __init__(
        self,
        operations: Operations,
        payments_per_s: int,
        is_upgraded: bool,
    ) -> None:
        self.operations = operations
        # Nodes keep only four snapshots, so an audit holds this lock to keep its own.
        self.snapshot_lock = threading.Lock()
        self._allow_short_deadlines()
        if is_upgraded:
            self.shorten_expiry_margin()
        self.payees = [operations.create_wallet(1) for _ in range(6)]
        self.payers = [operations.create_wallet(OPENING_BALANCE) for _ in range(12)]
        self._backlog: queue.Queue[list[Copy]] = queue.Queue()
        self._batches_per_s = payments_per_s / SERIAL_COUNT
        self._tasks = Tasks()

    def shorten_expiry_margin(self) -> None:
        """Needs release 0.8.0 on every gateway."""
        client = self.operations.client
        document = client.execute_request(Request("GET", "/v1/bank/policy"))
        document["policy"]["expiry_margin_millis"] = EXPIRY_MARGIN_S * 1000
        client.execute_request(Request("PUT", "/v1/bank/policy", document))
        self.operations.recorder.expiry_margin_us = EXPIRY_MARGIN_S * SECOND_US

    def _allow_short_deadlines(self) -> None:
        client = self.operations.client
        document = client.execute_request(Request("GET", "/v1/bank/policy"))
        limits = document["policy"]["allowance_limits"]
        limits["grace_millis"]["min"], limits["lifetime_millis"]["min"] = 0, 1000
        client.execute_request(Request("PUT", "/v1/bank/policy", document))
        request = Request("GET", "/v1/keys")
        wait_until(
            lambda: all(
                client.send_request(gateway, request)[1].get("allowance_limits") == limits
                for gateway in range(len(GATEWAYS))
            ),
            "every gateway has the new policy",
        )

    def start(self) -> None:
        loops = [
            (self._create_batch, 6, 0.05),
            (self._upload_batch, UPLOAD_THREAD_COUNT, UPLOAD_THREAD_COUNT / self._batches_per_s),
            (self._upload_late_copies, 2, 0.2),
            (self._refund_payment, 3, 0.2),
            (self._withdraw_funds, 3, 0.3),
            (self._repeat_write, 3, 0.1),
            (self._read_balance, 3, 0.1),
            (self._read_status, 3, 0.1),
            (self.operations.replay_datagrams, 3, 0.1),
            (self._add_wallets, 1, 2),
            (self._take_snapshot, 1, 3),
            (self.operations.client.refresh_keys, 1, 2),
        ]
        for action, thread_count, interval_s in loops:
            for _ in range(thread_count):
                self._tasks.start_loop(action, interval_s)

    def _create_batch(self) -> None:
        # A backlog of 8 s keeps uploads going while no allowance can be issued.
        if self._backlog.qsize() < 8 * self._batches_per_s:
            kind = random.choices(["valid", "overspend", "serial_conflict"], [18, 1, 1])[0]
            is_expiring = kind == "valid" and random.random() < EXPIRING_FRACTION
            lifetime_s = random.randint(5, MAX_LIFETIME_S) if is_expiring else 0
            payer = random.choice(self.payers)
            if kind != "valid":
                # The bank blocks this payer from further allowances.
                payer = self.operations.create_wallet(OPENING_BALANCE)
            self._backlog.put(self.operations.create_payments(payer, self.payees, kind, lifetime_s))

    def _upload_batch(self) -> None:
        with contextlib.suppress(queue.Empty):
            self._upload_copies(self._backlog.get_nowait())

    def _upload_copies(self, copies: list[Copy]) -> None:
        operations, payment = self.operations, copies[0].payment
        if random.random() < 0.5:
            operations.upload_copies(copies, stops_at_pending=True)
            return
        resealed = [operations.seal_payment(copy.payment) for copy in reversed(copies)]
        forged = operations.seal_payment(payment, intact=False)
        tampered = Copy(payment, copies[0].packet[:-16] + bytes(16), intact=False)
        run_parallel(operations.upload_copies, [[forged, tampered, *copies], resealed, copies])
        operations.read_balance(payment.payee)

    def _upload_late_copies(self) -> None:
        operations = self.operations
        if operations.settled_copies:
            copies = random.choices(operations.settled_copies, k=32)
            # No gateway has a cached verdict for a new packet, so the shard must answer these.
            resealed = [
                operations.seal_payment(copy.payment, intact)
                for copy in copies[:4]
                for intact in (False, True)
            ]
            operations.upload_copies(resealed + copies)

    def _refund_payment(self) -> None:
        recent_payments = (copy.payment for copy in self.operations.settled_copies[-3:])
        if sales := [payment for payment in recent_payments if payment.payee in self.payees]:
            payment = random.choice(sales)
            amount = random.randint(1, payment.record.amount)
            self.operations.refund_payment(payment, amount, has_refund_id=True)

    def _withdraw_funds(self) -> None:
        # Later credits cover a refused amount, so a refusal that is not final would show.
        wallet = random.choice(self.payees)
        balance, _ = self.operations.client.read_funds(wallet.wallet_id)
        amount = max(1, random.choice([balance // 8, balance, balance + 500, balance + 500]))
        self.operations.transfer_funds("withdrawal", wallet, amount)

    def _repeat_write(self) -> None:
        self.operations.send_write(*random.choice(self.operations.repeatable_writes[-200:]))

    def _read_balance(self) -> None:
        self.operations.read_balance(random.choice(self.operations.wallets))

    def _read_status(self) -> None:
        if self.operations.uses_sync:
            self.operations.read_status(random.choice(self.operations.wallets))

    def _add_wallets(self) -> None:
        self.payers.append(self.operations.create_wallet(OPENING_BALANCE))
        if random.random() < 0.3:
            self.payees.append(self.operations.create_wallet(1))

    def _take_snapshot(self) -> None:
        with self.snapshot_lock:
            self.operations.take_snapshot()

    def create_batches(self, lifetime_s: int) -> list[Copy]:
        """Returns new payments that the background load does not upload."""
        return [
            copy
            for payer in self.payers[:6]
            for copy in self.operations.create_payments(payer, self.payees, "valid", lifetime_s)
        ]

    def upload_until_pending(self, gateway: str, copies: list[Copy]) -> None:
        """Needs the shards of copies to be unavailable to gateway."""
        index, start_us = GATEWAYS.index(gateway), get_time_us()
        remaining_copies = copies
        for _ in generate_attempts(f"`pending` from {gateway}"):
            remaining_copies = self.operations.attempt_upload(
                index, remaining_copies, start_us, stops_at_pending=True
            )
            if not remaining_copies:
                break
        if decided_count := sum(copy.payment.outcome is not None for copy in copies):
            raise AssertionError(f"{gateway} decided {decided_count} payments without their shard")

    def fill_spool(self, cluster: Cluster, gateway: str, lifetime_s: int = 0) -> None:
        """Isolates the gateway, and leaves payments in its spool that no other gateway gets.

        It must not answer `pending`, because no node has a copy.
        """
        copies = self.create_batches(lifetime_s)
        cluster.set_isolated(gateway, True)
        index, start_us = GATEWAYS.index(gateway), get_time_us()
        for _ in generate_attempts(f"the spooling at {gateway}"):
            unanswered_copies = self.operations.attempt_upload(
                index, copies, start_us, stops_at_pending=True
            )
            if answered_count := len(copies) - len(unanswered_copies):
                raise AssertionError(f"isolated {gateway} answered {answered_count} packets")
            content = b""
            for path in (cluster.directory / gateway).glob("data/spool/shard-*.spool"):
                with contextlib.suppress(FileNotFoundError):
                    content += path.read_bytes()
            for copy in copies:
                if copy.packet in content:
                    fields = copy.payment.record.payment_id, index, start_us, get_time_us()
                    self.operations.recorder.add_record(Pending(*fields, has_second_copy=False))
            copies = [copy for copy in copies if copy.packet not in content]
            if not copies:
                return

    def finish(self) -> None:
        """Stops the load, repeats every payment and write, and reads the final ledger."""
        operations = self.operations
        self._tasks.stop()
        # These reads must reflect each pending packet before any client uploads it again.
        time.sleep(SETTLEMENT_TIMEOUT_US / SECOND_US)
        run_parallel(operations.read_balance, operations.wallets)
        run_parallel(operations.upload_copies, split_batches(operations.first_copies))
        run_parallel(lambda write: operations.send_write(*write), operations.repeatable_writes)
        wait_until(
            self._is_escrow_released,
            "the escrow of expired allowances is released",
            60 + EXPIRY_MARGIN_S + self._compute_max_lag_s(),
        )
        operations.take_snapshot()
        for wallet in operations.wallets:
            funds = operations.client.read_funds(wallet.wallet_id)
            operations.recorder.add_record(FinalRead(wallet.wallet_id, *funds))

    def _compute_max_lag_s(self) -> float:
        """Returns the most that the faults so far can delay the release of escrow."""
        recorder = self.operations.recorder
        conditions = Conditions(tuple(recorder.faults), placements=tuple(recorder.placements))
        return max(
            conditions.compute_max_lag(conditions.find_shards(payer.wallet_id), get_time_us())
            / SECOND_US
            for payer in self.payers
        )

    def _is_escrow_released(self) -> bool:
        for payer in self.payers:
            page = {"next_serial": 0}
            while "next_serial" in page:
                query = f"allowances?from_serial={page['next_serial']}"
                request = Request("GET", f"/v1/bank/wallets/{payer.wallet_id}/{query}")
                page = response = self.operations.client.execute_request(request)
                for item in response["allowances"]:
                    deadline_us = item["allowance"]["upload_deadline_millis"] * 1000
                    if deadline_us < get_time_us() and not item["released"]:
                        return False
        return True
