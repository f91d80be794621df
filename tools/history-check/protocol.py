"""The messages of a phone, written from docs/integration/protocol.md and sealing-tickets.md."""

import base64
import hmac
import os
import struct
import time
from hashlib import sha256
from typing import Any

from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, utils, x25519
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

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
SIGNING, SEALING = 1, 2
PAYMENT_BODY_BYTES = 172
CERTIFICATE_BYTES = 116
VERDICT_BYTES = 109
TICKET_FLAG = 0x8000
DROP_DAY = 2**31 - 1
P256_ORDER = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551


def encode_bytes(content: bytes) -> bytes:
    return struct.pack(">H", len(content)) + content


def compute_payment_id(signed_payment: bytes) -> bytes:
    return sha256(signed_payment[:PAYMENT_BODY_BYTES]).digest()


def negate_signature(signed_payment: bytes) -> bytes:
    """Returns the same payment with its other valid signature, which has `-s` instead of `s`."""
    s = int.from_bytes(signed_payment[-32:], "big")
    return signed_payment[:-32] + (P256_ORDER - s).to_bytes(32, "big")


def encode_header(key_id: int, signed_payment: bytes) -> bytes:
    return struct.pack(">BH32si", 1, key_id, compute_payment_id(signed_payment), DROP_DAY)


def seal_with_ticket(ticket_book: str, serial_index: int, signed_payment: bytes) -> bytes:
    """The parity hint is random, and so often wrong. That must not change the verdict."""
    book = base64.urlsafe_b64decode(ticket_book + "==")
    ticket_id, key = struct.unpack_from("16s16s", book, 5 + 32 * serial_index)
    key_id = int.from_bytes(book[1:3], "big") | TICKET_FLAG
    header: bytes = encode_header(key_id, signed_payment) + ticket_id
    nonce = os.urandom(12)
    hint = struct.pack(">i", nonce[0] % 4)
    return header + nonce + AESGCM(key).encrypt(nonce, signed_payment + hint, header)


def encode_upload(packets: list[bytes]) -> bytes:
    return struct.pack(">BH", 1, len(packets)) + b"".join(map(encode_bytes, packets))


def parse_upload_response(response: bytes) -> list[bytes | str]:
    """Returns a verdict, "pending" or "retry" for each packet."""
    results: list[bytes | str] = []
    offset = 3
    while offset < len(response):
        tag = response[offset]
        offset += 1
        if tag:
            results.append({1: "pending", 2: "retry"}[tag])
        else:
            results.append(response[offset : offset + VERDICT_BYTES])
            offset += VERDICT_BYTES
    return results


class WalletKey:
    def __init__(self) -> None:
        self._key = ec.generate_private_key(ec.SECP256R1())
        self.public_key = self._key.public_key().public_bytes(
            serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint
        )

    def sign_message(self, message: bytes) -> bytes:
        r, s = utils.decode_dss_signature(self._key.sign(message, ec.ECDSA(hashes.SHA256())))
        return r.to_bytes(32, "big") + s.to_bytes(32, "big")


