"""A freight company's booking. It reserves room on a truck, tells the shipper, waits for a carrier and charges for the load: each
exactly once, whatever crashes on the way. examples/tidewell, at the top of the repository, is the same in Go."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from datetime import datetime
from typing import Literal

import keelson


@dataclass
class Order:
    id: str
    shipper: str
    trucks: list[str]
    pallets: int
    deadline: datetime
    manifest: bytes


@dataclass
class Receipt:
    status: Literal["paid", "full", "declined"] = "paid"
    reserved: int = 0
    """Counts the legs that were reserved. Unless the booking was paid, they were given back."""
    carrier: str = ""


orders = keelson.Queue("bookings", Order)
booking = keelson.Workflow("booking", Order, Receipt)
accepted = keelson.Signal("accepted", str)
capacity = keelson.Counters("free/")
events = keelson.Streams("shipper/", bytes)
LEGS = "reserve", "second_leg"


async def adjust(tx: keelson.Tx, truck: str, pallets: int) -> None:
    """If another booking changes the key before the step commits, this runs again."""
    name = "{" + truck + "}"
    free = await capacity.get(tx, name) or 0
    if free + pallets < 0:
        raise keelson.PermanentError("the truck is full", code="truck_full")
    await capacity.put(tx, name, free + pallets)


@dataclass
class Service:
    charge: Callable[[str, str], Awaitable[None]]
    """Pays for an order, at most once for each key. A final refusal has the code "declined"."""
    refund: Callable[[str, str], Awaitable[None]]
    """Gives back what has been charged for an order, if anything, and has later charges for it declined."""
    notices: Callable[[Order], list[bytes]]

    async def announce(self, tx: keelson.Tx, order: Order) -> None:
        await events.append_all(tx, order.shipper, self.notices(order))

    async def book(self, run: keelson.Run, order: Order) -> Receipt:
        if not 0 < len(order.trucks) <= len(LEGS) or order.pallets < 1:
            raise keelson.PermanentError(f"order {order.id} needs one or two trucks and a load")
        receipt = Receipt()
        held: list[tuple[str, str]] = []

        async def give_back(run: keelson.Run) -> None:
            while held:
                leg, truck = held[0]
                await run.commit(f"give_back_{leg}", adjust, truck, order.pallets)
                del held[0]

        run.compensate(give_back)  # if the booking is canceled
        try:
            for leg, truck in zip(LEGS, order.trucks, strict=False):
                await run.commit(leg, adjust, truck, -order.pallets)
                held.append((leg, truck))
                receipt.reserved += 1
            await run.commit("announce", self.announce, order)
            try:
                receipt.carrier = await run.wait(accepted, order.deadline)
            except keelson.Timeout:
                run.logger.debug("Tidewell carries %s itself", order.id)
            # A charge that is canceled may have been made all the same, so the refund is registered first.
            run.compensate(lambda run: run.call("refund", self.refund, order.id, first_delay=0.001, max_delay=5))
            # The gateway's failures are mostly brief, so the first retry is quick.
            await run.call("charge", self.charge, order.id, first_delay=0.001, max_delay=5)
        except keelson.Failure as failure:
            if not (failure.has("truck_full") or failure.has("declined")):
                raise
            receipt.status = "declined" if failure.has("declined") else "full"
            await give_back(run)
        return receipt
