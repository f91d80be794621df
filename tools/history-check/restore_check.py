"""Checks a restored cluster against what clients saw before, by docs/operation/backup.md."""

import contextlib
import random
from collections.abc import Callable, Iterable
from dataclasses import replace

from client import RETRYABLE_STATUSES, Client, Request, generate_attempts
from cluster import Cluster
from operations import AnsweredWrite, Copy, Operations, create_status_request, format_answer
from recorder import log_progress
from scenario import require_equal
from tasks import Tasks
from traffic import run_parallel, split_batches


def read_totals(client: Client, operations: Operations) -> dict[str, int]:
    """Returns each wallet's balance plus escrow, which does not depend on escrow releases."""
    return {item.wallet_id: sum(client.read_funds(item.wallet_id)) for item in operations.wallets}


class RestoreCheck:
    """The backup must hold every answer that a client had received before saved_until_us."""

    def __init__(self, cluster: Cluster, operations: Operations, saved_until_us: int) -> None:
        self._cluster = cluster
        self._operations = operations
        self._saved_until_us = saved_until_us
        self._client = Client(cluster)
        # Phones keep the keys that they knew, so a reused key id is an error.
        self._client.keys = operations.client.keys
        self._client.refresh_keys()
        # Phones also keep their tokens, which the restored cluster must accept.
        self._sync_client = operations.sync_client.copy_for_client(self._client)
        self._claimed_copies: list[Copy] = []
        self._open_requests: list[Request] = []

    def _list_settled_copies(self, is_saved: bool) -> list[Copy]:
        copies = [
            copy
            for copy in self._operations.first_copies
            if copy.payment.outcome == "settled"
            and (copy.payment.verdict_us < self._saved_until_us) == is_saved
        ]
        if not copies:
            raise AssertionError(f"the history has no receipt with is_saved={is_saved}")
        return copies

    def verify_saved_answers(self) -> None:
        self._cluster.run_command("audit", "--full")
        copies = self._list_settled_copies(is_saved=True)
        writes = self._operations.repeatable_writes
        writes = [write for write in writes if write.record.end_us < self._saved_until_us]
        run_parallel(self._verify_receipts, split_batches(copies))
        run_parallel(self._verify_answer, writes)
        log_progress(f"restored {len(copies)} receipts and {len(writes)} answers, all identical")

    def verify_recovery(
        self, expected_totals: dict[str, int], start_faults: Callable[[Tasks], None] | None = None
    ) -> None:
        """Repeats what the backup lacks, debits first. Every wallet must get its former total."""
        fault_tasks = Tasks()
        if start_faults:
            start_faults(fault_tasks)
        operations = self._operations
        later_copies = self._list_settled_copies(is_saved=False)
        self._repeat_writes("withdrawal")
        status_requests = [
            create_status_request(wallet_id, change)
            for wallet_id, changes in operations.status_changes.items()
            for change in changes
        ]
        random.shuffle(status_requests)
        self._send_writes(status_requests[::2])
        for wallet in operations.wallets:
            key, replacement = operations.key_replacements.get(wallet.wallet_id, (wallet.key, None))
            wallet_id = self._client.register_wallet(wallet.reference, key).wallet_id
            require_equal(f"the id of wallet {wallet.reference}", wallet_id, wallet.wallet_id)
            if replacement:
                self._send_write(replacement, "write_open")
        self._send_writes(status_requests[1::2])
        self._repeat_writes("refund")
        self._repeat_writes("deposit")
        run_parallel(self._settle_or_claim, split_batches(later_copies))
        # The command pays one claim at a time, so it gets only a sample.
        run_parallel(self._pay_claim, self._claimed_copies[100:])
        fault_tasks.stop()
        self._cluster.wait_until_healthy()
        self._apply_open_writes()
        for wallet_id, total in read_totals(self._client, operations).items():
            require_equal(f"the total of wallet {wallet_id}", total, expected_totals[wallet_id])
        for wallet_id, changes in operations.status_changes.items():
            details = self._client.execute_request(Request("GET", f"/v1/bank/wallets/{wallet_id}"))
            require_equal(f"the status after {changes}", details["status"], changes[-1]["status"])
        self._verify_replaced_keys()
        self._cluster.run_command("audit", "--full")
        log_progress(
            f"{len(later_copies)} later payments, {len(self._claimed_copies)} of them as claims,"
            f" restored the totals of all {len(expected_totals)} wallets"
            f", {len(operations.status_changes)} statuses"
            f" and {len(operations.key_replacements)} replaced keys"
        )

    def _apply_open_writes(self) -> None:
        """A claim can fund an open request, which only its sender repeats, and the reverse."""
        while True:
            with contextlib.suppress(RuntimeError):
                self._cluster.run_command("bank", "claims", "pay", "--all")
            requests, self._open_requests = self._open_requests, []
            self._send_writes(requests)
            if len(self._open_requests) == len(requests):
                break
        self._cluster.run_command("bank", "claims", "pay", "--all")

    def _verify_replaced_keys(self) -> None:
        for wallet in self._operations.wallets:
            if replacement := self._operations.key_replacements.get(wallet.wallet_id):
                target = f"/v1/wallets/{wallet.wallet_id}/balance"
                for key, expected_status in (wallet.key, 200), (replacement[0], 401):
                    request = Request("GET", target, signer=replace(wallet, key=key))
                    status, _ = self._client.retry_request(request)
                    require_equal(f"the status of {request}", status, expected_status)

    def _fetch_verdicts(self, copies: list[Copy]) -> list[bytes]:
        verdicts = self._sync_client.fetch_verdicts([copy.packet for copy in copies])
        return [verdicts[copy.packet] for copy in copies]

    def _verify_receipts(self, copies: list[Copy]) -> None:
        for (payment, *_), verdict in zip(copies, self._fetch_verdicts(copies), strict=True):
            require_equal(f"the receipt of {payment.record}", verdict.hex(), payment.verdict.hex())

    def _verify_answer(self, write: AnsweredWrite) -> None:
        answer = format_answer(*self._client.retry_request(write.request))
        require_equal(f"the answer to {write.record}", answer, write.record.answer)

    def _settle_or_claim(self, copies: list[Copy]) -> None:
        for copy, verdict in zip(copies, self._fetch_verdicts(copies), strict=True):
            payment = copy.payment
            outcome = self._client.verify_outcome(copy.packet, verdict)
            # A lost unload leaves its wallet's total unchanged, so the bank takes no claim for it.
            if outcome != "settled" and payment.record.payer != payment.record.payee:
                body = {"signed_payment": payment.content.hex(), "receipt": payment.verdict.hex()}
                self._client.execute_request(Request("POST", "/v1/claims", body))
                self._claimed_copies.append(copy)

    def _pay_claim(self, copy: Copy) -> None:
        payment_id, payer, _, serial, *_ = copy.payment.record
        body = {
            "payer": payer,
            "serial": serial,
            "payment_id": payment_id,
            "cover_shortfall": False,
        }
        self._send_write(Request("POST", "/v1/bank/claim-payouts", body), "insufficient_funds")

    def _repeat_writes(self, kind: str) -> None:
        self._send_writes(
            request._replace(body=(request.body or {}) | {"repeated": True})
            if kind == "refund"
            else request
            for request, record in self._operations.repeatable_writes
            if record.applied and record.kind == kind and record.end_us >= self._saved_until_us
        )

    def _send_writes(self, requests: Iterable[Request]) -> None:
        run_parallel(lambda request: self._send_write(request, "write_open"), requests)

    def _send_write(self, request: Request, open_code: str) -> None:
        """An error with open_code leaves the write to _apply_open_writes."""
        for gateway in generate_attempts(request):
            status, response = self._client.send_request(gateway, request)
            if status == 200:
                return
            if isinstance(response, dict) and response.get("code") == open_code:
                if request.target.endswith(("/deposits", "/withdrawals")):
                    self._open_requests.append(request)
                return
            if status not in RETRYABLE_STATUSES:
                raise RuntimeError(f"{request} got status {status}: {response}")
