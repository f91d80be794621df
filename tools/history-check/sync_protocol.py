"""The sync message and its datagrams, written from docs/integration/sync.md."""

import io
import struct
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from protocol import VERDICT_BYTES, encode_bytes

MAX_DATAGRAM_BYTES = 1200
HEADER_BYTES = 31
DATAGRAM_OVERHEAD_BYTES = HEADER_BYTES + 16
REFUSALS = {
    1: "unauthenticated",
    2: "request_expired",
    3: "overloaded",
    4: "unavailable",
    5: "request_too_large",
    6: "invalid_request",
}
NO_BALANCE, AVAILABLE_BALANCE, STRONG_BALANCE = range(3)
Value = TypeVar("Value")


class Token(NamedTuple):
    """identifier is key_id followed by token_id."""

    identifier: bytes
    request_key: bytes
    response_key: bytes


class Status(NamedTuple):
    """Each allowance is [first_serial, unspent, decided_count]."""

    bank_time_ms: int
    versions: bytes
    allowances: list[list[int]]


class Balance(NamedTuple):
    bank_time_ms: int
    balance: int
    escrow: int
    request_sequence: int
    is_lower_bound: bool


class Response(NamedTuple):
    bank_version: int
    retry_after_s: int
    results: list[bytes | str]
    tokens: list[Token]
    refusal: str | None
    status: Status | None
    balance: Balance | None
    updates: bytes


def encode_optional(content: bytes) -> bytes:
    return b"\1" + content if content else b"\0"


def encode_holdings(bank_version: int, versions: bytes, limit: int, cursor: str) -> bytes:
    return struct.pack(">q32sH", bank_version, versions, limit) + encode_bytes(cursor.encode())


def encode_claims(wallet_id: str, public_key: bytes, expiry_ms: int, balance_read: int) -> bytes:
    """The section always reads the status."""
    return bytes.fromhex(wallet_id) + struct.pack(
        ">65sq?B", public_key, expiry_ms, True, balance_read
    )


def encode_signed_body(token: Token | None, holdings: bytes, claims: bytes) -> bytes:
    return encode_optional(token.identifier if token else b"") + encode_optional(holdings) + claims


def encode_request(
    packets: list[bytes], token_count: int, holdings: bytes, section: bytes, min_length: int = 0
) -> bytes:
    """Empty holdings or an empty section are absent. Pads the request to min_length."""
    request = struct.pack(">BH", 1, len(packets)) + b"".join(map(encode_bytes, packets))
    request += bytes([token_count]) + encode_optional(holdings) + encode_optional(section)
    return request + encode_bytes(bytes(max(0, min_length - len(request) - 2)))


def parse_response(content: bytes) -> Response:
    stream = io.BytesIO(content)

    def read_fields(layout: str) -> tuple[Any, ...]:
        return struct.unpack(f">{layout}", stream.read(struct.calcsize(f">{layout}")))

    def read_list(read_item: Callable[[], Value]) -> list[Value]:
        return [read_item() for _ in range(read_fields("H")[0])]

    def read_optional(read_item: Callable[[], Value]) -> Value | None:
        return read_item() if (False, True)[read_fields("B")[0]] else None

    def read_result() -> bytes | str:
        (tag,) = read_fields("B")
        return {1: "pending", 2: "retry"}[tag] if tag else stream.read(VERDICT_BYTES)

    def read_status() -> Status:
        bank_time_ms, versions = read_fields("q32s")
        return Status(bank_time_ms, versions, read_list(lambda: list(read_fields("qqH"))))

    version, bank_version, retry_after_s = read_fields("BqB")
    response = Response(
        bank_version,
        retry_after_s,
        read_list(read_result),
        read_list(lambda: Token(*read_fields("18s16s16s"))),
        read_optional(lambda: REFUSALS[read_fields("Bq")[0]]),
        read_optional(read_status),
        read_optional(lambda: Balance(*read_fields("qqqq?"))),
        read_fields(f"{read_fields('i')[0]}s")[0],
    )
    if version != 1 or stream.read():
        raise ValueError(f"response {content.hex()} has an unknown version or trailing bytes")
    return response


def seal_datagram(token: Token, nonce: bytes, request: bytes) -> bytes:
    header = b"\1" + token.identifier + nonce
    return header + AESGCM(token.request_key).encrypt(nonce, request, header)


def open_answer(token: Token, datagram: bytes, answer: bytes) -> bytes:
    header = datagram[:HEADER_BYTES]
    if answer[:4] != header[-12:-8]:
        raise ValueError(f"answer {answer.hex()} does not start with the nonce of {header.hex()}")
    return AESGCM(token.response_key).decrypt(answer[4:16], answer[16:], header)
