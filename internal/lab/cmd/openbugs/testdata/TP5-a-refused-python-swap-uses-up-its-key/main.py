import asyncio, os, subprocess
import keelson

loads = keelson.Keys("loads/", dict)

async def main():
    async with keelson.connect() as client:
        subprocess.run(["keelson", "kv", "put", "loads/7", '{"state": "open"}'], check=True)
        try:
            await loads.put(client, "7", {"state": "booked"}, if_value={"state": "open"}, idempotency_key="book-7")
        except keelson.KeelsonError as error:
            print(error)
        try:
            version = (await loads.lookup(client, "7")).version
            await loads.put(client, "7", {"state": "booked"}, if_version=version, idempotency_key="book-7" + os.environ["CONTROL"])
            print("booked")
        except keelson.KeelsonError as error:
            print(error)

asyncio.run(main())
