"""Payload codecs, which encrypt or compress all that a client stores."""

import base64
import hashlib
from typing import Protocol

from ._connection import stopwatch
from ._wire import Message
from .errors import CodecError, invalid

_MARK = b"\xffKeelson"
_TEXT_MARK = "keelson.encoded:"
_MAX_TEXT_BYTES = 4 << 10


class PayloadCodec(Protocol):
    """Changes the bytes of values, records, jobs, signals and inputs, but not names or counters. It is called from several threads."""

    def encode(self, plain: bytes, /) -> bytes: ...

    def decode(self, encoded: bytes, /) -> bytes: ...

    def digest(self, plain: bytes, /) -> bytes:
        """Gives the same for the same bytes, in every process, and does not reveal them. Repeats are recognised by it."""


class Sealer:
    """Applies a client's codec, if it has one."""

    def __init__(self, codec: PayloadCodec | None, *, accept_plain: bool = False) -> None:
        self.codec = codec
        self._refuses_plain = codec is not None and not accept_plain

    def _use(self, method: str, data: bytes) -> bytes:
        if self.codec is None:
            raise CodecError("the data was stored with a payload codec, and this client has none")
        if count_wait := stopwatch.get():  # The codec's time is not that of a step's code.
            count_wait(True)
        try:
            return bytes(memoryview(getattr(self.codec, method)(data)))
        except Exception as error:
            raise CodecError(f"the payload codec has failed: {error!r}") from error
        finally:
            if count_wait:
                count_wait(False)

    def seal(self, plain: bytes) -> bytes:
        return plain if self.codec is None else _MARK + self._use("encode", plain)

    def open(self, stored: bytes, *, or_plain: bool = False) -> bytes:
        """Plain bytes are expected of a counter, and may be compared with the caller's own."""
        if stored.startswith(_MARK):
            return self._use("decode", stored[len(_MARK) :])
        if self._refuses_plain and stored and not or_plain:
            raise CodecError("the data was stored without a payload codec, and accept_plain is not set")
        return stored

    def show(self, stored: bytes) -> bytes:
        """Leaves as it is stored what cannot be opened."""
        try:
            return self.open(stored)
        except CodecError:
            return stored

    def digest(self, name: str, plain: bytes) -> bytes:
        return hashlib.sha256(self._use("digest", name.encode() + b"\0" + plain)).digest()

    def seal_text(self, text: str, *, needed: bool = False) -> str:
        """Cuts a message to size. One that is only for people is left out if the codec fails."""
        data = (" " + text if text.startswith(_TEXT_MARK) else text).encode(errors="replace")
        if self.codec is None or not text:
            return data[:_MAX_TEXT_BYTES].decode(errors="ignore")
        try:
            sealed = _TEXT_MARK + base64.b64encode(self._use("encode", data[: _MAX_TEXT_BYTES // 2])).decode()
        except CodecError:
            if needed:
                raise
            sealed = ""
        return sealed if 0 < len(sealed) <= _MAX_TEXT_BYTES else "the message was left out, since the payload codec could not encode it"

    def open_text(self, stored: str) -> str:
        try:
            if stored.startswith(_TEXT_MARK):
                return self._use("decode", base64.b64decode(stored[len(_TEXT_MARK) :], validate=True)).decode(errors="replace")
        except ValueError:
            pass
        return stored

    def show_text(self, stored: str) -> str:
        try:
            return self.open_text(stored)
        except CodecError:
            return stored

    def seal_effect(self, effect: Message) -> None:
        """It is only for a client that has a codec."""
        kind = effect.WhichOneof("kind")
        part = getattr(effect, kind)
        start = part if kind == "start" else part.start if kind == "signal" and part.HasField("start") else None
        if start is not None:
            start.input_digest, start.input = self.digest(part.run_id, start.input), self.seal(start.input)
        if kind == "push" and part.run_id:
            part.input_digest = self.digest(part.run_id, part.payload)
        if kind == "signal" and (part.update_id or part.key):
            part.payload_digest = self.digest(f"{part.run_id}\0{part.update_id or part.key}", part.payload)
        if kind in ("push", "signal"):
            part.payload = self.seal(part.payload)
        elif kind == "put":
            part.value = self.seal(part.value)
        elif kind == "append":
            part.records[:] = [self.seal(record) for record in part.records]
        elif kind == "answer_update" and not part.HasField("failure"):
            part.result = self.seal(part.result)
        elif kind == "schedule" and part.cron:
            part.input = self.seal(part.input)


def check_plain(data: bytes) -> bytes:
    if data.startswith(_MARK):
        raise invalid("a value cannot begin with the bytes that mark the output of a payload codec")
    return data
