"""A worker that has lost its link hands that link's runs back through the next, each once all its code has returned.

They then need not wait for their leases to run out, and the loss counts as no crash.
"""

import asyncio
from collections import deque
from collections.abc import Collection
from typing import TypeAlias

from ._link import Link
from ._wire import Message, Request

Hold: TypeAlias = tuple[str, int]
_MAX_OUTLIVED = 2048
# The node may have died before it has recorded the end of a run, or its hand-back.
_MAX_LEFT = 64
# A node that has lived for so long has passed on what it was told.
_TOLD_SECONDS = 60


class Holds:
    """Has one link's runs, by the tags of their main lines. Both threads use it."""

    def __init__(self) -> None:
        self._present: dict[int, Hold] = {}
        self._left = deque[tuple[int, Hold]](maxlen=_MAX_LEFT)

    def add(self, tag: int, hold: Message) -> None:
        self._present[tag] = hold.run_id, hold.epoch

    def leave(self, tag: int) -> None:
        if hold := self._present.pop(tag, None):
            self._left.append((tag, hold))

    def clear(self) -> None:
        self._present.clear()
        self._left.clear()

    def all(self) -> dict[int, Hold]:
        """It is for the client's loop, once the link has ended."""
        return self._present | dict(self._left)


class Outlived:
    """Tells the nodes of a worker's later links, on the consumers' thread."""

    def __init__(self) -> None:
        self._untold: dict[Hold, None] = {}
        self._link: Link | None = None

    def add(self, hold: Hold) -> None:
        self._untold[hold] = None
        if len(self._untold) > _MAX_OUTLIVED:
            del self._untold[next(iter(self._untold))]
        self._tell([hold])

    def use(self, link: Link) -> None:
        self._link = link
        self._tell(list(self._untold))

    def _tell(self, holds: Collection[Hold]) -> None:
        if holds and (link := self._link) and not link.ended:
            for run_id, epoch in holds:
                link.write(Request(worker={"outlived": {"run_id": run_id, "epoch": epoch}}).SerializeToString())
            asyncio.get_running_loop().call_later(_TOLD_SECONDS, self._forget, link, holds)

    def _forget(self, link: Link, holds: Collection[Hold]) -> None:
        if not link.ended:
            for hold in holds:
                self._untold.pop(hold, None)
