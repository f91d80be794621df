"""Relays send whole uploads above the byte budget and leave. Their uploads
wait for admission, and must all settle.

TRIGGER=close only closes the connections, TRIGGER=sigterm (default) then restarts the gateway.
TRIGGER=reset closes them with a reset. CONTROL=1 sends fewer uploads than the budget admits.
"""

import fcntl
import http.client
import os
import signal
import socket
import struct
import termios
import time
from pathlib import Path

from support.gateway_support import IS_CONTROL, encode_post, encode_upload, start_test_cluster
from support.harness import log_message, report_violations, wait_until

trigger = os.environ.get("TRIGGER", "sigterm")
RELAY_COUNT = 300 if IS_CONTROL else 650
cluster, client = start_test_cluster(
    "waiting_uploads_dropped",
    "-Xms384m -Xmx384m",
    enable_c2=True,
    node_count=1,
    gateway_count=1,
    shard_count=1,
)
seller = client.register_wallet("seller")
packets = client.create_bulk_packets([seller], 140 + 10 * RELAY_COUNT)
client.upload_packets(0, packets[:140], 30)
wait_until(lambda: client.read_funds(seller)["balance"] == 140, 20)
requests = [
    encode_post(
        "/v1/packets", encode_upload(packets[:140] + packets[140 + 10 * index : 150 + 10 * index])
    )
    for index in range(RELAY_COUNT)
]
connections = [client.connect_tls() for _ in requests]
for connection in connections:
    connection.sendall(b"GET /v1/keys HTTP/1.1\r\nHost: gateway\r\n\r\n")
    response = http.client.HTTPResponse(connection)
    response.begin()
    response.read()
    response.close()
cluster.set_fault("node-0", fsync_delay_millis=4000)
for connection, request in zip(connections, requests, strict=False):
    connection.sendall(request)
time.sleep(0.3)
unacknowledged_bytes = sum(
    struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))[0]
    for connection in connections
)
unread_bytes = sum(
    int(fields[4].split(":")[1], 16)
    for table in ("tcp", "tcp6")
    for fields in map(str.split, Path("/proc/net", table).read_text().splitlines()[1:])
    if fields[1].endswith(f":{cluster.get_gateway_port(0):04X}")
)
for connection in connections:
    if trigger == "reset":
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()
log_message(f"unacknowledged_bytes={unacknowledged_bytes}, unread_bytes={unread_bytes}")
if unacknowledged_bytes:
    raise RuntimeError("expected unacknowledged_bytes=0")
if trigger == "sigterm":
    cluster.send_signal("gateway-0", signal.SIGTERM)
    cluster.processes.pop("gateway-0").wait()
time.sleep(1)
cluster.set_fault("node-0")
cluster.start_cluster()
wait_until(lambda: client.read_funds(seller)["balance"] == len(packets), 31, 1)
missing_count = len(packets) - client.read_funds(seller)["balance"]
log_message(
    cluster.list_spool_files(),
    cluster.select_metrics(
        "gateway-0", "uploads_total|errors|discard|connections_dropped|budget_used"
    ),
)
report_violations(
    [f"{missing_count} of {10 * RELAY_COUNT} new payments never settled"] if missing_count else []
)
