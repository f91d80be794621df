"""Cluster control and a recording client for offpay, written from the manual."""

import atexit
import base64
import hashlib
import hmac
import http.client
import json
import os
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, utils, x25519
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

RUN_DIRECTORY = Path(
    os.environ.get("RUN_DIRECTORY") or tempfile.mkdtemp(prefix="offpay-reproduction-")
)
OUTCOMES = {
    1: "settled",
    2: "tampered",
    3: "forged",
    4: "unknown_payee",
    5: "retired",
    6: "expired",
    7: "serial_conflict",
    8: "overspend",
}
START_TIME = time.time()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def exit_on_harness_error(*exception_info):
    """Exit status 2 is a harness error; status 1 is reserved for a violation."""
    sys.__excepthook__(*exception_info)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = exit_on_harness_error


def log_message(*parts):
    print(f"[{time.time() - START_TIME:6.1f}s]", *parts, flush=True)


def get_time_millis():
    return int(time.time() * 1000)


def wait_until(predicate, timeout_seconds, interval_seconds=0.25):
    deadline = time.time() + timeout_seconds
    while time.time() < deadline:
        if predicate():
            return True
        time.sleep(interval_seconds)
    return False


def report_violations(violations):
    for violation in violations:
        log_message("VIOLATION:", violation)
    log_message(f"violation_count={len(violations)}")
    sys.exit(1 if violations else 0)


def create_run_directory(name):
    directory = RUN_DIRECTORY / name
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    return directory


