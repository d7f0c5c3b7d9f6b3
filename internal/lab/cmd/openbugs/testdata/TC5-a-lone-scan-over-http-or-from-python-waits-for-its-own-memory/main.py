import asyncio, sys
import keelson

files = keelson.Keys("files/", bytes)

async def count(what, items):
    """Gives up after 30 s without an item."""
    got = 0
    try:
        while got < 100:
            async with asyncio.timeout(30):
                await anext(items)
            got += 1
    except TimeoutError:
        pass
    print(what, got, flush=True)

async def main():
    async with keelson.connect() as client:
        for i in range(100):
            await files.put(client, str(i), b"x" * 1_000_000)
        await count("scanned", files.scan(client))

asyncio.run(main())
