"""TCP proxies between servers, which stall the traffic of an isolated one."""

import asyncio
import contextlib
import multiprocessing
from enum import IntEnum
from functools import partial
from typing import Any, NamedTuple


class Mode(IntEnum):
    """A link uses the higher mode of its two servers."""

    FORWARD = 0
    STALL = 1
    DISCARD = 2


class Link(NamedTuple):
    """The connections from one server to a node. Servers are identified by index."""

    client_index: int
    node_index: int
    proxy_port: int
    node_port: int


class Proxies:
    """Runs in its own process, so that the load's threads do not delay Raft heartbeats."""

    def __init__(self, host: str, links: list[Link], server_count: int) -> None:
        context = multiprocessing.get_context("spawn")
        self._modes = context.RawArray("b", server_count)
        self._process = context.Process(
            target=run_proxies, args=(host, links, self._modes), daemon=True
        )
        self._process.start()

    def set_mode(self, server_index: int, mode: Mode) -> None:
        self._modes[server_index] = mode

    def close(self) -> None:
        self._process.kill()
        self._process.join()


def run_proxies(host: str, links: list[Link], modes: Any) -> None:
    def get_mode(link: Link) -> Mode:
        return Mode(max(modes[link.client_index], modes[link.node_index]))

    async def copy_stream(
        link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while content := await reader.read(1 << 16):
                while (mode := get_mode(link)) == Mode.STALL:
                    await asyncio.sleep(0.05)
                if mode == Mode.DISCARD:
                    return
                writer.write(content)
                await writer.drain()

    async def forward_connection(
        link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            node_reader, node_writer = await asyncio.open_connection(host, link.node_port)
            await asyncio.gather(
                copy_stream(link, reader, node_writer), copy_stream(link, node_reader, writer)
            )

    async def serve_link(link: Link) -> None:
        handler = partial(forward_connection, link)
        await (await asyncio.start_server(handler, host, link.proxy_port)).serve_forever()

    async def serve_links() -> None:
        await asyncio.gather(*map(serve_link, links))

    asyncio.run(serve_links())
