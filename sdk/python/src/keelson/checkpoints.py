"""How a long call saves its progress."""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from ._attempt import Attempt, _within, outside_a_call
from .tx import Tx, transact

T = TypeVar("T")


def _attempt() -> Attempt:
    if (attempt := _within.get()) is None:
        raise outside_a_call()
    return attempt


async def checkpoint(code: Callable[[Tx], Awaitable[T]]) -> T:
    """Is `Client.transact` for the function of a call, with one more condition: its attempt is still the run's current one.

    So a call can save its progress in keys and its output in streams, and go on from there in its next attempt, without writing
    anything twice. The run's history does not grow. The names must have the run's route. On a thread, pass it to `Client.from_thread`.

    It raises a `KeelsonError` with the code "lease_lost", and applies nothing, once the worker has lost the run, the attempt has failed
    or been abandoned, or the call is recorded. An attempt that has checkpointed cannot succeed after it has been abandoned.
    """
    attempt = _attempt()
    client = attempt._branch.dispatcher.client
    return await transact(client._for_write(), client._sealer, code, attempt.use_token())


def attempt_token() -> str:
    """Lets another program checkpoint for the call that asks. Each attempt has its own.

    That program sends it as the condition "attempt" of a transaction, over HTTP or with `keelson tx`.
    """
    return _attempt().use_token()
