"""The sync client agrees with the manual's test vectors."""

import unittest
from pathlib import Path

from sync_protocol import Token, open_answer, parse_response, seal_datagram

VECTOR_FILE = Path(__file__).resolve().parents[2] / "docs/integration/protocol-vectors.txt"


def read_vector(name: str) -> bytes:
    lines = VECTOR_FILE.read_text().splitlines()
    return bytes.fromhex(next(line for line in lines if line.startswith(f"{name} = ")).split()[2])


class SyncProtocolTest(unittest.TestCase):
    def test_parses_responses(self) -> None:
        response = parse_response(read_vector("sync_response"))
        self.assertEqual(response.results, [read_vector("receipt")])
        self.assertEqual(response.status and response.status.allowances, [[400, 8750, 1]])
        self.assertEqual(parse_response(read_vector("sync_refusal")).refusal, "request_expired")

    def test_seals_header_and_opens_answer(self) -> None:
        content, datagram = read_vector("datagram_token"), read_vector("sync_datagram")
        token = Token(content[:18], content[18:34], content[34:])
        # The version, the packet count and the packet's length start the plaintext.
        self.assertEqual(seal_datagram(token, b"\xe2" * 12, b"\1\0\1\1\x43")[:36], datagram[:36])
        answer = open_answer(token, datagram, read_vector("sync_datagram_answer"))
        self.assertEqual(parse_response(answer).results, [read_vector("receipt")])
