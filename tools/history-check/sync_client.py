"""Sends sync messages over HTTPS and over a faulty UDP path, and records what comes back."""

import contextlib
import json
import os
import random
import selectors
import socket
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

import history
from client import Client, Wallet, generate_attempts
from cluster import GATEWAYS
from recorder import get_time_us
from sync_protocol import (
    AVAILABLE_BALANCE,
    DATAGRAM_OVERHEAD_BYTES,
    HEADER_BYTES,
    MAX_DATAGRAM_BYTES,
    NO_BALANCE,
    STRONG_BALANCE,
    Response,
    Token,
    encode_claims,
    encode_holdings,
    encode_request,
    encode_signed_body,
    open_answer,
    parse_response,
    seal_datagram,
)

ANSWER_TIMEOUT_S = 1.2
LOSS_PROBABILITY = 0.05
REPEAT_PROBABILITY = 0.1
MAX_DATAGRAM_PACKETS = 48
TRANSIENT_REFUSALS = (None, "overloaded", "unavailable")
# No deny list, identity or allowances, and a statement version that differs from every other.
EMPTY_VERSIONS = bytes(24) + b"\xff" * 8


class Section(NamedTuple):
    wallet: Wallet
    balance_read: int


class Message(NamedTuple):
    """One datagram. Only an `intact` or `unpadded` one is valid."""

    kind: str
    token: Token
    datagram: bytes
    packets: list[bytes]
    section: Section | None


class Reply(NamedTuple):
    """The response to one transmission of packets and section."""

    gateway: int
    start_us: int
    end_us: int
    transport: str
    packets: list[bytes]
    section: Section | None
    response: Response


