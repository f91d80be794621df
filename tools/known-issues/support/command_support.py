"""Shared set-up: clusters, a client for the node port, and a proxy that drops large TLS records."""

import os
import socket
import ssl
import struct

from support.fault_harness import OFFPAY, FaultCluster, TicketClient
from support.harness import create_run_directory, log_message, wait_until

BASE_PORT = int(os.environ.get("BASE_PORT", 19000))
IS_CONTROL = os.environ.get("CONTROL") == "1"


def create_cluster(name, **layout):
    """Returns a cluster in RUN_DIRECTORY/name that is not started."""
    cluster = FaultCluster(
        OFFPAY,
        create_run_directory(name) / "cluster",
        BASE_PORT,
        **dict({"gateway_count": 1, "shard_count": 1}, **layout),
    )
    cluster.extra_options = "-Xms128m"
    return cluster


def start_with_client(cluster):
    cluster.start_cluster()
    return TicketClient(cluster, cluster.directory.parent / "history.jsonl")


def get_balance(client, wallet):
    return client.read_funds(wallet)["balance"]


def find_leader(cluster, shard=0):
    return next(
        (
            node
            for node in cluster.nodes
            if node in cluster.processes
            and cluster.read_metrics(node).get(f'offpay_shard_leader{{shard="{shard}"}}')
        ),
        None,
    )


def require_condition(predicate, timeout_seconds, description):
    if not wait_until(predicate, timeout_seconds, 0.05):
        raise RuntimeError(f"timeout after {timeout_seconds} s: {description}")


def log_problems(cluster):
    """Logs the last lines of `offpay status`, and returns its exit code."""
    result = cluster.run_command("status")
    log_message(
        f"status -> exit {result.returncode}:",
        " | ".join(
            " ".join(line.split()) for line in result.stdout.splitlines()[-5:] if line.strip()
        )[:900],
    )
    return result.returncode


def encode_cbor(value):
    """Encodes booleans, non-negative integers, bytes, text and lists."""

    def encode_head(major_type, number):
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


def call_shard(cluster, holder_name, shard, request_tag, fields):
    """Sends one request of docs/internals/internal-rpc.md to the leader of shard, with the
    certificate of holder_name. Returns (frame_type, payload).
    """
    context = ssl.create_default_context(cafile=cluster.directory / holder_name / "tls-ca.pem")
    context.load_cert_chain(cluster.directory / holder_name / "tls-identity.pem")
    port = cluster.base_port + 2 * int(find_leader(cluster, shard).split("-")[1])
    payload = struct.pack(">HBB", shard, 0, request_tag) + encode_cbor(fields)
    with context.wrap_socket(
        socket.create_connection(("127.0.0.1", port), 10), server_hostname="127.0.0.1"
    ) as connection:
        connection.sendall(struct.pack(">BBBqi", 1, 1, 1, 1, len(payload)) + payload)
        stream = connection.makefile("rb")
        _, frame_type, _, _, length = struct.unpack(">BBBqi", stream.read(15))
        return frame_type, stream.read(length)
