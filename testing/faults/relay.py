"""Stands at a faulty member's peer address, and passes each call on to an honest member. It holds no key.

usage: relay.py PORT HOST:PORT...    with the honest members in order
"""

import asyncio
import contextlib
import itertools
import sys
from collections import defaultdict

port, victims = int(sys.argv[1]), [it.split(":") for it in sys.argv[2:]]
calls = defaultdict(itertools.count)


async def pipe(reader, writer, delay_seconds=0):
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            await asyncio.sleep(delay_seconds)
            writer.write(data)


async def answer(reader, writer):
    caller = writer.get_extra_info("peername")[0]
    # A member calls only those after it, and a link is two connections, which must reach the same member.
    later = list(itertools.dropwhile(lambda it: it[0] != caller, victims))[1:]
    with contextlib.suppress(OSError), contextlib.closing(writer):
        if later:
            far_reader, far_writer = await asyncio.open_connection(*later[next(calls[caller]) // 2 % len(later)])
            # Answers wait a little, so that both connections have greeted before the caller sees its mistake.
            pipes = [asyncio.create_task(it) for it in (pipe(reader, far_writer), pipe(far_reader, writer, 0.005))]
            await asyncio.wait(pipes, timeout=1, return_when=asyncio.FIRST_COMPLETED)
            for task in pipes:
                task.cancel()
            far_writer.close()


async def main():
    server = await asyncio.start_server(answer, "0.0.0.0", port)
    await server.serve_forever()


asyncio.run(main())
