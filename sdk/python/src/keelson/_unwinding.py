"""Tells an exception that is on its way out of a workflow's code from one that the code has caught.

`sys.exception()` shows both, and only the code that lies ahead says which it is. In doubt it counts as caught, since a sound program
must not be blocked.
"""

import dis
import inspect
import itertools
import sys
import traceback
from types import CodeType, FrameType

_ALWAYS_JUMPS = ("JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT")


def is_escaping(error: BaseException, driver: CodeType) -> bool:
    """Tells whether the exception in flight will reach the driver."""
    if not isinstance(error, Exception) or isinstance(error, StopIteration | StopAsyncIteration):  # The interpreter catches these itself.
        return False
    stack = itertools.takewhile(lambda frame: frame.f_code is not driver, (frame for frame, _ in traceback.walk_stack(sys._getframe())))
    handler = error.__traceback__ and error.__traceback__.tb_frame
    ahead = [f for f in itertools.dropwhile(lambda frame: frame is not handler, stack) if f.f_globals.get("__package__") != __package__]
    return bool(ahead) and _raises_again(ahead[0]) and not any(_may_catch(frame, error) for frame in ahead)


def _ways_on(code: CodeType, start: int, ends: tuple[str, ...]) -> list[dis.Instruction]:
    """Gives the instructions that can follow an offset if nothing raises, up to the first of `ends` on each way."""
    steps = list(dis.get_instructions(code))
    index = {step.offset: at for at, step in enumerate(steps)}
    todo, seen = [index[max(offset for offset in index if offset <= start)]], set()
    while todo:
        if (at := todo.pop()) in seen or at == len(steps):
            continue
        seen.add(at)
        if (step := steps[at]).opname not in (*ends, "RERAISE", "RAISE_VARARGS", "RETURN_VALUE", "RETURN_CONST"):
            todo += [index[step.argval]] if step.opcode in dis.hasjrel else []
            todo += [] if step.opname in _ALWAYS_JUMPS else [at + 1]
    return [steps[at] for at in sorted(seen)]


def _ends_it(step: dis.Instruction) -> bool:
    return step.opname == "POP_EXCEPT" or (step.opname == "RAISE_VARARGS" and step.arg != 0)


def _raises_again(frame: FrameType) -> bool:
    return not any(map(_ends_it, _ways_on(frame.f_code, frame.f_lasti, ("POP_EXCEPT",))))


def _may_catch(frame: FrameType, error: BaseException) -> bool:
    """Looks at each handler that encloses the frame's place."""
    table, at, seen = dis.Bytecode(frame.f_code).exception_entries, frame.f_lasti, set()  # type: ignore[attr-defined]
    while (at := next((entry.target for entry in table if entry.start <= at < entry.end), -1)) >= 0 and at not in seen:
        seen.add(at)
        steps = [step for step in _ways_on(frame.f_code, at, ("POP_EXCEPT",)) if step.offset >= at]
        if steps[0].opname != "PUSH_EXC_INFO" or not any(map(_ends_it, steps)):
            continue
        if steps[1].opname == "WITH_EXCEPT_START" or not _names_only_others(frame, steps, error):
            return True
    return False


def _names_only_others(frame: FrameType, handler: list[dis.Instruction], error: BaseException) -> bool:
    """Follows a handler from one `except` to the next, and tells whether the exception surely passes them all."""
    names, skip_to = {**frame.f_builtins, **frame.f_globals, **frame.f_locals}, 0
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
