"""1,000 relays each send 200 packets (4 new) to a paused gateway 7 s before the upload deadline,
and disconnect. The gateway resumes 2 s after it, and is paused again for 1.3 s (PAUSES times)
while uploads wait for its byte budget. All must settle. CONTROL=1 leaves those pauses out.
"""

import fcntl
import http.client
import os
import signal
import struct
import termios
import time

from support.clients import count_outcomes, start_test_cluster
from support.harness import IS_CONTROL, log_message, report_violations, wait_until

CONNECTION_COUNT, NEW_COUNT, COPY_COUNT = int(os.environ.get("CONNECTIONS", 1000)), 4, 196
cluster, client = start_test_cluster(
    "second_pause",
    gateway_options="-Xms256m -Xmx256m",
    gateway_count=2,
    shard_count=1,
    enable_c2=True,
)
client.update_policy(expiry_margin_millis=40_000)
time.sleep(2.5)
payee = client.create_wallet("payee")
warm_up_packets = client.create_bulk_packets([client.create_wallet("other")], 4096, "warm-up")
for offset in 3 * list(range(0, len(warm_up_packets), 100)):
    client.post_packets(0, warm_up_packets[offset : offset + 100])
issue_allowance, deadlines = client.load_allowance, []


def issue_short_allowance(*arguments, **terms):
    allowance = issue_allowance(*arguments, lifetime_millis=14_000, grace_millis=0, **terms)
    deadlines.append(allowance["upload_deadline_millis"] / 1000)
    return allowance


client.load_allowance = issue_short_allowance
connections = [
    http.client.HTTPSConnection(
        "127.0.0.1", cluster.get_gateway_port(0), context=client.contexts[0], timeout=30
    )
    for _ in range(CONNECTION_COUNT)
]
for connection in connections:
    connection.request("GET", "/v1/keys")
    connection.getresponse().read()
packets = client.create_bulk_packets([payee], CONNECTION_COUNT * NEW_COUNT)
time.sleep(max(0, min(deadlines) - 8 - time.time()))
cluster.send_signal("gateway-0", signal.SIGSTOP)
time.sleep(0.2)
for index, connection in enumerate(connections):
    upload = packets[index * NEW_COUNT : (index + 1) * NEW_COUNT] + warm_up_packets[:COPY_COUNT]
    body = struct.pack(">BH", 1, len(upload)) + b"".join(
        struct.pack(">H", len(packet)) + packet for packet in upload
    )
    connection.request("POST", "/v1/packets", body, {"Content-Type": "application/octet-stream"})
time.sleep(0.5)
unsent_count = sum(
    struct.unpack("i", fcntl.ioctl(connection.sock.fileno(), termios.TIOCOUTQ, bytes(4)))[0] > 0
    for connection in connections
)
if unsent_count or min(deadlines) - time.time() < 2:
    raise RuntimeError(
        f"expected all bytes acknowledged 2 s before the deadline; unsent_count={unsent_count}"
    )
for connection in connections:
    connection.close()
time.sleep(max(deadlines) + 2 - time.time())
cluster.send_signal("gateway-0", signal.SIGCONT)
for _ in range(0 if IS_CONTROL else int(os.environ.get("PAUSES", 6))):
    time.sleep(1)
    cluster.send_signal("gateway-0", signal.SIGSTOP)
    time.sleep(1.3)
    cluster.send_signal("gateway-0", signal.SIGCONT)
wait_until(lambda: client.fetch_funds(payee, 1)["balance"] == len(packets), 25, 1)
outcomes = count_outcomes(
    result
    for offset in range(0, len(packets), 500)
    for result in client.post_packets(1, packets[offset : offset + 500])
)
log_message(outcomes)
report_violations([f"timely uploads got {outcomes}"] if "expired" in outcomes else [])
