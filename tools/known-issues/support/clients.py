"""A client that sends each request to the gateway that the script names."""

import collections
import multiprocessing
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

from client import RETRYABLE_STATUSES, Client, Request, Wallet
from protocol import (
    OUTCOMES,
    WalletKey,
    compute_payment_id,
    encode_upload,
    parse_upload_response,
    seal_with_ticket,
)
from support.clusters import FaultCluster, ProxiedCluster
from support.harness import BASE_PORT, OFFPAY, create_run_directory

MAX_SERIAL_COUNT = 4096
UPLOAD_BATCH_SIZE = 500


@dataclass
class Payment:
    payment_id: str
    signed_payment: bytes
    packet: bytes
    payer: Wallet
    payee: Wallet
    allowance: Any


class ScriptClient(Client):
    def __init__(self, cluster: FaultCluster) -> None:
        self.cluster = cluster
        super().__init__(cluster)

    def get_address(self, gateway: int) -> tuple[str, int]:
        return self.cluster.host, self.cluster.get_gateway_port(gateway)

    def execute_request(self, request: Request) -> Any:
        return self.require_success(0, *request)

    def call_api(self, gateway: int, *request: Any, timeout_seconds: float = 15) -> tuple[int, Any]:
        """request holds the fields of a Request."""
        return self.send_request(gateway, Request(*request), timeout_seconds)

    def require_success(self, gateway: int, *request: Any) -> Any:
        for _ in range(20):
            status, response = self.call_api(gateway, *request)
            if status not in RETRYABLE_STATUSES:
                break
            time.sleep(0.5)
        if status != 200:
            raise RuntimeError(f"{request[:2]} returned status {status}: {response}")
        return response

    def update_policy(self, **fields: object) -> None:
        """Also lowers the minimum grace_millis to 0, so that deadlines fit in a test."""
        document = self.require_success(0, "GET", "/v1/bank/policy")
        document["policy"]["allowance_limits"]["grace_millis"]["min"] = 0
        document["policy"].update(fields)
        self.require_success(0, "PUT", "/v1/bank/policy", document)

    def create_wallet(
        self, reference: str, deposit: int = 0, key: WalletKey | None = None
    ) -> Wallet:
        wallet = self.register_wallet(reference, key or WalletKey())
        if deposit:
            body = {"wallet": wallet.wallet_id, "amount": deposit, "external_reference": "opening"}
            self.require_success(0, "POST", "/v1/bank/deposits", body)
        return wallet

    def create_wallet_on_shard(self, prefix: str, shard: int, deposit: int = 0) -> Wallet:
        wallets = (self.create_wallet(f"{prefix}-{index}", deposit) for index in range(200))
        return next(wallet for wallet in wallets if int(wallet.wallet_id[:4], 16) == shard)

    def load_allowance(self, wallet: Wallet, ceiling: int, **terms: int) -> Any:
        return self.issue_allowance(wallet, {"ceiling": ceiling, **terms})

    def fetch_funds(self, wallet: Wallet, gateway: int = 0) -> Any:
        return self.require_success(gateway, "GET", f"/v1/bank/wallets/{wallet.wallet_id}")["funds"]

    def create_payment(
        self,
        payer: Wallet,
        allowance: Any,
        serial_index: int,
        payee: Wallet,
        amount: int,
        use_ticket: bool = False,
    ) -> Payment:
        serial = allowance["first_serial"] + serial_index
        signed = self.keys.sign_payment(payer.key, allowance, serial, payee.address, amount)
        packet = (
            seal_with_ticket(allowance["ticket_book"], serial_index, signed)
            if use_ticket
            else self.keys.seal_with_hpke(signed)
        )
        return Payment(compute_payment_id(signed).hex(), signed, packet, payer, payee, allowance)

    def create_ticket_payment(
        self, payer: Wallet, allowance: Any, serial_index: int, payee: Wallet, amount: int
    ) -> Payment:
        return self.create_payment(payer, allowance, serial_index, payee, amount, use_ticket=True)

    def create_bulk_packets(
        self,
        payees: list[Wallet],
        packet_count: int,
        prefix: str = "bulk",
        shard: int | None = None,
        use_tickets: bool = True,
    ) -> list[bytes]:
        """Returns valid packets of amount 1, from as many new payers as needed."""
        bulk_jobs.clear()
        for start in range(0, packet_count, MAX_SERIAL_COUNT):
            payer = (
                self.create_wallet(f"{prefix}-{start}", MAX_SERIAL_COUNT)
                if shard is None
                else self.create_wallet_on_shard(f"{prefix}-{start}", shard, MAX_SERIAL_COUNT)
            )
            allowance = self.load_allowance(payer, MAX_SERIAL_COUNT, serial_count=MAX_SERIAL_COUNT)
            count = min(MAX_SERIAL_COUNT, packet_count - start)
            bulk_jobs.append((self, payer, allowance, payees, count, use_tickets))
        pool = multiprocessing.get_context("fork").Pool(min(6, len(bulk_jobs)))
        parts = pool.map(create_job_packets, range(len(bulk_jobs)), 1)
        pool.close()
        pool.join()
        return [packet for part in parts for packet in part]

    def post_packets(
        self, gateway: int, packets: list[bytes], timeout_seconds: float = 10
    ) -> list[str]:
        """Returns for each packet the verdict in hexadecimal, "pending", "retry" or "status-N"."""
        headers = {"Content-Type": "application/octet-stream"}
        status, content = self._send_bytes(
            gateway, "POST", "/v1/packets", encode_upload(packets), headers, timeout_seconds
        )
        if status != 200:
            return [f"status-{status}"] * len(packets)
        results = parse_upload_response(content)
        if len(results) != len(packets):
            raise RuntimeError(f"{len(packets)} packets got {len(results)} results")
        return [result if isinstance(result, str) else result.hex() for result in results]

    def upload_payments(self, gateway: int, payments: list[Payment]) -> list[str]:
        """Returns the outcome of each payment."""
        packets = [payment.packet for payment in payments]
        return [
            get_outcome(result)
            for start in range(0, len(packets), UPLOAD_BATCH_SIZE)
            for result in self.post_packets(gateway, packets[start : start + UPLOAD_BATCH_SIZE])
        ]

    def settle_payments(self, gateway: int, payments: list[Payment]) -> None:
        for _ in range(20):
            outcomes = zip(payments, self.upload_payments(gateway, payments), strict=True)
            payments = [payment for payment, outcome in outcomes if outcome != "settled"]
            if not payments:
                return
            time.sleep(1)
        raise RuntimeError(f"{len(payments)} set-up payments did not settle")