class BankKeys:
    """The union of all key sets seen, and the messages that are bound to that bank."""

    def __init__(self, key_set: bytes) -> None:
        self._root_key = ed25519.Ed25519PublicKey.from_public_bytes(key_set[1:33])
        self._bank_id = sha256(key_set[1:33]).digest()[:16]
        self.public_keys: dict[tuple[int, int], bytes] = {}
        self.add_key_set(key_set)

    def bind_message(self, label: str, body: bytes) -> bytes:
        return f"offpay/v1/{label}\0".encode() + self._bank_id + body

    def add_key_set(self, key_set: bytes) -> None:
        for index in range(int.from_bytes(key_set[33:35], "big")):
            body, signature = struct.unpack_from("52s64s", key_set, 35 + CERTIFICATE_BYTES * index)
            self._root_key.verify(signature, self.bind_message("key-certificate", body))
            purpose, key_id, key = struct.unpack_from(">xBH32s", body)
            if self.public_keys.setdefault((purpose, key_id), key) != key:
                raise ValueError(f"key_id {key_id} of purpose {purpose} names two keys")

    def has_signing_key(self, verdict: bytes) -> bool:
        return (SIGNING, int.from_bytes(verdict[43:45], "big")) in self.public_keys

    def verify_verdict(self, verdict: bytes) -> None:
        key = self.public_keys[SIGNING, int.from_bytes(verdict[43:45], "big")]
        message = self.bind_message("verdict", verdict[:45])
        ed25519.Ed25519PublicKey.from_public_bytes(key).verify(verdict[45:], message)

    def sign_payment(
        self, key: WalletKey, allowance: dict[str, Any], serial: int, address: str, amount: int
    ) -> bytes:
        # An allowance and a payment both start with the version, the wallet and the allowance id.
        body = bytes.fromhex(allowance["signed_allowance"])[:25] + struct.pack(
            ">q65s26sqq32s",
            serial,
            key.public_key,
            bytes.fromhex(address),
            amount,
            min(int(time.time() * 1000), allowance["expires_at_millis"]),
            os.urandom(32),
        )
        return body + key.sign_message(self.bind_message("payment", body))

    def sign_request(
        self, key: WalletKey, wallet_id: str, sequence: int, method: str, target: str, body: bytes
    ) -> str:
        """Returns the value of the Authorization header."""
        expiry_millis = int(time.time() * 1000) + 300_000
        claims = struct.pack(
            ">B8s65sqq", 1, bytes.fromhex(wallet_id), key.public_key, expiry_millis, sequence
        )
        request = encode_bytes(method.encode()) + encode_bytes(target.encode())
        message = self.bind_message("wallet-request", claims + request + sha256(body).digest())
        token = base64.urlsafe_b64encode(claims + key.sign_message(message))
        return "Offpay " + token.decode().rstrip("=")

    def seal_with_hpke(self, signed_payment: bytes) -> bytes:
        key_id = max(key_id for purpose, key_id in list(self.public_keys) if purpose == SEALING)
        header = encode_header(key_id, signed_payment)
        info = self.bind_message("packet", b"")
        return header + encrypt_hpke(
            self.public_keys[SEALING, key_id], info, header, signed_payment
        )


def encrypt_hpke(recipient_key: bytes, info: bytes, aad: bytes, plaintext: bytes) -> bytes:
    """RFC 9180 base mode. The library's single-shot HPKE takes no aad."""

    def extract_key(suite: bytes, salt: bytes, label: bytes, material: bytes) -> bytes:
        return hmac.digest(salt, b"HPKE-v1" + suite + label + material, "sha256")

    def expand_key(suite: bytes, key: bytes, label: bytes, context: bytes, length: int) -> bytes:
        message = struct.pack(">H", length) + b"HPKE-v1" + suite + label + context + b"\1"
        return hmac.digest(key, message, "sha256")[:length]

    kem, suite = b"KEM\0\x20", b"HPKE\0\x20\0\1\0\1"
    ephemeral_key = x25519.X25519PrivateKey.generate()
    encapsulation = ephemeral_key.public_key().public_bytes_raw()
    secret = ephemeral_key.exchange(x25519.X25519PublicKey.from_public_bytes(recipient_key))
    secret = extract_key(kem, b"", b"eae_prk", secret)
    secret = expand_key(kem, secret, b"shared_secret", encapsulation + recipient_key, 32)
    secret = extract_key(suite, secret, b"secret", b"")
    context = b"\0" + extract_key(suite, b"", b"psk_id_hash", b"")
    context += extract_key(suite, b"", b"info_hash", info)
    cipher = AESGCM(expand_key(suite, secret, b"key", context, 16))
    nonce = expand_key(suite, secret, b"base_nonce", context, 12)
    return encapsulation + cipher.encrypt(nonce, plaintext, aad)
