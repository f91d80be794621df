"""Each node sends at most 10,000 bytes a second to each other node, so the entry of one upload of
1,000 payments needs about 18 s. They must settle in 30 s, with one election at most.
CONTROL=1 leaves the limit out.
"""

import asyncio
import contextlib
import multiprocessing
import signal
import time

import proxies
from support.clients import ScriptClient, poll_verdict
from support.clusters import ProxiedCluster
from support.harness import (
    BASE_PORT,
    IS_CONTROL,
    OFFPAY,
    create_run_directory,
    log_message,
    report_violations,
)

BYTES_PER_SECOND = 10_000
SEGMENT_BYTES = 500
NODE_COUNT = 3
is_limited = multiprocessing.RawValue("b", 0)


def run_proxies(_host: str, links: list[proxies.Link], *_modes: object) -> None:
    """The connections between two nodes share each direction's rate, segment by segment."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    locks: dict[tuple[int, int], asyncio.Lock] = {}

    async def copy_stream(
        direction: tuple[int, int], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        lock = locks.setdefault(direction, asyncio.Lock())
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while content := await reader.read(SEGMENT_BYTES):
                if is_limited.value and max(direction) < NODE_COUNT:
                    async with lock:
                        await asyncio.sleep(len(content) / BYTES_PER_SECOND)
                writer.write(content)
                await writer.drain()

    async def serve_link(client: int, node: int, proxy_port: int, node_port: int) -> None:
        async def forward_connection(
            reader: asyncio.StreamReader, writer: asyncio.StreamWriter
        ) -> None:
            with contextlib.suppress(OSError), contextlib.closing(writer):
                node_reader, node_writer = await asyncio.open_connection("127.0.0.1", node_port)
                await asyncio.gather(
                    copy_stream((client, node), reader, node_writer),
                    copy_stream((node, client), node_reader, writer),
                )

        server = await asyncio.start_server(forward_connection, "127.0.0.1", proxy_port)
        await server.serve_forever()

    async def serve_links() -> None:
        await asyncio.gather(*(serve_link(*link[:4]) for link in links))

    asyncio.run(serve_links())


def read_term() -> float:
    metrics = [cluster.read_metrics(node) for node in cluster.nodes]
    return max(values.get('offpay_shard_term{shard="0"}', 0) for values in metrics)


proxies.run_proxies = run_proxies
directory = create_run_directory("thin_links_cause_elections") / "cluster"
cluster = ProxiedCluster(OFFPAY, directory, BASE_PORT, gateway_count=1, shard_count=1)
cluster.start_cluster()
client = ScriptClient(cluster)
payer, payee = client.create_wallet("payer", 1000), client.create_wallet("payee")
allowance = client.load_allowance(payer, 1000, serial_count=1000)
payments = [
    client.create_ticket_payment(payer, allowance, index, payee, 1) for index in range(1000)
]
time.sleep(5)
first_term = read_term()
if not first_term:
    raise RuntimeError("no node reports its term")
is_limited.value = not IS_CONTROL
start_time = time.time()
client.post_packets(0, [payment.packet for payment in payments], 30)
outcome, _ = poll_verdict(client, payments[-1], 120)
duration_seconds = time.time() - start_time
election_count = read_term() - first_term
summary = (
    f"a payment is {outcome} after {duration_seconds:.0f} s and {election_count:.0f} elections"
)
log_message(summary)
report_violations([summary] if election_count > 1 or duration_seconds > 30 else [])
