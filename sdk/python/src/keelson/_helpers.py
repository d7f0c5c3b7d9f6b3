"""Tells whether some code may end a run through a helper, by following the names in it."""

import builtins
import dis
import functools
import inspect
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from types import CodeType, FunctionType, MemberDescriptorType, MethodType
from typing import Any

from .errors import ApplicationError, Failure

# So many functions are read, and anything beyond them is a doubt.
_MAX_FUNCTIONS = 512
_NAMES = ("LOAD_GLOBAL", "LOAD_NAME", "LOAD_DEREF", "LOAD_FAST", "STORE_FAST_LOAD_FAST")
_PLAIN_METHODS = {name for kind in (str, bytes, list, dict, set) for name in dir(kind)}
# What a name stands for if only running the code would tell, and if it is a part of Python or of this SDK.
_UNKNOWN, _UNKNOWN_METHOD, _HARMLESS = object(), object(), object()


def may_fail(steps: Iterable[dis.Instruction], names: dict[str, Any]) -> bool:
    """A function may if it names a failure, or raises anything and is of the same package. So may a method of an unknown object here."""
    try:
        return _may_fail(steps, names)
    except Exception:  # An object may refuse to be looked at, as a proxy does.
        return True


def call_may_fail(function: object) -> bool:
    return any(may_fail(dis.get_instructions(code), names) for code, names in _code_of(function, {}))


def _may_fail(steps: Iterable[dis.Instruction], names: dict[str, Any]) -> bool:
    package, seen = _package_of(names.get("__name__")), set[object]()
    todo = [(list(steps), names, True)]
    while todo and len(seen) < _MAX_FUNCTIONS:
        steps, names, is_first = todo.pop()
        raises = any(step.opname == "RAISE_VARARGS" and step.arg for step in steps)
        if raises and not is_first and _package_of(names.get("__name__")) == package:
            return True
        for thing in _named_in(steps, names):
            kind = thing if isinstance(thing, type) else type(thing)
            if issubclass(kind, Failure | ApplicationError) or (thing is _UNKNOWN_METHOD and is_first):
                return True
            for code, own in _code_of(thing, names):
                if code not in seen:
                    seen.add(code)
                    todo.append((list(dis.get_instructions(code)), own, False))
    return bool(todo)


def _package_of(module: object) -> str:
    return str(module).partition(".")[0]


def _is_harmless(thing: object) -> bool:
    package = _package_of(getattr(thing, "__module__", None))
    return package == __package__ or package in sys.stdlib_module_names


def _named_in(steps: Iterable[dis.Instruction], names: dict[str, Any]) -> list[object]:
    """Gives what the dotted names stand for, but for the functions of steps, whose errors are those steps' outcomes."""
    found: list[object] = []
    is_dotted = awaits_code = False
    for step in steps:
        if step.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            owner = found.pop() if is_dotted else _UNKNOWN
            is_called = step.opname == "LOAD_METHOD" or (sys.version_info >= (3, 12) and (step.arg or 0) & 1)
            if (member := _member(owner, step.argval)) is _UNKNOWN and is_called and step.argval not in _PLAIN_METHODS:
                found.append(_UNKNOWN_METHOD)
            found.append(Failure if step.argval == "continue_as_new" else member)
            awaits_code |= step.argval in ("call", "commit") and type(owner).__module__ == f"{__package__}.run"
        elif step.opname.startswith(_NAMES):
            found += (names.get(name, _UNKNOWN) for name in (step.argval if isinstance(step.argval, tuple) else [step.argval]))
        elif step.opname == "LOAD_CONST":
            found.append(step.argval)
        elif step.opname != "EXTENDED_ARG":
            is_dotted, awaits_code = False, awaits_code and step.opname != "GET_AWAITABLE"
            continue
        is_dotted = bool(found)
        if awaits_code and isinstance(found[-1], FunctionType | MethodType | CodeType) and not _is_harmless(found[-1]):
            found[-1], awaits_code = _HARMLESS, False
    return found


def _member(owner: object, name: str) -> object:
    """It runs none of the user's code."""
    if owner is _UNKNOWN or owner is _HARMLESS:
        return owner
    member: Any = inspect.getattr_static(owner, name, _UNKNOWN)
    if isinstance(member, property | functools.cached_property):
        return _HARMLESS if _is_harmless(type(owner)) else _UNKNOWN
    if isinstance(member, staticmethod | classmethod):
        return member.__get__(None, owner if isinstance(owner, type) else type(owner))
    if isinstance(member, FunctionType | MemberDescriptorType) and member is inspect.getattr_static(type(owner), name, None):
        with suppress(AttributeError):
            return member.__get__(owner)
    return member


def _code_of(thing: object, names: dict[str, Any]) -> Iterator[tuple[CodeType, dict[str, Any]]]:
    """Yields the code that a call of the thing would begin with, and what its names stand for."""
    function = thing.__func__ if isinstance(thing, MethodType) else thing
    if isinstance(thing, CodeType):
        yield thing, names
    elif isinstance(thing, functools.partial):
        yield from _code_of(thing.func, names)
    elif isinstance(function, FunctionType) and not _is_harmless(function):
        code, own = function.__code__, {**vars(builtins), **function.__globals__}
        own |= dict.fromkeys(code.co_varnames, _UNKNOWN)
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            with suppress(ValueError):  # It is empty.
                own[name] = cell.cell_contents
        yield code, own | ({code.co_varnames[0]: thing.__self__} if isinstance(thing, MethodType) and code.co_argcount else {})
    elif callable(thing) and not isinstance(function, FunctionType):
        inner = _member(thing, "__init__" if isinstance(thing, type) else "__call__")
        if isinstance(inner, FunctionType | MethodType):
            yield from _code_of(inner, names)
