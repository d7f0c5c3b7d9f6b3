"""An agent whose model calls and tool calls are steps. After a crash it goes on where it was, and pays for no answer twice.

The model here is a fake, so the program needs only `keelson dev`. To use a real one, give `Agent` a function that calls it.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from datetime import timedelta
from functools import partial
from typing import Literal

import keelson

MAX_TURNS = 20


@dataclass
class ToolCall:
    tool: str
    argument: str


@dataclass
class Message:
    role: Literal["user", "model", "tool"]
    text: str = ""
    calls: list[ToolCall] = field(default_factory=list)


support = keelson.Workflow("support", str, str)


def approval(parcel: str) -> keelson.Signal[bool]:
    """Each parcel has its own, since any of the branches that wait for one signal may get it."""
    return keelson.Signal(f"approval/{parcel}", bool)


def track(key: str, parcel: str) -> str:
    return f"{parcel} is {'lost' if parcel.endswith('3') else 'on its way'}"


def refund(key: str, parcel: str) -> str:
    # A real tool would pass the key on to the payment service, which then refunds once however often it is asked.
    return f"{parcel} is refunded"


TOOLS = {"track": track, "refund": refund}


async def use_tool(run: keelson.Run, call: ToolCall) -> Message:
    if call.tool not in TOOLS:
        return Message("tool", f"there is no tool {call.tool}")
    try:
        if call.tool == "refund" and not await run.wait(approval(call.argument), timedelta(days=3)):
            return Message("tool", "the refund was refused")
        # A refund that gave up might have been paid all the same, and the model's next try would have a new key.
        attempts = None if call.tool == "refund" else 3
        return Message("tool", await run.call(call.tool, TOOLS[call.tool], call.argument, max_attempts=attempts))
    except keelson.Failure as failure:
        if failure.kind == "canceled":
            raise
        return Message("tool", f"{call.tool} has failed: {failure}")


@dataclass
class Agent:
    model: Callable[[list[Message]], Awaitable[Message]]

    async def think(self, key: str, messages: list[Message]) -> Message:
        return await self.model(messages)

    async def answer(self, run: keelson.Run, question: str) -> str:
        # Only each new message is recorded. A replay builds the list again from those.
        messages = [Message("user", question)]
        for _ in range(MAX_TURNS):
            reply = await run.call("think", self.think, messages, timeout=120)
            if not reply.calls:
                return reply.text
            messages += reply, *await run.parallel("tools", *(partial(use_tool, call=call) for call in reply.calls))
        raise keelson.ApplicationError(f"the model has found no answer in {MAX_TURNS} turns", code="gave_up")


async def fake_model(messages: list[Message]) -> Message:
    found = [message.text for message in messages if message.role == "tool"]
    if not found:
        return Message("model", calls=[ToolCall("track", word.strip("?")) for word in messages[0].text.split() if word.startswith("P-")])
    lost = [ToolCall("refund", text.split()[0]) for text in found if text.endswith("lost")]
    if lost and not any(message.calls == lost for message in messages):
        return Message("model", calls=lost)
    return Message("model", ", ".join(found))


async def main() -> None:
    async with keelson.connect() as client, asyncio.TaskGroup() as tasks:
        worker = keelson.Worker(client)
        worker.handle(support, Agent(fake_model).answer)
        working = tasks.create_task(worker.run())
        await support.start(client, "ticket-1", "Where are P-12 and P-13?", if_ended="replace")
        await approval("P-13").send(client, "ticket-1", True)
        print(await support.result(client, "ticket-1"))
        working.cancel()


if __name__ == "__main__":
    asyncio.run(main())
