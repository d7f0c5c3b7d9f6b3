import asyncio

import pytest
from agent import Agent, Message, Say, approval, fake_model, said_so_far, support

import keelson


def test_a_new_worker_goes_on_without_asking_the_model_again(keelson_node: str) -> None:
    prompts: list[int] = []

    async def model(messages: list[Message], say: Say) -> Message:
        prompts.append(len(messages))
        return await fake_model(messages, say)

    async def work(client: keelson.Client, waiting: asyncio.Event) -> None:
        worker = keelson.Worker(client, observe=lambda step: waiting.set() if step.phase == "waiting" else None)
        worker.handle(support, Agent(model).answer)
        await worker.run()

    async def scenario() -> None:
        async with keelson.connect() as client, asyncio.TaskGroup() as tasks:
            await support.start(client, "ticket", "Where are P-12 and P-13?")
            first = tasks.create_task(work(client, waiting := asyncio.Event()))
            await waiting.wait()
            first.cancel()
            await asyncio.wait([first])
            prompts.clear()

            second = tasks.create_task(work(client, waiting))
            await approval("P-13").send(client, "ticket", True)
            assert await support.result(client, "ticket") == "P-12 is on its way, P-13 is lost, P-13 is refunded"
            assert set(prompts) == {6}
            second.cancel()

    asyncio.run(scenario())


def test_only_the_approved_parcel_is_refunded(keelson_node: str) -> None:
    async def scenario() -> None:
        async with keelson.connect() as client, asyncio.TaskGroup() as tasks:
            await support.start(client, "ticket", "Where are P-3 and P-13?")
            await approval("P-13").send(client, "ticket", True)
            await approval("P-3").send(client, "ticket", False)
            worker = keelson.Worker(client)
            worker.handle(support, Agent(fake_model).answer)
            working = tasks.create_task(worker.run())
            assert (await support.result(client, "ticket")).endswith("the refund was refused, P-13 is refunded")
            working.cancel()

    asyncio.run(scenario())


def test_an_answer_that_breaks_off_is_not_garbled_and_a_cancel_stops_the_model(keelson_node: str) -> None:
    async def scenario() -> None:
        attempts, speaking = iter(["It is lo", "It is on its way"]), asyncio.Event()

        async def model(messages: list[Message], say: Say) -> Message:
            await say(text := next(attempts))
            if text.endswith("way"):
                speaking.set()
                await asyncio.Event().wait()
            raise ConnectionError

        async with keelson.connect() as client, asyncio.TaskGroup() as tasks:
            worker = keelson.Worker(client)
            worker.handle(support, Agent(model).answer)
            working = tasks.create_task(worker.run())
            await support.start(client, "ticket", "Where is P-12?")
            await speaking.wait()
            assert await said_so_far(client, "ticket") == "It is on its way"
            await client.runs.cancel("ticket")
            with pytest.raises(keelson.Failure) as caught:
                await support.result(client, "ticket")
            assert caught.value.kind == "canceled"
            working.cancel()

    asyncio.run(scenario())
