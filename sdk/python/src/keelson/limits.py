"""Limits on the work of queues and workflows. docs/fairness.md says what they mean."""

from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import TYPE_CHECKING, Literal, TypedDict, Unpack

from ._wire import Message, Request, build, word
from .errors import invalid

if TYPE_CHECKING:
    from .client import Client


class LimitScope(TypedDict, total=False):
    """A queue or a workflow: as a whole, for one fairness key, or for each."""

    queue: str
    workflow: str
    key: str
    each_key: bool


@dataclass(frozen=True, slots=True)
class Limit:
    """A scope and its bounds. A bound of 0 is none."""

    queue: str
    workflow: str
    key: str
    each_key: bool
    concurrency: int
    rate: float
    burst: int


@dataclass(frozen=True, slots=True)
class Usage:
    """How much work is under way within a limit, and how much it holds back."""

    limit: Limit
    active: int
    held: int
    cause: Literal["concurrency", "rate"] | None


def limit_of(limit: Message) -> Limit:
    scope = limit.scope
    return Limit(scope.queue, scope.workflow, scope.key, scope.each_key, limit.concurrency, limit.rate, limit.burst)


class Limits:
    """Is `Client.limits`."""

    def __init__(self, client: "Client") -> None:
        self._client = client

    async def set(
        self, *, concurrency: int | None = None, rate: float | None = None, burst: int | None = None, **scope: Unpack[LimitScope]
    ) -> None:
        """Changes the bounds that it is given, and returns once they are in force everywhere."""
        if concurrency is None and rate is None and burst is None:
            raise invalid("a limit needs a concurrency or a rate: to lift one, use remove")
        change = {"scope": scope, "concurrency": concurrency, "rate": rate, "burst": burst}
        await self._client._for_write().call(build(Request, set_limit=change), write=True)

    async def remove(self, *, concurrency: bool = False, rate: bool = False, **scope: Unpack[LimitScope]) -> None:
        """Removes the bound that it names, or else the whole limit."""
        removal = {"scope": scope, "concurrency": concurrency, "rate": rate}
        await self._client._for_write().call(build(Request, remove_limit=removal), write=True)

    def list(self) -> AsyncIterator[Limit]:
        """Yields the namespace's limits."""
        return (limit_of(limit) async for limit in self._client._list("list_limits", "limits"))

    async def usage(self, *, queue: str = "", workflow: str = "", held: bool = False) -> AsyncIterator[Usage]:
        """Yields the scopes that have work under a limit, or with `held` only those whose work is held back."""
        async for u in self._client._list("list_usage", "usages", queue=queue, workflow=workflow, held=held):
            yield Usage(limit_of(u.limit), u.active, u.held, word(u, "cause", "CAUSE_") if u.cause else None)
