"""Extends harness.py with tickets, refunds, metrics and fault injection."""

import base64
import hashlib
import http.client
import os
import struct
import subprocess
import sys
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from support.harness import (
    RUN_DIRECTORY,
    Client,
    Cluster,
    Payment,
    bind_message,
    encode_public_key,
    generate_key,
    get_time_millis,
    log_message,
)

OFFPAY = os.environ.get("OFFPAY") or sys.argv[1]
CURVE_ORDER = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551
FAULT_LIBRARY_SOURCE = Path(__file__).with_name("fault_harness_fault_library.c").read_text()


class FaultCluster(Cluster):
    """A cluster whose servers' fsync latency and wall clock can be changed while they run."""

    enable_c2 = False
    extra_options = ""

    def build_fault_library(self):
        path = self.directory / "faults.so"
        if not path.exists():
            subprocess.run(
                ["gcc", "-shared", "-fPIC", "-O2", "-x", "c", "-", "-o", path, "-ldl"],
                input=FAULT_LIBRARY_SOURCE,
                text=True,
                check=True,
            )
        return path

    def set_fault(self, name, fsync_delay_millis=0, clock_offset_seconds=0):
        descriptor = os.open(self.directory / f"{name}.fault", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, struct.pack("qq", fsync_delay_millis, clock_offset_seconds))
        os.close(descriptor)

    def start_servers(self, *names):
        for name in names:
            if not (self.directory / f"{name}.fault").exists():
                self.set_fault(name)
            compiler = (
                "" if self.enable_c2 and name.startswith("gateway") else "-XX:TieredStopAtLevel=1"
            )
            environment = dict(
                os.environ,
                LD_PRELOAD=str(self.build_fault_library()),
                FAULT_CONTROL=str(self.directory / f"{name}.fault"),
                OFFPAY_JAVA_OPTS=(
                    "-Xms512m -Xmx768m -Doffpay.warmUp.maxSeconds=0 "
                    f"-XX:ActiveProcessorCount=2 {compiler} {self.extra_options}"
                ),
            )
            self.spawn_server(name, environment)

    def read_metrics(self, name):
        role, _, index = name.partition("-")
        port = (
            self.base_port + 39
            if role == "follower"
            else self.base_port + 2 * int(index) + 1
            if role == "node"
            else self.get_gateway_port(int(index)) + 2
        )
        token = (self.directory / "monitoring-tokens/metrics").read_text().strip()
        try:
            connection = http.client.HTTPConnection("127.0.0.1", port, timeout=3)
            connection.request("GET", "/metrics", headers={"Authorization": "Bearer " + token})
            lines = connection.getresponse().read().decode().splitlines()
        except (OSError, http.client.HTTPException):
            return {}
        return {
            line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
            for line in lines
            if line.startswith("offpay")
        }


def sign_with_hint(key, message, nonce=None):
    """Returns (signature, hint). hint is 2 if R.y is even, else 3."""
    numbers = (
        ec.derive_private_key(nonce, ec.SECP256R1()) if nonce else generate_key()
    ).private_numbers()
    r = numbers.public_numbers.x % CURVE_ORDER
    digest = int.from_bytes(hashlib.sha256(message).digest(), "big")
    s = (
        pow(numbers.private_value, -1, CURVE_ORDER)
        * (digest + r * key.private_numbers().private_value)
        % CURVE_ORDER
    )
    return r.to_bytes(32, "big") + s.to_bytes(32, "big"), 2 + numbers.public_numbers.y % 2


def decode_base64url(text):
    return base64.urlsafe_b64decode(text + "=" * (-len(text) % 4))


def seal_with_ticket(allowance, serial_offset, signed_payment, hint):
    book = allowance.get("book_bytes") or allowance.setdefault(
        "book_bytes", decode_base64url(allowance["ticket_book"])
    )
    ticket = book[5 + 32 * serial_offset : 37 + 32 * serial_offset]
    header = (
        b"\1"
        + struct.pack(">H", int.from_bytes(book[1:3], "big") | 0x8000)
        + hashlib.sha256(signed_payment[:172]).digest()
        + struct.pack(">i", 30_000)
    )
    nonce = os.urandom(12)
    return (
        header
        + ticket[:16]
        + nonce
        + AESGCM(ticket[16:]).encrypt(
            nonce, signed_payment + struct.pack(">i", hint), header + ticket[:16]
        )
    )


class TicketClient(Client):
    def create_ticket_payment(
        self,
        payer,
        allowance,
        serial_offset,
        payee,
        amount,
        nonce=None,
        created_at=None,
        request_prefix=b"",
        address=None,
    ):
        serial = allowance["first_serial"] + serial_offset
        body = (
            b"\1"
            + bytes.fromhex(payer.wallet_id + allowance["allowance_id"])
            + struct.pack(">q", serial)
            + encode_public_key(payer.key)
            + (address or payee.address)
            + struct.pack(
                ">qq", amount, created_at or min(get_time_millis(), allowance["expires_at_millis"])
            )
            + request_prefix
            + os.urandom(32 - len(request_prefix))
        )
        signature, hint = sign_with_hint(
            payer.key, bind_message(self.bank_id, "payment", body), nonce
        )
        payment = Payment(
            hashlib.sha256(body).hexdigest(),
            body + signature,
            seal_with_ticket(allowance, serial_offset, body + signature, hint),
            payer,
            payee,
            serial,
            amount,
        )
        payment.hint, payment.allowance, payment.serial_offset = hint, allowance, serial_offset
        return payment


def restore_cluster(old_cluster, backup_directory, *arguments, name="new"):
    """Stops old_cluster, and returns a running cluster restored from backup_directory on the
    next 40 ports.
    """
    old_cluster.destroy_cluster()
    cluster = FaultCluster(
        OFFPAY,
        old_cluster.directory.parent / name,
        old_cluster.base_port + 40,
        gateway_count=len(old_cluster.gateways),
        restore_arguments=[
            backup_directory,
            "--offline-keys",
            old_cluster.directory / "offline",
            *arguments,
        ],
    )
    cluster.start_cluster()
    return cluster


def run_logged(cluster, *arguments, check=False):
    result = cluster.run_command(*arguments, check=check)
    output = " | ".join(line.strip() for line in result.stdout.splitlines() if line.strip())
    log_message(
        " ".join(Path(str(argument)).name[:24] for argument in arguments),
        f"-> exit {result.returncode}:",
        output[:600],
    )
    return result


os.environ["XDG_STATE_HOME"] = str(RUN_DIRECTORY / "state")
