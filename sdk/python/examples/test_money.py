"""Each example that moves money or stock is canceled at each moment in turn, while its worker is replaced at all of them."""

import asyncio
import inspect
import sys
import uuid
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from datetime import UTC, datetime
from types import ModuleType
from typing import Any

import agent
import orders
import tidewell

import keelson


@dataclass
class Upset:
    client: keelson.Client
    moment: int
    seen: set[tuple[str, str]] = field(default_factory=set)

    async def finish(self, workflow: keelson.Workflow[Any, Any], code: Callable[[keelson.Run, Any], Awaitable[Any]]) -> bool:
        """Tells whether the run "r" has completed. Otherwise it has been canceled."""
        async with asyncio.TaskGroup() as tasks:
            working = tasks.create_task(self._work(workflow, code))
            try:
                await workflow.result(self.client, "r")
            except keelson.Failure as failure:
                if failure.kind != "canceled":
                    raise
                return False
            finally:
                working.cancel()
        return True

    async def answer(self, name: str) -> None:
        """A service calls this when it has acted. Its first answer never reaches the worker."""
        if self._reach(name, "acted"):
            await asyncio.Event().wait()

    def _reach(self, name: str, phase: str) -> bool:
        if is_new := phase != "replayed" and (name, phase) not in self.seen:
            self.seen.add((name, phase))
            self._crash.set()
        return is_new

    async def _work(self, workflow: keelson.Workflow[Any, Any], code: Callable[[keelson.Run, Any], Awaitable[Any]]) -> None:
        while True:
            self._crash = asyncio.Event()
            worker = keelson.Worker(self.client, stop_timeout=0.001, observe=lambda step: self._reach(step.name, step.phase))
            worker.handle(workflow, code)
            async with asyncio.TaskGroup() as tasks:
                working = tasks.create_task(worker.run())
                await self._crash.wait()
                working.cancel()
            try:
                if len(self.seen) >= self.moment:
                    await self.client.runs.cancel("r")
            except keelson.KeelsonError as error:
                if error.code != "run_ended":
                    raise


def at_each_moment(story: Callable[[keelson.Client, Upset], Awaitable[None]]) -> None:
    async def play(moment: int) -> int:
        async with keelson.connect(namespace=uuid.uuid4().hex) as client:
            await story(client, upset := Upset(client, moment))
            return len(upset.seen)

    async def play_all() -> None:
        moments = await play(sys.maxsize)
        assert moments > 4
        await asyncio.gather(*(play(moment + 1) for moment in range(moments)))

    asyncio.run(play_all())


def copy_of(example: ModuleType) -> Any:
    """Stories that run side by side each put their own services in it."""
    copy = ModuleType(example.__name__)
    exec(inspect.getsource(example), vars(copy))
    return copy


def test_a_booking_keeps_money_and_pallets_only_if_it_is_paid(keelson_node: str) -> None:
    async def story(client: keelson.Client, upset: Upset) -> None:
        ledger: set[str] = set()

        async def enter(what: str) -> None:
            ledger.add(what)
            await upset.answer(what)

        service = tidewell.Service(lambda *_: enter("charge"), lambda *_: enter("refund"), lambda order: [order.manifest])
        for truck in "{a}", "{b}":
            await tidewell.capacity.put(client, truck, 5)
        await tidewell.booking.start(client, "r", tidewell.Order("o1", "acme", ["a", "b"], 3, datetime.now(UTC), b"anvils"))
        paid = await upset.finish(tidewell.booking, service.book)
        assert (ledger == {"charge"}) == paid
        assert [await tidewell.capacity.get(client, truck) for truck in ("{a}", "{b}")] == [2 if paid else 5] * 2

    at_each_moment(story)


def test_an_order_keeps_its_stock_only_if_its_parcel_is_on_its_way(keelson_node: str) -> None:
    async def story(client: keelson.Client, upset: Upset) -> None:
        told: set[str] = set()

        async def ship(key: str, basket: orders.Basket, payer: str) -> str:
            told.add("ship")
            await upset.answer("ship")
            return "shipped"

        async def recall(key: str, order_id: str) -> None:
            told.add("recall")
            await upset.answer("recall")

        example = copy_of(orders)
        example.ship, example.recall = ship, recall
        await orders.stock.put(client, "{anvil}", 5)
        await orders.order.start(client, "r", orders.Basket("anvil", 3))
        await orders.paid.send(client, "r", "ada")
        shipped = await upset.finish(example.order, example.fulfil)
        assert (told == {"ship"}, await orders.stock.get(client, "{anvil}")) == (shipped, 2 if shipped else 5)

    at_each_moment(story)


def test_an_agent_refunds_only_the_approved_parcel_and_at_most_once(keelson_node: str) -> None:
    async def story(client: keelson.Client, upset: Upset) -> None:
        refunds: dict[str, str] = {}

        async def refund(key: str, parcel: str) -> str:
            refunds[key] = parcel
            await upset.answer("refund")
            return f"{parcel} is refunded"

        example = copy_of(agent)
        example.TOOLS["refund"] = refund
        await agent.support.start(client, "r", "Where are P-3 and P-13?")
        await agent.approval("P-13").send(client, "r", True)
        await agent.approval("P-3").send(client, "r", False)
        answered = await upset.finish(example.support, example.Agent(example.fake_model).answer)
        assert list(refunds.values()) == ["P-13"] or not (answered or refunds)

    at_each_moment(story)
