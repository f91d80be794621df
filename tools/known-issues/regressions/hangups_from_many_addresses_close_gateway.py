"""Junk uploads that hang up, each from a new address of many networks, must not close a gateway
to other new connections.

NETWORK_COUNT and ADDRESS_COUNT limit the loopback addresses. CONTROL=1 sends from one address.
"""

import contextlib
import ipaddress
import itertools
import os
import socket
import struct
import threading
import time

from support.clients import start_test_cluster
from support.harness import IS_CONTROL, log_message, report_violations

ADDRESS_COUNT = 1 if IS_CONTROL else int(os.environ.get("ADDRESS_COUNT", "1000000"))
NETWORK_COUNT = int(os.environ.get("NETWORK_COUNT", "250"))
FLOOD_SECONDS = int(os.environ.get("FLOOD_SECONDS", "20"))
PACKET_COUNT = 1000
PROBE_COUNT = 40
FIRST_ADDRESS = ipaddress.ip_address("127.1.0.1")

cluster, client = start_test_cluster(
    "hangups_from_many_addresses_close_gateway", node_count=1, gateway_count=1, shard_count=1
)
seller = client.create_wallet("seller")
template = client.create_bulk_packets([seller], 1, use_tickets=False)[0]
gateway_address = ("127.0.0.1", cluster.get_gateway_port(0))
connection_numbers = itertools.count()
is_finished = threading.Event()


def send_hangups() -> None:
    while not is_finished.wait(0.02):
        host_index, network_index = divmod(next(connection_numbers) % ADDRESS_COUNT, NETWORK_COUNT)
        source = str(FIRST_ADDRESS + (network_index << 16) + host_index)
        with (
            contextlib.suppress(OSError),
            socket.create_connection(gateway_address, 5, (source, 0)) as plain,
            client.contexts[0].wrap_socket(plain, server_hostname="127.0.0.1") as connection,
        ):
            body = struct.pack(">BH", 1, PACKET_COUNT) + b"".join(
                struct.pack(">H", len(template)) + template[:-16] + os.urandom(16)
                for _ in range(PACKET_COUNT)
            )
            head = f"POST /v1/packets HTTP/1.1\r\nHost: a\r\nContent-Length: {len(body)}\r\n\r\n"
            connection.sendall(head.encode() + body)


def is_served() -> bool:
    time.sleep(0.25)
    with (
        contextlib.suppress(OSError),
        socket.create_connection(gateway_address, 5) as plain,
        client.contexts[0].wrap_socket(plain, server_hostname="127.0.0.1") as connection,
    ):
        connection.sendall(b"GET /v1/keys HTTP/1.1\r\nHost: gateway\r\n\r\n")
        return bool(connection.recv(12) == b"HTTP/1.1 200")
    return False


for _ in range(4):
    threading.Thread(target=send_hangups, daemon=True).start()
time.sleep(FLOOD_SECONDS)
served_count = sum(is_served() for _ in range(PROBE_COUNT))
is_finished.set()
log_message(f"served_count={served_count}", cluster.select_metrics("gateway-0", "uploads_total"))
report_violations(
    [f"only {served_count} of {PROBE_COUNT} new connections of another client were served"]
    if served_count < 0.75 * PROBE_COUNT
    else []
)
