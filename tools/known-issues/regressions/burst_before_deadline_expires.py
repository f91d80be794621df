"""No fault. 2,000 relays each send 200 packets (2 new) to a gateway with one core, and
disconnect. Its kernel has acknowledged every byte 1.2 s before the upload deadline, so all must
settle. CONTROL=1 moves the deadline 30 s later.
"""

import fcntl
import http.client
import os
import struct
import termios
import time

from support.clients import count_outcomes, start_test_cluster
from support.harness import IS_CONTROL, log_message, report_violations, wait_until

CONNECTION_COUNT, NEW_COUNT, COPY_COUNT = int(os.environ.get("CONNECTIONS", 2000)), 2, 198
cluster, client = start_test_cluster(
    "burst_before_deadline", gateway_count=2, shard_count=1, enable_c2=True, gateway_core_count=1
)
client.update_policy(expiry_margin_millis=30_000)
time.sleep(2.5)
payee = client.create_wallet("payee")
copies = client.create_bulk_packets([client.create_wallet("other")], 4096, "warm-up")
for offset in range(0, len(copies), 200):
    client.post_packets(0, copies[offset : offset + 200])
connections = [
    http.client.HTTPSConnection(
        "127.0.0.1", cluster.get_gateway_port(0), context=client.contexts[0], timeout=30
    )
    for _ in range(CONNECTION_COUNT)
]
for connection in connections:
    connection.request("GET", "/v1/keys")
    connection.getresponse().read()
issue_allowance, deadlines, extra_seconds = client.load_allowance, [], 30 * IS_CONTROL


def issue_short_allowance(*arguments, **terms):
    allowance = issue_allowance(
        *arguments, lifetime_millis=1000 * (12 + extra_seconds), grace_millis=0, **terms
    )
    deadlines.append(allowance["upload_deadline_millis"] / 1000 - extra_seconds)
    return allowance


def encode_request(upload):
    body = struct.pack(">BH", 1, len(upload)) + b"".join(
        struct.pack(">H", len(packet)) + packet for packet in upload
    )
    return (
        b"POST /v1/packets HTTP/1.1\r\nHost: localhost\r\n"
        b"Content-Type: application/octet-stream\r\nContent-Length: %d\r\n\r\n" % len(body) + body
    )


client.load_allowance = issue_short_allowance
packets = client.create_bulk_packets([payee], CONNECTION_COUNT * NEW_COUNT)
requests = [
    encode_request(packets[index * NEW_COUNT : (index + 1) * NEW_COUNT] + copies[:COPY_COUNT])
    for index in range(CONNECTION_COUNT)
]
time.sleep(max(0, min(deadlines) - 2.2 - time.time()))
sent_count = 0
while sent_count < CONNECTION_COUNT and time.time() < min(deadlines) - 1.4:
    connections[sent_count].sock.sendall(requests[sent_count])
    sent_count += 1
time.sleep(max(0, min(deadlines) - 1.3 - time.time()))
indexes = [
    index
    for index in range(sent_count)
    if fcntl.ioctl(connections[index].sock.fileno(), termios.TIOCOUTQ, bytes(4)) == bytes(4)
]
margin_seconds = min(deadlines) - time.time()
log_message(
    f"sent_count={sent_count} acknowledged_count={len(indexes)} margin_seconds={margin_seconds:.2f}"
)
if margin_seconds < 1.1 or len(indexes) < CONNECTION_COUNT // 4:
    raise RuntimeError("expected a quarter of the uploads acknowledged 1.1 s before the deadline")
for connection in connections:
    connection.close()
delivered = [
    packet for index in indexes for packet in packets[index * NEW_COUNT : (index + 1) * NEW_COUNT]
]
wait_until(lambda: client.fetch_funds(payee, 1)["balance"] == sent_count * NEW_COUNT, 30, 1)
log_message("balance", client.fetch_funds(payee, 1)["balance"], "of", sent_count * NEW_COUNT)
outcomes = count_outcomes(
    result
    for offset in range(0, len(delivered), 500)
    for result in client.post_packets(1, delivered[offset : offset + 500])
)
log_message(outcomes)
report_violations([f"timely uploads got {outcomes}"] if "expired" in outcomes else [])
