import asyncio
import contextlib

import pytest

import keelson
from keelson._wire import Request, Response


@pytest.fixture
async def client(keelson_node):
    async with keelson.connect() as client:
        yield client


@contextlib.contextmanager
def refused(code, match=None, unknown=False):
    with pytest.raises(keelson.KeelsonError, match=match) as caught:
        yield
    assert (caught.value.code, caught.value.outcome_unknown) == (code, unknown)


async def eventually(ask, wanted):
    async with asyncio.timeout(180):
        while await ask() != wanted:  # noqa: ASYNC110
            await asyncio.sleep(0.02)


@contextlib.asynccontextmanager
async def running(work):
    async with asyncio.TaskGroup() as tasks:
        yield (task := tasks.create_task(work))
        task.cancel()


flow = keelson.Workflow("flow", None, str)


def working(client, code, **options):
    worker = keelson.Worker(client, **options)
    worker.handle(flow, lambda run, _: code(run))
    return running(worker.run())


async def execute(client, code, **options):
    async with working(client, code, **options), asyncio.timeout(180):
        return await flow.execute(client, "r", None)


async def await_status(client, status, run_id="r"):
    async def ask():
        return (await client.runs.describe(run_id)).status

    await eventually(ask, status)


async def await_block(client, why):
    async def ask():
        info = await client.runs.describe("r")
        assert not info.ended_at, info
        return info.failure is not None and info.failure.kind == "panic" and why in str(info.failure)

    await eventually(ask, True)


class Proxy:
    """Stands before the node. It hangs up in place of a response for which `loses` is true."""

    def __init__(self, node):
        self.node, self.loses, self.links = node, lambda request, response: False, []
        self.sees, self.heads = lambda request: None, []
        self.delays = lambda response: 0

    async def serve(self, from_client, to_client):
        self.links.append(asyncio.current_task())
        requests = {}

        def note(request):
            self.sees(request)
            requests.setdefault(request.tag, request)

        def judge(response):
            for node in response.layout.nodes:
                node.addr = self.addr
            if self.loses(requests.get(response.tag, Request()), response):
                raise ConnectionError

        async def carry(source, sink, kind, look):
            self.heads.append(await source.readuntil(b"\r\n\r\n"))
            sink.write(self.heads[-1])
            while True:
                look(message := kind.FromString(await source.readexactly(int.from_bytes(await source.readexactly(4)))))
                if kind is Response and (seconds := self.delays(message)):
                    await asyncio.sleep(seconds)
                sink.write(message.ByteSize().to_bytes(4) + message.SerializeToString())

        with contextlib.suppress(ExceptionGroup), contextlib.closing(to_client):
            from_node, to_node = await asyncio.open_connection(*self.node.split(":"))
            with contextlib.closing(to_node):
                async with asyncio.TaskGroup() as both:
                    both.create_task(carry(from_client, to_node, Request, note))
                    both.create_task(carry(from_node, to_client, Response, judge))


@pytest.fixture
async def proxy(keelson_node):
    proxy = Proxy(keelson_node)
    async with await asyncio.start_server(proxy.serve, "127.0.0.1", 0) as server:
        proxy.addr = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        yield proxy
        await asyncio.gather(*proxy.links)
