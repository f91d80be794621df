"""A client of the node port."""

import socket
import ssl
import struct
from typing import Any

from support.clusters import FaultCluster, find_leader


def encode_cbor(value: Any) -> bytes:
    """Encodes booleans, non-negative integers, bytes, text and lists."""

    def encode_head(major_type: int, number: int) -> bytes:
        return (
            bytes([major_type << 5 | number])
            if number < 24
            else bytes([major_type << 5 | 26]) + struct.pack(">I", number)
            if number < 2**31
            else bytes([major_type << 5 | 27]) + struct.pack(">Q", number)
        )

    if isinstance(value, bool):
        return b"\xf5" if value else b"\xf4"
    if isinstance(value, int):
        return encode_head(0, value)
    if isinstance(value, bytes):
        return encode_head(2, len(value)) + value
    if isinstance(value, str):
        return encode_head(3, len(value.encode())) + value.encode()
    return encode_head(4, len(value)) + b"".join(map(encode_cbor, value))


def call_shard(
    cluster: FaultCluster, holder_name: str, shard: int, request_tag: int, fields: list[Any]
) -> tuple[int, bytes]:
    """Sends one request of docs/internals/internal-rpc.md to the leader of shard, with the
    certificate of holder_name. Returns (frame_type, payload).
    """
    context = ssl.create_default_context(cafile=cluster.directory / holder_name / "tls-ca.pem")
    context.load_cert_chain(cluster.directory / holder_name / "tls-identity.pem")
    port = cluster.base_port + 2 * int(str(find_leader(cluster, shard)).split("-")[1])
    payload = struct.pack(">HBB", shard, 0, request_tag) + encode_cbor(fields)
    with context.wrap_socket(
        socket.create_connection(("127.0.0.1", port), 10), server_hostname="127.0.0.1"
    ) as connection:
        connection.sendall(struct.pack(">BBBqi", 1, 1, 1, 1, len(payload)) + payload)
        stream = connection.makefile("rb")
        _, frame_type, _, _, length = struct.unpack(">BBBqi", stream.read(15))
        return frame_type, stream.read(length)
