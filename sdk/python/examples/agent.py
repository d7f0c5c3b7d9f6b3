"""An agent whose model calls and tool calls are steps. After a crash it goes on where it was, and pays for no answer twice.
It streams the model's words as they come, and a cancel stops the model in the middle of an answer.

The model here is a fake, so the program needs only `keelson dev`. To use a real one, give `Agent` a function that calls it.
"""

import asyncio
import re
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


@dataclass
class Words:
    """A piece of the model's answer in one turn. Each attempt at that begins with a mark, which has no text."""

    turn: int
    text: str | None = None


Say = Callable[[str], Awaitable[None]]
support, transcripts = keelson.Workflow("support", str, str), keelson.Streams("transcript/", Words)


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
    model: Callable[[list[Message], Say], Awaitable[Message]]

    async def think(self, key: str, ticket: str, turn: int, messages: list[Message]) -> Message:
        async def say(text: str | None) -> None:
            await keelson.checkpoint(lambda tx: transcripts.append(tx, routed(ticket), Words(turn, text)))

        await say(None)  # No earlier attempt can write after this mark.
        return await self.model(messages, say)

    async def answer(self, run: keelson.Run, question: str) -> str:
        # Only each new message is recorded. A replay builds the list again from those.
        messages = [Message("user", question)]
        for turn in range(MAX_TURNS):
            reply = await run.call("think", self.think, run.id, turn, messages, timeout=120, cancelable=True)
            if not reply.calls:
                return reply.text
            messages += reply, *await run.parallel("tools", *(partial(use_tool, call=call) for call in reply.calls))
        raise keelson.ApplicationError(f"the model has found no answer in {MAX_TURNS} turns", code="gave_up")


def routed(ticket: str) -> str:
    """Gives a name with the run's route. An id may have that in braces already, as a scheduled run's does."""
    return ticket if "{" in ticket else f"{{{ticket}}}"


async def said_so_far(client: keelson.Client, ticket: str) -> str:
    """A web page would `follow` the stream in the same way, and clear the turn at each mark."""
    turns: dict[int, str] = {}
    async for record in transcripts.read(client, routed(ticket)):
        words = record.value
        turns[words.turn] = "" if words.text is None else turns[words.turn] + words.text
    return "".join(turns.values())


async def fake_model(messages: list[Message], say: Say) -> Message:
    found = [message.text for message in messages if message.role == "tool"]
    if not found:
        return Message("model", calls=[ToolCall("track", word.strip("?")) for word in messages[0].text.split() if word.startswith("P-")])
    lost = [ToolCall("refund", text.split()[0]) for text in found if text.endswith("lost")]
    if lost and not any(message.calls == lost for message in messages):
        return Message("model", calls=lost)
    for word in re.findall(r"\S+ ?", answer := ", ".join(found)):
        await say(word)
    return Message("model", answer)


async def main() -> None:
    async with keelson.connect() as client, asyncio.TaskGroup() as tasks:
        worker = keelson.Worker(client)
        worker.handle(support, Agent(fake_model).answer)
        working = tasks.create_task(worker.run())
        await support.start(client, "ticket-1", "Where are P-12 and P-13?", if_ended="replace")
        await approval("P-13").send(client, "ticket-1", True)
        await support.result(client, "ticket-1")
        print(await said_so_far(client, "ticket-1"))
        working.cancel()


if __name__ == "__main__":
    asyncio.run(main())
