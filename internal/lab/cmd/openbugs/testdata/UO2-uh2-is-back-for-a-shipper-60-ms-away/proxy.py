"""Distance for failures: proxy.py SECONDS passes ports 7521 and 7523 on to nodes 1 and 3. A refusal takes so long to come back, as over a link with that round trip."""
import asyncio, sys


async def copy(reader, writer):
    try:
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    writer.close()


async def serve(reader, writer):
    await asyncio.sleep(float(sys.argv[1]))
    try:
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] - 100)
    except OSError:
        return writer.transport.abort()
    await asyncio.gather(copy(reader, node_writer), copy(node_reader, writer))


async def main():
    await asyncio.gather(*[(await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever() for port in (7521, 7523)])


asyncio.run(main())