class Cluster:
    """Runs servers as child processes on loopback ports base_port to base_port + 39."""

    def __init__(
        self,
        distribution,
        directory,
        base_port,
        node_count=3,
        gateway_count=2,
        shard_count=3,
        restore_arguments=None,
    ):
        distribution = Path(distribution).resolve()
        self.executable = str(
            distribution if distribution.is_file() else distribution / "bin/offpay"
        )
        self.directory, self.base_port, self.processes = Path(directory), base_port, {}
        self.nodes = [f"node-{index}" for index in range(node_count)]
        self.gateways = [f"gateway-{index}" for index in range(gateway_count)]
        layout = [
            "--directory",
            directory,
            "--nodes",
            ",".join(
                f"127.0.0.1:{base_port + 2 * index}@zone{index % 3}" for index in range(node_count)
            ),
            "--gateways",
            ",".join(f"127.0.0.1:{self.get_gateway_port(index)}" for index in range(gateway_count)),
        ]
        command = (
            ["backup", "restore", *restore_arguments]
            if restore_arguments
            else ["init", "--shards", shard_count]
        )
        self.run_command(*command, *layout, check=True)
        self.recovery_directory = (
            Path(f"/dev/shm/offpay-{self.directory.owner()}") / self.read_config()["cluster_id"]
        )
        atexit.register(self.destroy_cluster)

    def read_config(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def get_gateway_port(self, index):
        return self.base_port + 20 + 3 * index

    def run_command(self, *arguments, check=False, timeout_seconds=180):
        environment = dict(
            os.environ, OFFPAY_CLUSTER=str(self.directory), OFFPAY_JAVA_OPTS="-Xms64m -Xmx512m"
        )
        try:
            result = subprocess.run(
                [self.executable, *map(str, arguments)],
                env=environment,
                cwd=self.directory.parent,
                text=True,
                timeout=timeout_seconds,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
            )
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(
                arguments, 124, f"timeout after {timeout_seconds} s"
            )
        if check and result.returncode:
            raise RuntimeError(
                f"offpay {arguments} exited with {result.returncode}: {result.stdout}"
            )
        return result

    def start_servers(self, *names):
        for name in names:
            environment = dict(
                os.environ,
                OFFPAY_JAVA_OPTS=(
                    "-Xms384m -Xmx384m -Doffpay.warmUp.maxSeconds=0 "
                    "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
                ),
            )
            self.spawn_server(name, environment)

    def spawn_server(self, name, environment):
        with open(self.directory / f"{name}.log", "ab") as output:
            self.processes[name] = subprocess.Popen(
                [self.executable, name.split("-")[0], "--directory", str(self.directory / name)],
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            )

    def start_cluster(self):
        self.start_servers(
            *[name for name in self.nodes + self.gateways if name not in self.processes]
        )
        self.run_command("status", "--wait", 120, check=True)

    def send_signal(self, name, number):
        self.processes[name].send_signal(number)

    def kill_servers(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def destroy_cluster(self):
        self.kill_servers(*list(self.processes))
        shutil.rmtree(self.recovery_directory, ignore_errors=True)


def bind_message(bank_id, label, body):
    return b"offpay/v1/" + label.encode() + b"\0" + bank_id + body


def extract_labeled(suite, salt, label, key_material):
    return hmac.digest(salt, b"HPKE-v1" + suite + label + key_material, "sha256")


def expand_labeled(suite, key, label, info, length):
    return hmac.digest(
        key, struct.pack(">H", length) + b"HPKE-v1" + suite + label + info + b"\1", "sha256"
    )[:length]


def seal_message(recipient_key, info, header, plaintext):
    kem_suite, suite = b"KEM\0\x20", b"HPKE\0\x20\0\1\0\1"
    ephemeral_key = x25519.X25519PrivateKey.generate()
    encapsulation = ephemeral_key.public_key().public_bytes_raw()
    agreement = ephemeral_key.exchange(x25519.X25519PublicKey.from_public_bytes(recipient_key))
    shared_secret = expand_labeled(
        kem_suite,
        extract_labeled(kem_suite, b"", b"eae_prk", agreement),
        b"shared_secret",
        encapsulation + recipient_key,
        32,
    )
    context = (
        b"\0"
        + extract_labeled(suite, b"", b"psk_id_hash", b"")
        + extract_labeled(suite, b"", b"info_hash", info)
    )
    secret = extract_labeled(suite, shared_secret, b"secret", b"")
    cipher = AESGCM(expand_labeled(suite, secret, b"key", context, 16))
    return (
        header
        + encapsulation
        + cipher.encrypt(
            expand_labeled(suite, secret, b"base_nonce", context, 12), plaintext, header
        )
    )


def sign_message(key, message):
    r, s = utils.decode_dss_signature(key.sign(message, ec.ECDSA(hashes.SHA256())))
    return r.to_bytes(32, "big") + s.to_bytes(32, "big")


def generate_key():
    return ec.generate_private_key(ec.SECP256R1())


def encode_public_key(key):
    return key.public_key().public_bytes(
        serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint
    )


def parse_key_set(key_set):
    """Returns bank_id and {(purpose, key_id): public_key}, after verifying each certificate."""
    root_key, bank_id, keys = key_set[1:33], hashlib.sha256(key_set[1:33]).digest()[:16], {}
    for index in range(int.from_bytes(key_set[33:35], "big")):
        certificate = key_set[35 + 116 * index : 35 + 116 * (index + 1)]
        ed25519.Ed25519PublicKey.from_public_bytes(root_key).verify(
            certificate[52:], bind_message(bank_id, "key-certificate", certificate[:52])
        )
        keys[certificate[1], int.from_bytes(certificate[2:4], "big")] = certificate[4:36]
    return bank_id, keys


def get_outcome(result):
    return OUTCOMES[int(result[68:70], 16)] if len(result) == 218 else result


@dataclass
class Wallet:
    reference: str
    key: object
    wallet_id: str
    address: bytes
    request_sequence: int = 0

    @property
    def shard(self):
        return int(self.wallet_id[:4], 16)


@dataclass
class Payment:
    payment_id: str
    signed_payment: bytes
    packet: bytes
    payer: Wallet
    payee: Wallet
    serial: int
    amount: int


class Client:
    """Appends every request and response to history_path as JSON lines."""

    def __init__(self, cluster, history_path):
        self.cluster, self.history_file, self.lock, self.local = (
            cluster,
            open(history_path, "a", buffering=1),  # noqa: SIM115
            threading.Lock(),
            threading.local(),
        )
        self.contexts = [
            ssl.create_default_context(cafile=cluster.directory / "operator/tls-ca.pem")
            for _ in range(2)
        ]
        self.contexts[1].load_cert_chain(cluster.directory / "operator/tls-identity.pem")
        self.fetch_keys(0)

    def record_event(self, event_type, **fields):
        line = json.dumps(dict(type=event_type, time=time.time(), **fields))
        with self.lock:
            self.history_file.write(line + "\n")

    def close_connections(self):
        for connection in self.local.__dict__.pop("connections", {}).values():
            connection.close()

    def send_request(self, gateway, method, target, body, headers, timeout_seconds):
        listener = int(target.startswith("/v1/bank"))
        connections = self.local.__dict__.setdefault("connections", {})
        connection = connections.pop((gateway, listener), None) or http.client.HTTPSConnection(
            "127.0.0.1",
            self.cluster.get_gateway_port(gateway) + listener,
            context=self.contexts[listener],
            timeout=timeout_seconds,
        )
        try:
            if connection.sock:
                connection.sock.settimeout(timeout_seconds)
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            result = response.status, response.read()
            connections[gateway, listener] = connection
            return result
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return 0, json.dumps({"error": repr(error)}).encode()

    def call_api(
        self, gateway, method, target, request=None, wallet=None, sequence=0, timeout_seconds=15
    ):
        body = b"" if request is None else json.dumps(request).encode()
        headers = {"Content-Type": "application/json"} if body else {}
        if wallet:
            key = wallet.key
            claims = (
                b"\1"
                + bytes.fromhex(wallet.wallet_id)
                + encode_public_key(key)
                + struct.pack(">qq", get_time_millis() + 300_000, sequence)
            )
            texts = b"".join(
                struct.pack(">H", len(text)) + text.encode() for text in (method, target)
            )
            signature = sign_message(
                key,
                bind_message(
                    self.bank_id, "wallet-request", claims + texts + hashlib.sha256(body).digest()
                ),
            )
            headers["Authorization"] = "Offpay " + base64.urlsafe_b64encode(
                claims + signature
            ).decode().rstrip("=")
        start = time.time()
        status, content = self.send_request(gateway, method, target, body, headers, timeout_seconds)
        response = json.loads(content or b"{}")
        self.record_event(
            "call",
            start=start,
            gateway=gateway,
            method=method,
            target=target,
            request=request,
            sequence=sequence,
            status=status,
            response=response,
        )
        return status, response

    def require_success(self, *arguments, **options):
        for _ in range(20):
            status, response = self.call_api(*arguments, **options)
            if status not in (0, 429, 503):
                break
            time.sleep(0.5)
        if status != 200:
            raise RuntimeError(f"{arguments[1:3]} returned status {status}: {response}")
        return response

    def fetch_keys(self, gateway):
        self.bank_id, self.keys = parse_key_set(
            bytes.fromhex(self.require_success(gateway, "GET", "/v1/keys")["key_set"])
        )

    def update_policy(self, **fields):
        """Applies fields, and lowers the minimum grace_millis to 0 so that deadlines fit in a
        test.
        """
        document = self.require_success(0, "GET", "/v1/bank/policy")
        document["policy"]["allowance_limits"]["grace_millis"]["min"] = 0
        document["policy"].update(fields)
        self.require_success(0, "PUT", "/v1/bank/policy", document)

    def register_wallet(self, reference, deposit=0, gateway=0, key=None):
        key = key or generate_key()
        response = self.require_success(
            gateway,
            "POST",
            "/v1/bank/wallets",
            {"external_reference": reference, "public_key": encode_public_key(key).hex()},
        )
        if deposit:
            self.require_success(
                gateway,
                "POST",
                "/v1/bank/deposits",
                {"wallet": response["wallet"], "amount": deposit, "external_reference": "opening"},
            )
        return Wallet(reference, key, response["wallet"], bytes.fromhex(response["payee_address"]))

    def register_wallet_on_shard(self, prefix, shard, deposit=0):
        return next(
            wallet
            for wallet in (
                self.register_wallet(f"{prefix}-{index}", deposit) for index in range(200)
            )
            if wallet.shard == shard
        )

    def issue_allowance(self, wallet, ceiling, gateway=0, **terms):
        wallet.request_sequence += 1
        return self.require_success(
            gateway,
            "POST",
            f"/v1/wallets/{wallet.wallet_id}/allowances",
            dict(ceiling=ceiling, **terms),
            wallet,
            wallet.request_sequence,
        )

    def read_funds(self, wallet, gateway=0):
        return self.require_success(gateway, "GET", f"/v1/bank/wallets/{wallet.wallet_id}")["funds"]

    def seal_packet(self, signed_payment):
        keys = self.keys
        key_id = max(key_id for purpose, key_id in keys if purpose == 2)
        header = (
            b"\1"
            + struct.pack(">H", key_id)
            + hashlib.sha256(signed_payment[:172]).digest()
            + struct.pack(">i", 30_000)
        )
        return seal_message(
            keys[2, key_id], bind_message(self.bank_id, "packet", b""), header, signed_payment
        )

    def create_payment(
        self, payer, allowance, serial_offset, payee, amount, kind="valid", key=None
    ):
        key, serial = key or payer.key, allowance["first_serial"] + serial_offset
        created_at = (
            allowance["expires_at_millis"] + 1
            if kind == "expired"
            else min(get_time_millis(), allowance["expires_at_millis"])
        )
        address = payee.address[:10] + os.urandom(16) if kind == "unknown_payee" else payee.address
        body = (
            b"\1"
            + bytes.fromhex(payer.wallet_id + allowance["allowance_id"])
            + struct.pack(">q", serial)
            + encode_public_key(key)
            + address
            + struct.pack(">qq", amount, created_at)
            + os.urandom(32)
        )
        signed_payment = body + sign_message(
            generate_key() if kind == "forged" else key, bind_message(self.bank_id, "payment", body)
        )
        payment = Payment(
            hashlib.sha256(body).hexdigest(),
            signed_payment,
            self.seal_packet(signed_payment),
            payer,
            payee,
            serial,
            amount,
        )
        self.record_event(
            "payment",
            payment_id=payment.payment_id,
            kind=kind,
            payer=payer.wallet_id,
            payee=payee.wallet_id,
            serial=serial,
            amount=amount,
            allowance_id=allowance["allowance_id"],
            ceiling=allowance["ceiling"],
            deadline=allowance["upload_deadline_millis"] / 1000,
            packet=payment.packet.hex(),
        )
        return payment

    def upload_packets(self, gateway, packets, timeout_seconds=10):
        """Returns, for each packet, the verdict in hexadecimal, "pending", "retry" or
        "status-N".
        """
        body = (
            b"\1"
            + struct.pack(">H", len(packets))
            + b"".join(struct.pack(">H", len(packet)) + packet for packet in packets)
        )
        start = time.time()
        status, content = self.send_request(
            gateway,
            "POST",
            "/v1/packets",
            body,
            {"Content-Type": "application/octet-stream"},
            timeout_seconds,
        )
        results, offset = [], 3
        for _ in packets:
            if status != 200:
                results.append(f"status-{status}")
            elif content[offset] == 0:
                results.append(content[offset + 1 : offset + 110].hex())
                offset += 110
            else:
                results.append({1: "pending", 2: "retry"}[content[offset]])
                offset += 1
        self.record_event(
            "upload",
            start=start,
            gateway=gateway,
            results=results,
            packets=[
                [packet[3:35].hex(), hashlib.sha256(packet).hexdigest()] for packet in packets
            ],
        )
        return results

    def upload_payments(self, gateway, payments):
        """Returns the outcome of each payment."""
        return [
            get_outcome(result)
            for start in range(0, len(payments), 500)
            for result in self.upload_packets(
                gateway, [payment.packet for payment in payments[start : start + 500]]
            )
        ]

    def settle_payments(self, gateway, payments):
        for _ in range(20):
            payments = [
                payment
                for payment, outcome in zip(
                    payments, self.upload_payments(gateway, payments), strict=False
                )
                if outcome != "settled"
            ]
            if not payments:
                return
            time.sleep(1)
        raise RuntimeError(f"{len(payments)} setup payments did not settle")


def poll_verdict(client, payment, timeout_seconds, gateway=0):
    """Uploads payment until it has a verdict; returns the last outcome and the elapsed seconds."""
    start = time.time()
    while True:
        outcome = client.upload_payments(gateway, [payment])[0]
        if outcome in OUTCOMES.values() or time.time() - start > timeout_seconds:
            return outcome, round(time.time() - start, 1)
        time.sleep(1)
