"""An HTTPS client of both APIs, written from docs/integration/api.md."""

import http.client
import json
import random
import ssl
import threading
import time
from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from hashlib import sha256
from typing import Any, NamedTuple

from cluster import GATEWAYS, ServerProcesses, get_port
from protocol import OUTCOMES, BankKeys, WalletKey, encode_upload, parse_upload_response

ATTEMPT_TIMEOUT_S = 4
RETRY_TIMEOUT_S = 180
NO_RESPONSE = 0
RETRYABLE_STATUSES = (NO_RESPONSE, 429, 503)


@dataclass
class Wallet:
    wallet_id: str
    address: str
    key: WalletKey
    reference: str
    request_sequence: int = 0
    # Held from choosing a request_sequence until the last attempt of that write.
    sequence_lock: threading.Lock = field(default_factory=threading.Lock)


class Request(NamedTuple):
    method: str
    target: str
    body: dict[str, Any] | None = None
    signer: Wallet | None = None
    sequence: int = 0


def generate_attempts(description: object) -> Iterator[int]:
    """Yields the gateway index of each attempt, and raises TimeoutError after the last."""
    deadline = time.monotonic() + RETRY_TIMEOUT_S
    gateway = random.randrange(len(GATEWAYS))
    while time.monotonic() < deadline:
        yield gateway
        gateway = (gateway + 1) % len(GATEWAYS)
        time.sleep(random.uniform(0.1, 0.5))
    raise TimeoutError(f"no answer within {RETRY_TIMEOUT_S} s: {description}")


class Client:
    def __init__(self, cluster: ServerProcesses) -> None:
        self._host = cluster.host
        authority_file = cluster.directory / "operator/tls-ca.pem"
        self.contexts = [ssl.create_default_context(cafile=authority_file) for _ in range(2)]
        self.contexts[1].load_cert_chain(cluster.directory / "operator/tls-identity.pem")
        self._idle_connections: dict[int, deque[http.client.HTTPSConnection]] = defaultdict(deque)
        self._verified_verdicts: set[bytes] = set()
        self.keys = BankKeys(self._fetch_key_set())

    def _fetch_key_set(self) -> bytes:
        return bytes.fromhex(self.execute_request(Request("GET", "/v1/keys"))["key_set"])

    def refresh_keys(self) -> None:
        self.keys.add_key_set(self._fetch_key_set())

    def close_connections(self) -> None:
        self._idle_connections.clear()

    def _send_bytes(
        self,
        gateway: int,
        method: str,
        target: str,
        body: bytes,
        headers: dict[str, str],
        timeout_s: float = ATTEMPT_TIMEOUT_S,
    ) -> tuple[int, bytes]:
        listener_index = int(target.startswith("/v1/bank/"))
        host, public_port = self.get_address(gateway)
        port = public_port + listener_index
        try:
            connection = self._idle_connections[port].pop()
        except IndexError:
            connection = http.client.HTTPSConnection(
                host, port, timeout=timeout_s, context=self.contexts[listener_index]
            )
        try:
            if connection.sock:
                connection.sock.settimeout(timeout_s)
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            self._idle_connections[port].clear()
            return NO_RESPONSE, b""
        self._idle_connections[port].append(connection)
        return response.status, content

    def send_request(
        self, gateway: int, request: Request, timeout_s: float = ATTEMPT_TIMEOUT_S
    ) -> tuple[int, Any]:
        """Makes one attempt, and returns its status and JSON body."""
        method, target, fields, signer, sequence = request
        body = b"" if fields is None else json.dumps(fields).encode()
        headers = {"Content-Type": "application/json"} if body else {}
        if signer:
            headers["Authorization"] = self.keys.sign_request(
                signer.key, signer.wallet_id, sequence, method, target, body
            )
        status, content = self._send_bytes(gateway, method, target, body, headers, timeout_s)
        return status, json.loads(content or b"{}")

    def retry_request(self, request: Request) -> tuple[int, Any]:
        """Repeats the request until it has a definite answer."""
        answers = (self.send_request(gateway, request) for gateway in generate_attempts(request))
        return next(answer for answer in answers if answer[0] not in RETRYABLE_STATUSES)

    def execute_request(self, request: Request) -> Any:
        status, response = self.retry_request(request)
        if status != 200:
            raise RuntimeError(f"{request} got status {status}: {response}")
        return response

    def register_wallet(self, reference: str, key: WalletKey) -> Wallet:
        body = {"external_reference": reference, "public_key": key.public_key.hex()}
        response = self.execute_request(Request("POST", "/v1/bank/wallets", body))
        return Wallet(response["wallet"], response["payee_address"], key, reference)

    def issue_allowance(self, wallet: Wallet, terms: dict[str, int]) -> Any:
        """Sends the request twice. Both answers must be the same allowance."""
        with wallet.sequence_lock:
            wallet.request_sequence += 1
            target = f"/v1/wallets/{wallet.wallet_id}/allowances"
            request = Request("POST", target, terms, wallet, wallet.request_sequence)
            first, second = self.execute_request(request), self.execute_request(request)
        if first["allowance_id"] != second["allowance_id"]:
            raise RuntimeError(f"{request} issued two allowances: {first} and {second}")
        return first

    def read_funds(self, wallet_id: str) -> tuple[int, int]:
        """Returns the balance and the escrow."""
        funds = self.execute_request(Request("GET", f"/v1/bank/wallets/{wallet_id}"))["funds"]
        return funds["balance"], funds["escrow"]

    def get_address(self, gateway: int) -> tuple[str, int]:
        return self._host, get_port(GATEWAYS[gateway])

    def post_bytes(self, gateway: int, target: str, body: bytes) -> bytes | None:
        """Makes one attempt, and returns None if it may be repeated."""
        headers = {"Content-Type": "application/octet-stream"}
        status, content = self._send_bytes(gateway, "POST", target, body, headers)
        if status in RETRYABLE_STATUSES:
            return None
        if status != 200:
            raise RuntimeError(f"{target} at gateway {gateway} got status {status}: {content!r}")
        return content

    def upload_packets(self, gateway: int, packets: list[bytes]) -> list[bytes | str]:
        """Makes one attempt, and returns a verdict, "pending" or "retry" for each packet."""
        content = self.post_bytes(gateway, "/v1/packets", encode_upload(packets))
        return ["retry"] * len(packets) if content is None else parse_upload_response(content)

    def verify_outcome(self, packet: bytes, verdict: bytes) -> str:
        """Returns the outcome, if the bank signed the verdict and it applies to the packet."""
        if verdict[2:34] != (sha256(packet).digest() if verdict[1] else packet[3:35]):
            raise RuntimeError(f"verdict {verdict.hex()} does not apply to packet {packet.hex()}")
        if verdict not in self._verified_verdicts:
            for _ in generate_attempts(f"the signing key of verdict {verdict.hex()}"):
                if self.keys.has_signing_key(verdict):
                    break
                self.refresh_keys()
            self.keys.verify_verdict(verdict)
            self._verified_verdicts.add(verdict)
        return OUTCOMES[verdict[34]]
