"""Tells an exception that is on its way out of a workflow's code from one that the code has caught.

`sys.exception()` shows both, and only the code that lies ahead says which it is. In doubt it counts as caught, since a sound program
must not be blocked.
"""

import contextlib
import dis
import gc
import inspect
import itertools
import sys
import traceback
from types import BuiltinMethodType, CodeType, FrameType, FunctionType, MethodDescriptorType, MethodType
from typing import Any

_ALWAYS_JUMPS = ("JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT")
_RETURNS = ("RETURN_VALUE", "RETURN_CONST")
_CONSTANTS = ("RETURN_CONST", "LOAD_CONST", "LOAD_COMMON_CONSTANT", "LOAD_SMALL_INT")
# It passes on whatever its generator does not catch.
_GENERATORS_EXIT = contextlib._AsyncGeneratorContextManager.__aexit__.__code__

Exits = dict[FrameType, list[Any]]


def _part(code: object, *names: str) -> Any:
    return next((getattr(code, name) for name in names if hasattr(code, name)), None)


def exits_within(code: object) -> Exits:
    """Finds the exits of the `with` blocks that a chain of coroutines is in. Only one that is suspended shows them."""
    exits: Exits = {}
    while code is not None:
        held = gc.get_referents(code)
        if frame := _part(code, "cr_frame", "gi_frame", "ag_frame"):
            bound = (_bound(each, after) for each, after in itertools.pairwise([*held, None]))
            methods = (each for each in bound if type(each) in (MethodType, BuiltinMethodType))
            exits[frame] = [each for each in methods if getattr(each, "__name__", "") in ("__exit__", "__aexit__")]
            code = _part(code, "cr_await", "gi_yieldfrom", "ag_await")
        else:  # The interpreter has wrapped it.
            code = next((each for each in held if inspect.iscoroutine(each) or inspect.isasyncgen(each)), None)
    return exits


def _bound(held: Any, after: object) -> object:
    """From Python 3.14 on, an exit lies on the stack as a function, followed by its object."""
    is_pair = type(held) in (FunctionType, MethodDescriptorType) and inspect.getattr_static(type(after), held.__name__, None) is held
    return held.__get__(after) if is_pair else held


def is_escaping(error: BaseException, driver: CodeType, exits: Exits) -> bool:
    """Tells whether the exception in flight will reach the driver."""
    if not isinstance(error, Exception) or isinstance(error, StopIteration | StopAsyncIteration):  # The interpreter catches these itself.
        return False
    frames = itertools.takewhile(lambda frame: frame.f_code is not driver, (frame for frame, _ in traceback.walk_stack(sys._getframe())))
    handler, stack = error.__traceback__ and error.__traceback__.tb_frame, list(frames)
    at = next((at for at, frame in enumerate(stack) if frame is handler), len(stack))
    helpers, ahead = (
        [frame for frame in part if frame.f_globals.get("__package__") != __package__ and frame.f_code is not _GENERATORS_EXIT]
        for part in (stack[:at], stack[at:])
    )
    return bool(ahead) and _raises_again(ahead[0], helpers, error) and not any(_may_catch(frame, error, exits) for frame in ahead)


def _ways_on(code: CodeType, start: int, ends: tuple[str, ...]) -> list[dis.Instruction]:
    """Gives the instructions that can follow an offset if nothing raises, up to the first of `ends` on each way."""
    steps = list(dis.get_instructions(code))
    index = {step.offset: at for at, step in enumerate(steps)}
    todo, seen = [index[max(offset for offset in index if offset <= start)]], set()
    while todo:
        if (at := todo.pop()) in seen or at == len(steps):
            continue
        seen.add(at)
        if (step := steps[at]).opname not in (*ends, "RERAISE", "RAISE_VARARGS", *_RETURNS):
            todo += [index[step.argval]] if step.opcode in dis.hasjrel else []
            todo += [] if step.opname in _ALWAYS_JUMPS else [at + 1]
    return [steps[at] for at in sorted(seen)]


def _may_raise_another(steps: list[dis.Instruction]) -> bool:
    """What an `except` calls before its `raise` may decide otherwise. What a `finally` calls is taken only to clean up."""
    return any(step.opname == "RAISE_VARARGS" for step in steps) and any(step.opname.startswith("CALL") for step in steps)


def _may_end_it(steps: list[dis.Instruction], names: set[str]) -> bool:
    """The exception itself may be raised under those names."""
    if _may_raise_another(steps) or not any(step.opname in ("RERAISE", "RAISE_VARARGS") for step in steps):
        return True
    for before, step in zip([None, *steps], steps, strict=False):
        by_name = before and before.opname.startswith(("LOAD_FAST", "LOAD_DEREF")) and before.argval in names and not step.is_jump_target
        if step.opname in ("POP_EXCEPT", *_RETURNS) or (step.opname == "RAISE_VARARGS" and step.arg and not (step.arg == 1 and by_name)):
            return True
    return False


