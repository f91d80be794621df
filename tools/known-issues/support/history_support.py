"""Extends fault_harness.py with link proxies, per-server boot ids, sync messages, datagrams,
hang-ups and feed reads.
"""

import asyncio
import atexit
import contextlib
import json
import multiprocessing
import os
import signal
import struct
import time
from pathlib import Path

from support import fault_harness
from support.fault_harness import OFFPAY, FaultCluster, TicketClient
from support.harness import (
    bind_message,
    create_run_directory,
    encode_public_key,
    get_time_millis,
    sign_message,
    wait_until,
)

BASE_PORT = int(os.environ.get("BASE_PORT", 10000))
IS_CONTROL = os.environ.get("CONTROL") == "1"
FORWARD, DELAY, STALL, RESET = range(4)
# Each server reads its boot id from FAULT_CONTROL.boot if that file exists, as on separate
# machines.
fault_harness.FAULT_LIBRARY_SOURCE += (
    Path(__file__).with_name("history_fault_library.c").read_text()
)


def run_proxies(links, modes):
    """links holds (client_index, node_index, proxy_port, node_port); modes[sender * 16 +
    receiver] is the mode of one direction.
    """
    signal.signal(signal.SIGTERM, signal.SIG_DFL)

    async def copy_stream(mode_index, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while content := await reader.read(1 << 18):
                if modes[mode_index] == DELAY:
                    await asyncio.sleep(0.1)
                while modes[mode_index] == STALL:
                    await asyncio.sleep(0.05)
                if modes[mode_index] == RESET:
                    break
                writer.write(content)
                await writer.drain()

    async def serve_link(client_index, node_index, proxy_port, node_port):
        async def forward_connection(reader, writer):
            with contextlib.suppress(OSError), contextlib.closing(writer):
                node_reader, node_writer = await asyncio.open_connection("127.0.0.1", node_port)
                await asyncio.gather(
                    copy_stream(client_index * 16 + node_index, reader, node_writer),
                    copy_stream(node_index * 16 + client_index, node_reader, writer),
                )

        await (
            await asyncio.start_server(forward_connection, "127.0.0.1", proxy_port)
        ).serve_forever()

    async def serve_links():
        await asyncio.gather(*(serve_link(*link) for link in links))

    asyncio.run(serve_links())


class ProxiedCluster(FaultCluster):
    """Routes each server's connections to nodes through a proxy. Uses ports base_port to
    base_port + 99.
    """

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.servers, self.link_modes, links = (
            self.nodes + self.gateways,
            multiprocessing.RawArray("b", 256),
            [],
        )
        for client_index, name in enumerate(self.servers):
            path = self.directory / name / f"{name.split('-')[0]}.json"
            config = json.loads(path.read_text())
            config["peer_addresses"] = {}
            for node_index in range(len(self.nodes)):
                if node_index != client_index:
                    links.append(
                        (
                            client_index,
                            node_index,
                            self.base_port + 40 + len(links),
                            self.base_port + 2 * node_index,
                        )
                    )
                    config["peer_addresses"][node_index] = f"127.0.0.1:{links[-1][2]}"
            path.write_text(json.dumps(config))
        self.proxy_process = multiprocessing.get_context("fork").Process(
            target=run_proxies, args=(links, self.link_modes), daemon=True
        )
        self.proxy_process.start()
        atexit.register(self.proxy_process.kill)


def assign_boot_id(cluster, name):
    import uuid

    (cluster.directory / f"{name}.fault.boot").write_text(f"{uuid.uuid4()}\n")


def delete_recovery_records(cluster, node):
    """A reboot empties /dev/shm."""
    for path in cluster.recovery_directory.glob(f"{node}-group-*"):
        path.unlink()


def require_condition(predicate, timeout_seconds, description):
    if not wait_until(predicate, timeout_seconds):
        raise RuntimeError(f"expected within {timeout_seconds} s: {description}")


def encode_packets(packets):
    return (
        b"\1"
        + struct.pack(">H", len(packets))
        + b"".join(struct.pack(">H", len(packet)) + packet for packet in packets)
    )


def encode_optional(content):
    return b"\1" + content if content else b"\0"


class SyncClient(TicketClient):
    def encode_sync_request(
        self, packets, token_count=0, wallet=None, balance_read=0, holdings=b"", token=None
    ):
        section = b""
        if wallet:
            claims = bytes.fromhex(wallet.wallet_id) + struct.pack(
                ">65sq?B",
                encode_public_key(wallet.key),
                get_time_millis() + 300_000,
                True,
                balance_read,
            )
            body = encode_optional(token[0] if token else b"") + encode_optional(holdings) + claims
            section = (
                claims + sign_message(wallet.key, bind_message(self.bank_id, "sync", body)) + b"\0"
            )
        request = (
            encode_packets(packets)
            + bytes([token_count])
            + encode_optional(holdings)
            + encode_optional(section)
        )
        padding_length = max(0, 1200 - 47 - 2 - len(request)) if token else 0
        return request + struct.pack(">H", padding_length) + bytes(padding_length)


def start_scenario(name, payment_count, cluster_class=ProxiedCluster, shard_count=1):
    """Starts 3 nodes and 2 gateways. Returns the cluster, a client and a function that creates
    payments of a new allowance on shard 0.
    """
    directory = create_run_directory(name)
    cluster = cluster_class(OFFPAY, directory / "cluster", BASE_PORT, 3, 2, shard_count)
    cluster.start_cluster()
    client = SyncClient(cluster, directory / "history.jsonl")
    client.update_policy()
    time.sleep(2.5)
    payer, payee = (
        client.register_wallet_on_shard("payer", 0, 1_000_000),
        client.register_wallet("payee"),
    )

    def create_payments(count=payment_count, **terms):
        allowance = client.issue_allowance(payer, 10 * count, serial_count=count, **terms)
        return [
            client.create_ticket_payment(payer, allowance, offset, payee, 10)
            for offset in range(count)
        ]

    for gateway in range(2):
        client.settle_payments(gateway, create_payments(20))
    return cluster, client, create_payments
