"""link.py FROM TO BYTES forwards TCP unchanged. All connections share BYTES a second from the node, and a closed one uses none."""
import asyncio, sys


async def pump(reader, writer, line):
    try:
        while data := await reader.read(16384):
            if line:
                async with line:
                    await asyncio.sleep(len(data) / int(sys.argv[3]))
            writer.write(data)
            await writer.drain()
    except OSError:
        pass


async def serve(reader, writer):
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
    pumps = [asyncio.create_task(pump(reader, far_writer, None)), asyncio.create_task(pump(far_reader, writer, line))]
    await asyncio.wait(pumps, return_when=asyncio.FIRST_COMPLETED)
    for each in pumps:
        each.cancel()
    writer.close()
    far_writer.close()


async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))).serve_forever()


line = asyncio.Lock()
asyncio.run(main())