class SyncClient:
    def __init__(
        self,
        client: Client,
        add_record: Callable[[history.Datagram], None],
    ) -> None:
        self.client = client
        self._add_record = add_record
        self._tokens: deque[Token] = deque(maxlen=2000)
        self._bank_version = -1
        # Messages that a gateway has answered, which the network may replay at any later time.
        self.captured_messages: list[Message] = []

    def copy_for_client(self, client: Client) -> "SyncClient":
        """Returns a client with the same tokens, which records nothing."""
        sync_client = SyncClient(client, lambda _: None)
        sync_client._tokens.extend(self._tokens)
        return sync_client

    def synchronize(self, gateway: int, packets: list[bytes], wallet: Wallet | None) -> list[Reply]:
        """Makes one attempt on either transport. A packet may be in no reply, or in several."""
        balance_read = random.choice([NO_BALANCE, AVAILABLE_BALANCE, *[STRONG_BALANCE] * 3])
        section = Section(wallet, balance_read) if wallet else None
        if len(packets) > MAX_DATAGRAM_PACKETS or random.random() < 0.4:
            return self._send_https(gateway, packets, section)
        if not (token := self._take_token()):
            return self._send_https(gateway, packets, section)
        # Two packets leave room for the section, even if they are sealed with HPKE.
        messages = [self._create_message(token, packets[:2], section)] + [
            self._create_message(token, packets[start : start + 3], None)
            for start in range(2, len(packets), 3)
        ]
        transmissions = [(gateway, item) for item in messages if random.random() > LOSS_PROBABILITY]
        for message in messages:
            if random.random() < REPEAT_PROBABILITY:
                transmissions.append((random.randrange(len(GATEWAYS)), message))
        random.shuffle(transmissions)
        return self._transmit_datagrams(transmissions)

    def replay_datagrams(self) -> list[Reply]:
        """Sends earlier datagrams again, intact and damaged, each from a new source address."""
        messages = random.choices(self.captured_messages, k=8) if self.captured_messages else []
        messages += [damage_message(item) for item in messages]
        return self._transmit_datagrams(
            [(random.randrange(len(GATEWAYS)), message) for message in messages]
        )

    def _take_token(self) -> Token | None:
        """Mostly takes the newest token, and otherwise the oldest, of a key that may be rotated."""
        with contextlib.suppress(IndexError):
            return self._tokens.pop() if random.random() < 0.9 else self._tokens.popleft()
        return None

    def _sign_section(self, section: Section | None, token: Token | None, holdings: bytes) -> bytes:
        if not section:
            return b""
        key = section.wallet.key
        expiry_ms = get_time_us() // 1000 + 300_000
        claims = encode_claims(
            section.wallet.wallet_id, key.public_key, expiry_ms, section.balance_read
        )
        message = self.client.keys.bind_message("sync", encode_signed_body(token, holdings, claims))
        return claims + key.sign_message(message) + bytes([random.choice([0, 2, 3])])

    def _create_message(
        self, token: Token, packets: list[bytes], section: Section | None
    ) -> Message:
        is_padded = random.random() < 0.8
        request = encode_request(
            packets,
            random.choice([0, 1, 1, 16]),
            b"",
            self._sign_section(section, token, b""),
            MAX_DATAGRAM_BYTES - DATAGRAM_OVERHEAD_BYTES if is_padded else 0,
        )
        datagram = seal_datagram(token, os.urandom(12), request)
        return Message("intact" if is_padded else "unpadded", token, datagram, packets, section)

    def _send_https(
        self, gateway: int, packets: list[bytes], section: Section | None
    ) -> list[Reply]:
        holdings = b""
        if section and random.random() < 0.2:
            holdings = encode_holdings(self._bank_version, EMPTY_VERSIONS, 20, "")
        request = encode_request(packets, 2, holdings, self._sign_section(section, None, holdings))
        start_us = get_time_us()
        content = self.client.post_bytes(gateway, "/v1/sync", request)
        if content is None:
            return []
        response = parse_response(content)
        updates = json.loads(response.updates or b"{}")
        if holdings and response.status and "identity" not in updates:
            raise RuntimeError(f"the identity version differs, but updates has {list(updates)}")
        reply = Reply(gateway, start_us, get_time_us(), "https", packets, section, response)
        self._accept_reply(reply, TRANSIENT_REFUSALS)
        return [reply]

    def _transmit_datagrams(self, transmissions: list[tuple[int, Message]]) -> list[Reply]:
        """Each transmission has its own socket, so an answer belongs to exactly one."""
        replies = []
        with contextlib.ExitStack() as stack:
            selector = stack.enter_context(selectors.DefaultSelector())
            start_us = get_time_us()
            for gateway, message in transmissions:
                sender = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                address = self.client.get_address(gateway)
                if address[0].startswith("127."):
                    sender.bind((f"127.0.1.{random.randint(1, 254)}", 0))
                sender.sendto(message.datagram, address)
                selector.register(sender, selectors.EVENT_READ, (sender, gateway, message))
            deadline = time.monotonic() + ANSWER_TIMEOUT_S
            while selector.get_map() and (events := selector.select(deadline - time.monotonic())):
                for event, _ in events:
                    sender, gateway, message = selector.unregister(event.fileobj).data
                    answer = sender.recv(1 << 16)
                    self._record_datagram(gateway, message, answer)
                    if message.kind in history.VALID_DATAGRAM_KINDS:
                        replies.append(self._open_reply(gateway, start_us, message, answer))
            for event in selector.get_map().values():
                self._record_datagram(event.data[1], event.data[2], b"")
        return [reply for reply in replies if random.random() > LOSS_PROBABILITY]

    def _record_datagram(self, gateway: int, message: Message, answer: bytes) -> None:
        sizes = len(message.datagram), len(answer)
        self._add_record(history.Datagram(message.kind, gateway, *sizes, answer[4:16].hex()))

    def _open_reply(self, gateway: int, start_us: int, message: Message, answer: bytes) -> Reply:
        _, token, datagram, packets, section = message
        response = parse_response(open_answer(token, datagram, answer))
        allowed_updates = {"deny_list_issued_at_millis"} if response.status else set()
        if not allowed_updates.issuperset(json.loads(response.updates or b"{}")) or any(
            item.identifier[:2] != token.identifier[:2] for item in response.tokens
        ):
            raise RuntimeError(f"an answer has updates, or tokens of another key: {response}")
        reply = Reply(gateway, start_us, get_time_us(), "datagram", packets, section, response)
        # A replayed section may have passed its expires_at.
        is_replayed = message in self.captured_messages
        refusals = ["request_too_large", *["request_expired"] * is_replayed]
        self._accept_reply(reply, (*TRANSIENT_REFUSALS, *refusals))
        if not is_replayed and random.random() < (0.05 if section else 0.01):
            self.captured_messages.append(message)
        return reply

    def _accept_reply(self, reply: Reply, allowed_refusals: tuple[str | None, ...]) -> None:
        response, section = reply.response, reply.section
        is_complete = len(response.results) == len(reply.packets) and (
            not section
            or response.refusal
            or (response.status and bool(response.balance) == (section.balance_read != NO_BALANCE))
        )
        if not is_complete or response.refusal not in allowed_refusals:
            raise RuntimeError(
                f"gateway {reply.gateway} answered {len(reply.packets)} packets and {section}"
                f" by {reply.transport} with {response}"
            )
        self._tokens.extend(response.tokens)
        self._bank_version = response.bank_version

    def fetch_verdicts(self, packets: list[bytes]) -> dict[bytes, bytes]:
        """Repeats the packets until each has a verdict, and returns the verdicts by packet."""
        verdicts: dict[bytes, bytes] = {}
        attempts = generate_attempts(f"the upload of packet {packets[0].hex()}")
        while remaining_packets := [packet for packet in packets if packet not in verdicts]:
            gateway = next(attempts)
            replies = (
                reply
                for start in range(0, len(remaining_packets), MAX_DATAGRAM_PACKETS)
                for reply in self.synchronize(
                    gateway, remaining_packets[start : start + MAX_DATAGRAM_PACKETS], None
                )
            )
            for reply in replies:
                for packet, result in zip(reply.packets, reply.response.results, strict=True):
                    if isinstance(result, bytes):
                        verdicts[packet] = result
        return verdicts


def damage_message(message: Message) -> Message:
    """Returns a datagram that a gateway must drop."""
    datagram, token = message.datagram, message.token
    index = random.randrange(len(datagram))
    flipped_byte = bytes([datagram[index] ^ 1 << random.randrange(8)])
    request = encode_request(message.packets, 1, b"", b"", 600)
    oversized_request = encode_request(
        message.packets, 1, b"", b"", MAX_DATAGRAM_BYTES - DATAGRAM_OVERHEAD_BYTES + 1
    )
    variants = {
        "truncated": datagram[:index],
        "flipped": datagram[:index] + flipped_byte + datagram[index + 1 :],
        "extended": datagram + b"\0",
        "random": datagram[:HEADER_BYTES] + os.urandom(index),
        "malformed": seal_datagram(token, os.urandom(12), request[: random.randrange(600)]),
        "oversized": seal_datagram(token, os.urandom(12), oversized_request),
    }
    kind = random.choice(list(variants))
    return message._replace(kind=kind, datagram=variants[kind])
