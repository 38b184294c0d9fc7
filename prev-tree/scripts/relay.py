"""relay.py ROUND_TRIP_MS FROM TO: passes connections on between two loopback ports, and delays each direction."""

import asyncio
import contextlib
import selectors
import sys


async def forward(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float) -> None:
    later = asyncio.get_running_loop().call_later
    with contextlib.suppress(OSError):
        while chunk := await reader.read(1 << 20):
            later(delay_s, writer.write, chunk)
    later(delay_s, writer.close)


async def serve(delay_s: float, port: int, target: int) -> None:
    async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", target)
        except OSError:
            writer.close()
            return
        await asyncio.gather(forward(reader, far_writer, delay_s), forward(far_reader, writer, delay_s))

    await (await asyncio.start_server(join, "127.0.0.1", port)).serve_forever()


if __name__ == "__main__":
    round_trip_ms, source, target = sys.argv[1:]
    # The default, epoll, rounds each wait up to a millisecond.
    loop = asyncio.SelectorEventLoop(selectors.SelectSelector())
    loop.run_until_complete(serve(float(round_trip_ms) / 2e3, int(source), int(target)))
