"""Keeps the writes that a busy leader paces in the client. docs/thin-protocol.md has the rule."""

import asyncio
from collections import OrderedDict
from dataclasses import dataclass, field

from ._wire import Message

# A throttle lets between these many writes be under way, and grows by one for so many answers.
_LEAST_UNDER_WAY, _MOST_UNDER_WAY = 4, 1024
_ANSWERS_PER_GROWTH = 8

Backlog = tuple[str, str]
"""What a write adds to: a queue, a workflow, or with neither, the runs that signals wake."""

_Line = OrderedDict[asyncio.Future[None], None]


def backlog_of(request: Message) -> Backlog | None:
    """Gives None for a request that no leader paces."""
    command = request.command if request.HasField("command") else request.transaction
    kinds = {effect.WhichOneof("kind") for effect in command.effects}
    if not kinds or command.conditions or not (kinds <= {"push", "start"} or kinds == {"signal"}):
        return None
    return command.effects[0].push.queue, command.effects[0].start.workflow


def is_busy(refusal: Message) -> bool:
    """Tells whether an `overloaded` is that of a leader which goes on, but has no time for the write."""
    return bool(refusal.leader_commits and not refusal.disk_full)


@dataclass
class Throttle:
    passes: int = 0
    under_way: int = 0
    limit: float = _MOST_UNDER_WAY
    # It counts the halvings. The writes that were under way at one do not cause another.
    cuts: int = 0
    refused: _Line = field(default_factory=OrderedDict)
    fresh: _Line = field(default_factory=OrderedDict)

    def admit(self) -> None:
        while self.under_way + 1 <= self.limit and (line := self.refused or self.fresh):
            if not (turn := line.popitem(last=False)[0]).cancelled():
                self.under_way += 1
                turn.set_result(None)


class Pass:
    """One write's way through a throttle, which ends with `leave`. `throttles` has those that some write has a pass for."""

    def __init__(self, throttles: dict[Backlog, Throttle], backlog: Backlog) -> None:
        if backlog not in throttles:
            throttles[backlog] = Throttle()
        self._throttles, self._backlog, self._throttle = throttles, backlog, throttles[backlog]
        self._under_way, self._cuts_before = False, 0
        self._throttle.passes += 1

    async def enter(self, *, was_refused: bool = False) -> None:
        """Returns once the write may be sent. Those that were refused go first."""
        throttle = self._throttle
        if throttle.under_way + 1 <= throttle.limit and not throttle.refused:
            throttle.under_way, self._under_way = throttle.under_way + 1, True
        else:
            line, turn = throttle.refused if was_refused else throttle.fresh, asyncio.get_running_loop().create_future()
            line[turn] = None
            throttle.admit()
            try:
                await turn
            finally:  # Its task may be canceled just after its turn has come.
                line.pop(turn, None)
                self._under_way = turn.done() and not turn.cancelled()
        self._cuts_before = throttle.cuts

    async def note_busy(self) -> None:
        """Takes a busy leader's refusal, and enters again."""
        throttle = self._throttle
        if self._cuts_before == throttle.cuts:
            throttle.limit, throttle.cuts = max(min(throttle.limit, throttle.under_way) / 2, _LEAST_UNDER_WAY), throttle.cuts + 1
        throttle.under_way, self._under_way = throttle.under_way - 1, False
        await self.enter(was_refused=True)

    def lift(self) -> None:
        """Is for a partition that does not answer. Its writes must not keep out those for the others, which share the throttle."""
        self._throttle.limit = _MOST_UNDER_WAY
        self._throttle.admit()

    def leave(self) -> None:
        throttle = self._throttle
        throttle.passes -= 1
        if not throttle.passes:
            del self._throttles[self._backlog]
        if self._under_way:
            throttle.under_way, throttle.limit = throttle.under_way - 1, min(throttle.limit + 1 / _ANSWERS_PER_GROWTH, _MOST_UNDER_WAY)
            throttle.admit()
