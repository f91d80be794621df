"""A gateway is paused once, for 0.8 s, across an upload deadline, while the nodes are paused too.
Two uploads reach it on one connection just before the deadline, and both must settle.
CONTROL=1 pauses it for 2 s. MODE=budget sends one upload, which waits for the byte budget.
"""

import http.client
import os
import signal
import socket
import struct
import time

from support.clients import count_outcomes, start_test_cluster
from support.clusters import SPOOL_FULL
from support.harness import log_message, report_violations

PAUSE_SECONDS = {"1": 2, "2": 0}.get(os.environ.get("CONTROL"), 0.8)
IS_BUDGET_MODE = os.environ.get("MODE") == "budget"


def encode_request(packets: list[bytes]) -> bytes:
    body = (
        b"\1"
        + struct.pack(">H", len(packets))
        + b"".join(struct.pack(">H", len(packet)) + packet for packet in packets)
    )
    return (
        f"POST /v1/packets HTTP/1.1\r\nHost: a\r\nContent-Length: {len(body)}\r\n\r\n".encode()
        + body
    )


def open_socket() -> socket.socket:
    connection = http.client.HTTPSConnection(
        "127.0.0.1", cluster.get_gateway_port(0), context=client.contexts[0], timeout=30
    )
    connection.request("GET", "/v1/keys")
    connection.getresponse().read()
    return connection.sock


def signal_nodes(number: int) -> None:
    for node in cluster.nodes:
        cluster.send_signal(node, number)


cluster, client = start_test_cluster(
    "short_pause_waiting", gateway_options="-Xms128m -Xmx128m", gateway_count=1, shard_count=1
)
client.update_policy(expiry_margin_millis=30_000)
time.sleep(2.5)
payer, payee = client.create_wallet("payer", 5000), client.create_wallet("payee")
client.settle_payments(
    0, [client.create_ticket_payment(payer, client.load_allowance(payer, 10), 0, payee, 10)]
)
filler = (
    client.create_bulk_packets([client.create_wallet("other")], 1000, "fill")
    if IS_BUDGET_MODE
    else []
)
violations, upload_size = [], 150 if IS_BUDGET_MODE else 1
for _ in range(1 if IS_BUDGET_MODE else 3):
    sockets = [open_socket() for _ in range(41 if IS_BUDGET_MODE else 1)]
    allowance = client.load_allowance(
        payer,
        300,
        serial_count=300,
        lifetime_millis=14_000 if IS_BUDGET_MODE else 5000,
        grace_millis=0,
    )
    deadline = allowance["upload_deadline_millis"] / 1000
    uploads = [
        [
            client.create_ticket_payment(
                payer, allowance, index * upload_size + offset, payee, 1
            ).packet
            for offset in range(upload_size)
        ]
        for index in range(1 if IS_BUDGET_MODE else 2)
    ]
    if IS_BUDGET_MODE:
        cluster.set_fault("gateway-0", spool_fault=SPOOL_FULL)
        signal_nodes(signal.SIGSTOP)
        for connection in sockets[1:]:
            connection.sendall(encode_request(filler))
            time.sleep(0.05)
            connection.close()
    time.sleep(deadline - 0.35 - time.time())
    signal_nodes(signal.SIGSTOP)
    if PAUSE_SECONDS:
        cluster.send_signal("gateway-0", signal.SIGSTOP)
    time.sleep(0.02)
    sockets[0].sendall(b"".join(map(encode_request, uploads)))
    margin_seconds = deadline - time.time()
    time.sleep(PAUSE_SECONDS)
    cluster.send_signal("gateway-0", signal.SIGCONT)
    time.sleep(max(0, deadline + 3.5 - time.time()))
    signal_nodes(signal.SIGCONT)
    time.sleep(30 if IS_BUDGET_MODE else 10)
    client.close_connections()
    outcomes = [count_outcomes(client.post_packets(0, upload)) for upload in uploads]
    log_message(f"margin_seconds={margin_seconds:.2f}", outcomes)
    if margin_seconds > 0.15 and any("expired" in counts for counts in outcomes):
        violations.append(f"timely uploads got {outcomes}")
report_violations(violations)
