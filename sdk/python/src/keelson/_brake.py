"""Keeps handlers that compute from starving the thread that renews their leases.

The interpreter's lock goes to any thread that wants it, for 5 ms. Against hundreds, a thread waits for seconds after each system call.
Nobody knows beforehand which handlers will compute, so it would not do to begin fewer. Instead, lookouts notice when they wake late.
For a moment, a hook then has each handler that is computing sleep until its place in a line, from which they come back one by one.
"""

import asyncio
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import TypeVar

T = TypeVar("T")
# A lookout must win the lock too, and so their number grows with that of the handlers. Fewer handlers than this starve nobody.
_HANDLERS_PER_LOOKOUT = 16
_LOOK_SECONDS = _LATE_SECONDS = _BRAKE_SECONDS = 0.1
_LOOKS = 10
_COUNT_LIFE_SECONDS = 30
# A handler counts as computing once it has had so much of a processor under the hook.
_COMPUTING_SECONDS = 0.0005
_SPACING_SECONDS = 0.005


class _Handler:
    def __init__(self) -> None:
        self.hooked_at: float | None = None
        self.state = _own_state()
        # Whoever has this knows that the state is that of a living thread.
        self.alive = threading.Lock()


class _Brake:
    """It has no lock, since the holder of one would wait for the interpreter's. A race costs at most a lookout or a look."""

    def __init__(self) -> None:
        self._handlers: dict[int, _Handler] = {}
        self._lookouts: set[int] = set()
        self._until = self._end_of_line = self._counted_at = 0.0
        # These are the number of all threads, and the ones that run no handler and have met the hook.
        self._threads, self._others = 0, dict[int, _Handler]()
        self._spared: list[int] = []

    def run(self, code: Callable[[], T]) -> T:
        """Runs a handler on the calling thread."""
        handler = self._handlers[threading.get_ident()] = _Handler()
        try:
            if (number := len(self._handlers) // _HANDLERS_PER_LOOKOUT) and number not in self._lookouts:
                self._start_lookout(number)
            return code()
        finally:
            del self._handlers[threading.get_ident()]
            handler.alive.acquire()

    @contextmanager
    def sparing(self) -> Iterator[None]:
        """The calling thread runs an event loop that leases depend on, and so is never put to sleep."""
        self._spared.append(ident := threading.get_ident())
        try:
            yield
        finally:
            self._spared.remove(ident)

    def cover_all_threads(self) -> None:
        """Is called now and then, since the user's code may start threads of its own."""
        _greet_new_threads()
        self._threads, self._counted_at = threading.active_count() - len(self._lookouts), time.monotonic()
        for number in set(range(1, self._threads // _HANDLERS_PER_LOOKOUT + 1)) - self._lookouts:
            self._start_lookout(number)

    def forget_threads(self) -> None:
        self._handlers = {ident: each for ident, each in self._handlers.items() if ident == threading.get_ident()}
        self._lookouts.clear()
        self._spared[:] = (ident for ident in self._spared if ident == threading.get_ident())

    def _start_lookout(self, number: int) -> None:
        self._lookouts.add(number)
        try:
            threading.Thread(target=self._look_out, args=[number], name="keelson-lookout", daemon=True).start()
        except RuntimeError:  # There can be no more threads, which is not the handler's failure.
            self._lookouts.discard(number)

    def _look_out(self, number: int) -> None:
        self._spared.append(threading.get_ident())
        while number <= max(len(self._handlers), self._threads) // _HANDLERS_PER_LOOKOUT:
            if time.monotonic() > self._counted_at + _COUNT_LIFE_SECONDS:  # All workers and consumers have stopped.
                self._threads = 0
            for _ in range(_LOOKS):
                due = time.monotonic() + _LOOK_SECONDS
                time.sleep(_LOOK_SECONDS)
                if (now := time.monotonic()) > max(due + _LATE_SECONDS, self._until - _BRAKE_SECONDS / 2):
                    self._until = now + _BRAKE_SECONDS
                    _hook(list(self._handlers.values()), self._spared)
        self._others.clear()
        self._spared.remove(threading.get_ident())
        self._lookouts.discard(number)

    def _other(self, ident: int) -> _Handler | None:
        if not self._threads or ident in self._spared:
            return None
        return self._others.get(ident) or self._others.setdefault(ident, _Handler())

    def hook(self, *_: object) -> int:
        now = time.monotonic()
        if now > self._until:
            _unhook()
        elif handler := self._handlers.get(ident := threading.get_ident()) or self._other(ident):
            handler.hooked_at = handler.hooked_at or time.thread_time()
            if time.thread_time() > handler.hooked_at + _COMPUTING_SECONDS:
                place = max(self._end_of_line, now)
                self._end_of_line, handler.hooked_at = place + _SPACING_SECONDS, None
                time.sleep(place - now)
        return 0


def interrupt(thread: int, is_meant: Callable[[], bool]) -> None:
    """Raises CancelledError in the code that another thread is running, if that is still the code which is meant."""
    with suppress(ImportError, AttributeError):  # Not every Python has that.
        from ctypes import c_ulong, py_object, pythonapi

        throw, arguments = pythonapi.PyThreadState_SetAsyncExc, (c_ulong(thread), py_object(asyncio.CancelledError))
        if is_meant():
            throw(*arguments)


brake = _Brake()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=brake.forget_threads)

if sys.version_info >= (3, 12):
    _TOOL_IDS = (3, 4)  # The others are set aside for debuggers and the like.

    def _own_state() -> int:
        return 0

    def _greet_new_threads() -> None:
        """One hook reaches all threads."""

    def _set_events(events: int) -> None:
        for tool in _TOOL_IDS:
            with suppress(ValueError):
                sys.monitoring.use_tool_id(tool, __name__)
            if sys.monitoring.get_tool(tool) == __name__:
                for event in sys.monitoring.events.JUMP, sys.monitoring.events.PY_START:
                    sys.monitoring.register_callback(tool, event, brake.hook)
                return sys.monitoring.set_events(tool, events)

    def _hook(handlers: list[_Handler], spared: list[int]) -> None:
        _set_events(sys.monitoring.events.JUMP | sys.monitoring.events.PY_START)

    def _unhook() -> None:
        _set_events(0)

else:  # Only the interface for C can trace another thread.
    _get_state = None
    with suppress(ImportError, AttributeError):  # Not every Python has that.
        import ctypes

        _Tracer = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_int, ctypes.c_void_p)
        _tracer = _Tracer(brake.hook)
        _set_trace = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.c_void_p, _Tracer, ctypes.c_void_p)(("_PyEval_SetTrace", ctypes.pythonapi))
        _get_state = ctypes.PYFUNCTYPE(ctypes.c_void_p)(("PyThreadState_Get", ctypes.pythonapi))

    def _own_state() -> int:
        """A thread that a debugger traces is left alone."""
        return _get_state() if _get_state and not sys.gettrace() else 0

    # A stranger's state may be freed at any moment. So each new thread gives its own, and takes it back as its locals are cleared.
    _greeted: dict[int, tuple[threading.Thread, _Handler]] = {}
    _own = threading.local()

    class _Life:
        def __init__(self) -> None:
            self._ident, self._handler = threading.get_ident(), _Handler()
            _greeted[self._ident] = threading.current_thread(), self._handler

        def __del__(self) -> None:
            if self._ident == threading.get_ident():  # At a fork or at the exit, nobody would release the lock.
                _greeted.pop(self._ident, None)
                self._handler.alive.acquire()

    def _greet(*_: object) -> None:
        sys.setprofile(None)
        _own.life = _Life()

    def _greet_new_threads() -> None:
        if not threading.getprofile():  # A profiler comes first.
            threading.setprofile(_greet)

    def _hook(handlers: list[_Handler], spared: list[int]) -> None:
        others = (each for ident, (thread, each) in _greeted.copy().items() if ident not in spared and thread.is_alive())
        for handler in {each.state: each for each in (*others, *handlers)}.values():
            if handler.state and handler.alive.acquire(blocking=False):
                with suppress(Exception):  # An audit hook may refuse it.
                    _set_trace(handler.state, _tracer, None)
                handler.alive.release()

    def _unhook() -> None:
        with suppress(RuntimeError):  # Under an audit hook, another thread may be in the middle of setting one.
            sys.settrace(None)