# Forked workers inherit the jobs, because keys cannot be pickled.
bulk_jobs: list[tuple[ScriptClient, Wallet, Any, list[Wallet], int, bool]] = []


def create_job_packets(job_index: int) -> list[bytes]:
    client, payer, allowance, payees, count, use_tickets = bulk_jobs[job_index]
    return [
        client.create_payment(
            payer, allowance, index, payees[index % len(payees)], 1, use_tickets
        ).packet
        for index in range(count)
    ]


def get_outcome(result: str) -> str:
    return OUTCOMES[int(result[68:70], 16)] if len(result) == 218 else result


def count_outcomes(results: Iterable[str]) -> dict[str, int]:
    return dict(collections.Counter(map(get_outcome, results)))


def get_balance(client: ScriptClient, wallet: Wallet) -> int:
    return client.read_funds(wallet.wallet_id)[0]


def poll_verdict(
    client: ScriptClient, payment: Payment, timeout_seconds: float, gateway: int = 0
) -> tuple[str, float]:
    """Uploads payment until it has a verdict. Returns the last outcome and the elapsed seconds."""
    start = time.time()
    while True:
        outcome = client.upload_payments(gateway, [payment])[0]
        if outcome in OUTCOMES.values() or time.time() - start > timeout_seconds:
            return outcome, round(time.time() - start, 1)
        time.sleep(1)


def start_with_client(cluster: FaultCluster) -> ScriptClient:
    cluster.start_cluster()
    return ScriptClient(cluster)


def start_test_cluster(
    name: str,
    gateway_options: str = "",
    enable_c2: bool = False,
    gateway_core_count: int = 0,
    **layout: Any,
) -> tuple[FaultCluster, ScriptClient]:
    cluster = FaultCluster(OFFPAY, create_run_directory(name) / "cluster", BASE_PORT, **layout)
    cluster.gateway_options = gateway_options
    cluster.enable_c2 = enable_c2
    cluster.gateway_core_count = gateway_core_count
    return cluster, start_with_client(cluster)


def start_scenario(
    name: str,
    payment_count: int,
    cluster_class: type[FaultCluster] = ProxiedCluster,
    shard_count: int = 1,
) -> tuple[FaultCluster, ScriptClient, Callable[..., list[Payment]]]:
    """Starts 3 nodes and 2 gateways. The function creates payments of an allowance on shard 0."""
    directory = create_run_directory(name) / "cluster"
    cluster = cluster_class(OFFPAY, directory, BASE_PORT, 3, 2, shard_count)
    client = start_with_client(cluster)
    client.update_policy()
    time.sleep(2.5)
    payer = client.create_wallet_on_shard("payer", 0, 1_000_000)
    payee = client.create_wallet("payee")

    def create_payments(count: int = payment_count, **terms: int) -> list[Payment]:
        allowance = client.load_allowance(payer, 10 * count, serial_count=count, **terms)
        return [
            client.create_ticket_payment(payer, allowance, index, payee, 10)
            for index in range(count)
        ]

    for gateway in range(2):
        client.settle_payments(gateway, create_payments(20))
    return cluster, client, create_payments