def _is_at_exit(frame: FrameType) -> bool:
    """Tells whether the frame awaits an `__aexit__` that has been given an exception."""
    past = [step.opname for step in dis.get_instructions(frame.f_code) if step.offset <= frame.f_lasti]
    awaited = [before for before, name in itertools.pairwise(past[-8:]) if name == "GET_AWAITABLE"]
    return awaited[-1:] == ["WITH_EXCEPT_START"]


def _raises_again(frame: FrameType, helpers: list[FrameType], error: BaseException) -> bool:
    """It leaves a `with` to `_may_catch`."""
    steps = _ways_on(frame.f_code, frame.f_lasti, ("POP_EXCEPT",))
    first = [step for helper in helpers for step in _ways_on(helper.f_code, helper.f_lasti, ())]
    if _may_raise_another(first + steps * (not _is_at_exit(frame))) or any(step.opname == "RAISE_VARARGS" and step.arg for step in first):
        return False
    names = {name for name, value in frame.f_locals.items() if value is error}
    names -= {name for step in steps if step.opname.startswith("STORE_") for name in _names_in(step)}
    return _is_at_exit(frame) or not _may_end_it(steps, names)


def _names_of(frame: FrameType) -> dict[str, Any]:
    return {**frame.f_builtins, **frame.f_globals, **frame.f_locals}


def _names_in(step: dis.Instruction) -> tuple[str, ...]:
    return step.argval if isinstance(step.argval, tuple) else (step.argval,)


def _may_catch(frame: FrameType, error: BaseException, exits: Exits) -> bool:
    """Looks at each handler that encloses the frame's place."""
    table, at, seen = dis.Bytecode(frame.f_code).exception_entries, frame.f_lasti, set()  # type: ignore[attr-defined]
    withs = int(_is_at_exit(frame))
    while (at := next((entry.target for entry in table if entry.start <= at < entry.end), -1)) >= 0 and at not in seen:
        seen.add(at)
        steps = [step for step in _ways_on(frame.f_code, at, ("POP_EXCEPT",)) if step.offset >= at]
        if steps[0].opname != "PUSH_EXC_INFO":
            continue
        if not _may_end_it(steps, set()):
            continue
        if steps[1].opname == "WITH_EXCEPT_START":
            withs += 1
        elif not _names_only_others(frame, steps, error):
            return True
    own = exits.get(frame, [])
    return len(own) != withs or not all(_lets_pass(each, error) for each in own)


def _lets_pass(method: Any, error: BaseException) -> bool:
    """Tells whether the exit of a `with` is sure to do no more than a `finally` would."""
    if isinstance(manager := method.__self__, contextlib._GeneratorContextManagerBase):
        return _generator_lets_pass(manager.gen, error)
    if not (code := getattr(method, "__code__", None)):
        return type(manager).__module__ in ("_thread", "_io", "decimal")
    arguments = inspect.getargs(code)
    given = {*arguments.args[1:], arguments.varargs}
    calls = any(step.opname.startswith("CALL") for step in dis.get_instructions(code))
    for before, step in itertools.pairwise(dis.get_instructions(code)):
        returned = before if step.opname == "RETURN_VALUE" and not step.is_jump_target else step
        if step.opname in _RETURNS and (returned.opname not in _CONSTANTS or returned.argval):
            return False
        # It may ask whether there is an exception. If it hands that on, or calls anything, other code may raise a failure in its place.
        looks = before.opcode in (*dis.haslocal, *dis.hasfree) and not given.isdisjoint(_names_in(before))
        if (looks and (calls or not step.opname.startswith(("POP_JUMP", "TO_BOOL")))) or (step.opname == "RAISE_VARARGS" and step.arg):
            return False
    return True


def _generator_lets_pass(generator: object, error: BaseException) -> bool:
    """Follows `yield from`. Any other iterator may do anything with what is thrown into it."""
    frame, inner = _part(generator, "gi_frame", "ag_frame"), _part(generator, "gi_yieldfrom")
    lets_pass = frame is not None and not _may_catch(frame, error, exits_within(generator))
    return lets_pass and (inner is None or _generator_lets_pass(inner, error))


def _names_only_others(frame: FrameType, handler: list[dis.Instruction], error: BaseException) -> bool:
    """Follows a handler from one `except` to the next, and tells whether the exception surely passes them all."""
    names, skip_to = _names_of(frame), 0
    kinds: list[object] = []
    for step in handler[1:]:
        if step.offset < skip_to or step.opname in ("BUILD_TUPLE", "EXTENDED_ARG"):
            continue
        if step.opname in ("LOAD_GLOBAL", "LOAD_DEREF"):
            kinds.append(names.get(step.argval))
        elif step.opname == "LOAD_ATTR" and kinds:
            kinds.append(inspect.getattr_static(kinds.pop(), step.argval, None))
        elif step.opname == "CHECK_EXC_MATCH" and all(isinstance(kind, type) and not isinstance(error, kind) for kind in kinds):
            kinds = []
        elif step.opname.endswith("_IF_FALSE") and not kinds:
            skip_to = step.argval
        else:
            return step.opname == "RERAISE"
    return False
