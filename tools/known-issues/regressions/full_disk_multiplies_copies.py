"""The shard has no majority, and gateway-0 crashes with a backlog of hang-ups that node-0 has
copied. gateway-1's disk is full. The copies on node-0 must not grow. CONTROL=1 leaves gateway-1's
disk healthy.
"""

import contextlib
import http.client
import os
import struct
import time

from support.clients import start_test_cluster
from support.clusters import SPOOL_FULL
from support.harness import IS_CONTROL, log_message, report_violations, wait_until


def encode_packets(packets):
    return (
        b"\1"
        + struct.pack(">H", len(packets))
        + b"".join(struct.pack(">H", len(packet)) + packet for packet in packets)
    )


# One of two gateways admits half of a shard's burst queue and half of its credit, and refuses more.
MAX_ADMITTED_COUNT = (8_192 + 1_536) // 2
COPY_RECORD_BYTES = 337
PACKET_COUNT = int(os.environ.get("COUNT", 12_000))
cluster, client = start_test_cluster("full_disk_copies", gateway_count=2, shard_count=1)
payee = client.create_wallet("payee")
packets = client.create_bulk_packets([payee], PACKET_COUNT, use_tickets=False)


def count_copy_bytes(pattern="*"):
    byte_count = 0
    for path in cluster.directory.glob(f"node-*/data/packet-copies/{pattern}.copy"):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


def open_connection(gateway):
    connection = http.client.HTTPSConnection(
        "127.0.0.1", cluster.get_gateway_port(gateway), context=client.contexts[0], timeout=10
    )
    connection.request("GET", "/v1/keys")
    connection.getresponse().read()
    return connection


def accepts_connection():
    try:
        open_connection(1).close()
        return True
    except (OSError, http.client.HTTPException):
        return False


connections = [open_connection(0) for _ in range(0, PACKET_COUNT, 500)]
if not IS_CONTROL:
    cluster.set_fault("gateway-1", spool_fault=SPOOL_FULL)
cluster.kill_servers("node-1", "node-2")
for index, connection in enumerate(connections):
    connection.request(
        "POST",
        "/v1/packets",
        encode_packets(packets[500 * index : 500 * (index + 1)]),
        {"Content-Type": "application/octet-stream"},
    )
    connection.close()
expected_bytes = MAX_ADMITTED_COUNT * COPY_RECORD_BYTES
if not wait_until(lambda: count_copy_bytes("-2_*") >= expected_bytes, 20, 0.05):
    raise RuntimeError(f"expected {expected_bytes} bytes of copies of waiting hang-ups")
cluster.kill_servers("gateway-0")
initial_bytes = count_copy_bytes()
for _round_index in range(7):
    accepted_count = 0
    for _ in range(20):
        accepted_count += accepts_connection()
        time.sleep(0.5)
    log_message(
        f"initial_bytes={initial_bytes} copy_bytes={count_copy_bytes()} "
        f"backlog_bytes={count_copy_bytes('-2_*')} accepted={accepted_count}/20"
    )
final_bytes = count_copy_bytes()
cluster.start_servers("node-1", "node-2")
wait_until(lambda: not count_copy_bytes(), 90)
log_message("balance", client.fetch_funds(payee, 1)["balance"], "copy_bytes", count_copy_bytes())
report_violations(
    [f"the copies grew from {initial_bytes} to {final_bytes} bytes without uploads"]
    if final_bytes > 3 * initial_bytes
    else []
)
