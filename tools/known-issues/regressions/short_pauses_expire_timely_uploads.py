"""A gateway that keeps pausing for under 1 s falls behind with its sockets. Uploads that its kernel
has acknowledged before their deadline must settle nonetheless.

It depends on the machine's speed. CONTROL=1 pauses the gateway once instead.
"""

import fcntl
import http.client
import signal
import struct
import termios
import time

from support.clients import count_outcomes, start_test_cluster
from support.harness import IS_CONTROL, report_violations, wait_until

CONNECTION_COUNT = 800
cluster, client = start_test_cluster("short_pauses", gateway_count=2, shard_count=1)
client.update_policy(expiry_margin_millis=20_000)
time.sleep(2.5)
payer, payee = client.create_wallet("payer", 1000), client.create_wallet("payee")
filler = client.create_bulk_packets([client.create_wallet("other")], 95, "filler")
client.post_packets(0, filler)
connections = []
for _ in range(CONNECTION_COUNT):
    port, context = cluster.get_gateway_port(0), client.contexts[0]
    connections.append(http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=30))
    connections[-1].request("GET", "/v1/keys")
    connections[-1].getresponse().read()
allowance = client.load_allowance(
    payer, CONNECTION_COUNT, serial_count=CONNECTION_COUNT, lifetime_millis=8_000, grace_millis=0
)
deadline = allowance["upload_deadline_millis"] / 1000
packets = [
    client.create_ticket_payment(payer, allowance, offset, payee, 1).packet
    for offset in range(CONNECTION_COUNT)
]
records = [struct.pack(">H", len(packet)) + packet for packet in filler + packets]
prefix = struct.pack(">BH", 1, len(filler) + 1) + b"".join(records[: len(filler)])


def resume_briefly():
    if not IS_CONTROL:
        cluster.send_signal("gateway-0", signal.SIGCONT)
        time.sleep(0.02)
        cluster.send_signal("gateway-0", signal.SIGSTOP)


time.sleep(max(0, deadline - 1 - time.time()))
cluster.send_signal("gateway-0", signal.SIGSTOP)
for connection, record in zip(connections, records[len(filler) :], strict=True):
    connection.request("POST", "/v1/packets", prefix + record)
time.sleep(0.25)
unsent_count = sum(
    fcntl.ioctl(connection.sock, termios.TIOCOUTQ, bytes(4)) != bytes(4)
    for connection in connections
)
if unsent_count or deadline - time.time() < 0.3:
    raise RuntimeError(f"expected all uploads to arrive in time; unsent_count={unsent_count}")
while time.time() < deadline + 3:
    resume_briefly()
    time.sleep(0.5)
cluster.send_signal("gateway-0", signal.SIGCONT)
wait_until(lambda: client.fetch_funds(payee, 1)["balance"] == len(packets), 20, 1)
outcomes = count_outcomes(client.post_packets(1, packets))
report_violations([f"timely uploads got {outcomes}"] if "expired" in outcomes else [])
