"""Code with a higher version may drop or convert what a lower one has put into a run's input, but not what the run's caller has given.

So each next input comes with the names under which the caller's values still stand, as docs/protocol.md says of `given_names`.
"""

from typing import NamedTuple
from zlib import crc32

from ._converted import Loss, leaves, worth
from ._json import from_json
from ._wire import Message

_NONE_GIVEN = bytes(1)
_MARK = bytes(4)
_ZEROS = frozenset(map(worth, (None, False, 0, "")))
_MAX_BYTES = 4096


def _checksum(name: str) -> bytes:
    return crc32(name.encode(errors="surrogatepass").lower()).to_bytes(4)


class Origin(NamedTuple):
    maker: int | None
    """The version that has made the input. A first input has none, and nor has one with a `passed_on`."""
    given: frozenset[bytes] | None
    """None stands for all names."""

    @classmethod
    def of(cls, begin: Message) -> "Origin":
        if not begin.HasField("input_version") or begin.passed_on:
            return cls(None, None)
        data = begin.given_names
        names = frozenset(data[at : at + 4] for at in range(4, len(data), 4))
        is_told = data == _NONE_GIVEN or (names and data.startswith(_MARK) and len(data) % 4 == 0)
        # An SDK that sends nothing does not say what is left of the caller's, so all may be.
        return cls(begin.input_version, names if is_told else None)

    def _has(self, name: str) -> bool:
        return self.given is None or _checksum(name) in self.given

    def guards(self, loss: Loss, version: int) -> bool:
        return self.maker is None or self.maker >= version or any(self._has(name) for name, _ in leaves(loss.part, loss.name))

    def names_in(self, present: bytes, following: bytes) -> bytes:
        if following in (b"", b"{}"):
            return b""
        if self.given == frozenset() or present in (b"", b"{}"):
            return _NONE_GIVEN
        try:
            before, after = from_json(present.decode("utf-8-sig")), from_json(following.decode())
            given = {(_checksum(name), worth(leaf)) for name, leaf in leaves(before) if self._has(name)}
            now = {(_checksum(name), worth(leaf)) for name, leaf in leaves(after)}
            moved = {value for _, value in given - now} - _ZEROS
            stayed = sorted({name for name, value in now if (name, value) in given or value in moved})
        except (ValueError, RecursionError):  # Nothing says which parts have stayed.
            return _MARK
        names = b"".join(stayed)
        return _NONE_GIVEN if not names else _MARK + names if len(_MARK + names) <= _MAX_BYTES else _MARK
