"""TCP proxies between servers, which stall or delay the traffic of a faulty one."""

import asyncio
import contextlib
import multiprocessing
import time
from enum import IntEnum
from functools import partial
from typing import Any, NamedTuple

DELAY_S = 0.2
MAX_QUEUED_CHUNKS = 256


class Mode(IntEnum):
    """A link uses the higher mode of its two servers."""

    FORWARD = 0
    DELAY_SENT = 1
    STALL_GATEWAY_LINKS = 2
    STALL = 3
    DISCARD = 4


class Link(NamedTuple):
    """The connections from one server to a node. Servers are identified by index."""

    client_index: int
    node_index: int
    proxy_port: int
    node_port: int
    is_from_gateway: bool


class Proxies:
    """Runs in its own process, so that the load's threads do not delay Raft heartbeats."""

    def __init__(
        self, host: str, links: list[Link], server_count: int, start_method: str = "spawn"
    ) -> None:
        context: Any = multiprocessing.get_context(start_method)
        self._modes = context.RawArray("b", server_count)
        self._cuts = [context.RawArray("b", server_count) for _ in range(server_count)]
        self._process = context.Process(
            target=run_proxies, args=(host, links, self._modes, self._cuts), daemon=True
        )
        self._process.start()

    def set_mode(self, server_index: int, mode: Mode) -> None:
        self._modes[server_index] = mode

    def set_cut(self, sender_index: int, receiver_index: int, is_cut: bool) -> None:
        """Stalls the bytes of one direction, whichever server opened the connection."""
        self.set_link_mode(sender_index, receiver_index, Mode.STALL if is_cut else Mode.FORWARD)

    def set_link_mode(self, sender_index: int, receiver_index: int, mode: Mode) -> None:
        self._cuts[sender_index][receiver_index] = mode

    def close(self) -> None:
        self._process.kill()
        self._process.join()


def run_proxies(host: str, links: list[Link], modes: Any, cuts: Any) -> None:
    def get_mode(link: Link, sender_index: int) -> Mode:
        mode = Mode(max(modes[link.client_index], modes[link.node_index]))
        if cut := cuts[sender_index][link.client_index + link.node_index - sender_index]:
            return max(mode, Mode(cut))
        return Mode.STALL if mode == Mode.STALL_GATEWAY_LINKS and link.is_from_gateway else mode

    async def copy_stream(
        link: Link, sender_index: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(MAX_QUEUED_CHUNKS)

        async def read_chunks() -> None:
            with contextlib.suppress(OSError):
                while content := await reader.read(1 << 16):
                    delay_s = DELAY_S if modes[sender_index] == Mode.DELAY_SENT else 0
                    await chunks.put((time.monotonic() + delay_s, content))
            await chunks.put((0, b""))

        reading = asyncio.create_task(read_chunks())
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while (chunk := await chunks.get())[1]:
                due_s, content = chunk
                await asyncio.sleep(due_s - time.monotonic())
                while (mode := get_mode(link, sender_index)) == Mode.STALL:
                    await asyncio.sleep(0.05)
                if mode == Mode.DISCARD:
                    break
                writer.write(content)
                await writer.drain()
        reading.cancel()

    async def forward_connection(
        link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            node_reader, node_writer = await asyncio.open_connection(host, link.node_port)
            await asyncio.gather(
                copy_stream(link, link.client_index, reader, node_writer),
                copy_stream(link, link.node_index, node_reader, writer),
            )

    async def serve_link(link: Link) -> None:
        handler = partial(forward_connection, link)
        await (await asyncio.start_server(handler, host, link.proxy_port)).serve_forever()

    async def serve_links() -> None:
        await asyncio.gather(*map(serve_link, links))

    asyncio.run(serve_links())
