"""One connection to one node. docs/thin-protocol.md describes it."""

import asyncio
import ipaddress
import re
import ssl
import time
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass, field
from email.utils import mktime_tz, parsedate_tz
from pathlib import Path

from google.protobuf.message import DecodeError

from ._wire import Message, Response, lease_clock
from .errors import KeelsonError, invalid

# Time is counted in ticks and not on a clock, or a blocked event loop would look like a silent node.
TICK = 0.5
FIRST_SILENCE_TICKS, MAX_SILENCE_TICKS = 4, 64
# A link that has had no long silence for so long is no longer given more patience.
_CALM_TICKS = 120
# A link that is costly to leave begins to look for another node so long before it would be left.
_SCOUTING_TICKS = 3
_SLOWEST_BYTES_PER_TICK = 8 << 10
_MAX_TIME_AGE = 30
_BATCH_BYTES = 64 << 10
_MAX_HEAD_BYTES = 16 << 10
_MAX_RESPONSE_BYTES = 32 << 20
_GIVE_CA = "give the cluster's ca.crt (the argument ca, or $KEELSON_CA)"


@dataclass(frozen=True)
class Credentials:
    namespace: str
    token: str = field(repr=False)
    ca: str

    def tls(self) -> ssl.SSLContext | None:
        """The file is read at each dialing, so that the authority can be replaced."""
        if not self.ca:
            return None
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # The cluster's CA may be one that a company's root has signed.
        try:
            data = Path(self.ca).read_bytes()
            text = data.decode("utf-16" if data[:2] in (b"\xff\xfe", b"\xfe\xff") else "utf-8")
            # A file that was joined with another may have lacked its last newline.
            context.load_verify_locations(cadata=text.encode("ascii", "ignore").decode().replace("-----BEGIN", "\n-----BEGIN"))
        except (OSError, ValueError) as error:
            raise invalid(f"read the CA file {self.ca}: {error}") from error
        return context


def split_addr(addr: str) -> tuple[str, int]:
    match = re.fullmatch(r"(?:\[([\w:.%]+)\]|([\w.-]+)):(\d{1,5})", addr, re.ASCII)
    if not match or not 0 < int(match[3]) < 65536:
        raise invalid(f"the address {addr!r} must be host:port, as in localhost:7420")
    return match[1] or match[2], int(match[3])


class Link(asyncio.Protocol):
    """Sends requests in batches, and hands out their responses. Once it has ended, each of those is None."""

    def __init__(self, addr: str, silence_ticks: int) -> None:
        self.addr = addr
        self.layout: Message = None
        self.time_ms = 0
        self.successes = 0
        self.slow_ticks = 0
        """Counts the ticks that have found a response still arriving."""
        self.ended = False
        self.fell_silent = False
        self.refuses_token = self.clock_is_ahead = False
        self.writable = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self.closed: asyncio.Future[None] = self._loop.create_future()
        self.to_worker: Callable[[int, Message], None] | None = None
        self.await_another: Callable[[], Coroutine[None, None, None]] | None = None
        """Returns once a new link to any node has been greeted."""
        self._scout: asyncio.Task[None] | None = None
        self._is_costly_to_leave = self._has_another = False
        self._greeted: asyncio.Future[Exception | None] = self._loop.create_future()
        self._transport: asyncio.Transport | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._upgraded = False
        self._received = bytearray()
        self._unsent: list[bytes] = []
        self._unsent_bytes = self._unanswered_bytes = 0
        # Each request has its future, its size, the tick at which it is overdue, and the time of its sending.
        self._pending: dict[int, tuple[asyncio.Future[Message], int, float, float]] = {}
        self._ticks = self._silent_ticks = 0
        self.silence_ticks, self._calm_ticks = silence_ticks, 0
        self._least_silence, self._most_silence = FIRST_SILENCE_TICKS, 3 * MAX_SILENCE_TICKS
        self._heard_at, self._most_silent_seconds = self._loop.time(), float("inf")
        # The node gave `time_ms` no earlier than this.
        self._dated_at = lease_clock()

    def bound_silence(self, least: int, most: int) -> None:
        """Before `most`, it is left only for a node that answers. That holds on the clock too, since a busy process has fewer ticks."""
        self._is_costly_to_leave = True
        self._most_silent_seconds = most * TICK
        self._least_silence, self._most_silence, self.silence_ticks = least, most, max(self.silence_ticks, least)

    def knows_the_time(self) -> bool:
        """Frames may have lain unread while the loop stood still, so only an answer shows how old `time_ms` is at most."""
        return lease_clock() - self._dated_at < _MAX_TIME_AGE

    async def _connect(self, numbers: list[str], tls: ssl.SSLContext | None) -> asyncio.Transport:
        host, port = split_addr(self.addr)
        try:
            return (await self._loop.create_connection(lambda: self, numbers[0], port, ssl=tls, server_hostname=host if tls else None))[0]
        except OSError as error:
            if isinstance(error, ssl.SSLError) or len(numbers) == 1 or self.ended:
                raise
        return await self._connect(numbers[1:], tls)

    async def open(
        self, credentials: Credentials, tls: ssl.SSLContext | None, look_up: Callable[[str], Awaitable[list[str]]], cluster: str
    ) -> Exception | None:
        """Gives a KeelsonError for a refusal that only a person can mend."""
        try:
            self._transport = await self._connect(await look_up(self.addr), tls)
        except ssl.SSLCertVerificationError as error:
            return KeelsonError("unauthenticated", f"{self.addr} is not to be trusted: {error.verify_message}: {_GIVE_CA}")
        except (OSError, UnicodeError) as error:
            if getattr(error, "reason", "") in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE", "PACKET_LENGTH_TOO_LONG"):
                return KeelsonError("unauthenticated", f"{self.addr} does not speak TLS: start it with --certs, or give no ca")
            return ConnectionError(f"connect to {self.addr}: {error}")
        head = f"GET /keelson.v1/thin HTTP/1.1\r\nHost: {self.addr}\r\nConnection: Upgrade\r\nUpgrade: keelson/1\r\n"
        if cluster:  # Another cluster's node then passes no judgment on the token.
            head += f"Keelson-Cluster: {cluster}\r\n"
        if credentials.token and (peer := self._transport.get_extra_info("peername")):
            if not tls and not ipaddress.ip_address(peer[0]).is_loopback:
                return KeelsonError("unauthenticated", f"a token is not sent to {self.addr} without TLS: {_GIVE_CA}")
            head += f"Authorization: Bearer {credentials.token}\r\n"
        self._transport.write(f"{head}Keelson-Namespace: {credentials.namespace}\r\n\r\n".encode())
        self.writable.set()
        return await self._greeted

    def send(self, tag: int, data: bytes, seconds: float) -> asyncio.Future[Message]:
        """The link ends if no response has come some time after the node should have sent one."""
        future = self._loop.create_future()
        self._unanswered_bytes += len(data)
        due = self._ticks + 2 * self.silence_ticks + seconds / TICK + self._unanswered_bytes / _SLOWEST_BYTES_PER_TICK
        self._pending[tag] = future, len(data), due, lease_clock()
        self.write(data)
        return future

    def write(self, data: bytes) -> None:
        if not self._unsent:
            self._loop.call_soon(self._flush)
        self._unsent += len(data).to_bytes(4), data
        self._unsent_bytes += len(data)
        if self._unsent_bytes >= _BATCH_BYTES:
            self._flush()

    def _flush(self) -> None:
        if self._unsent and self._transport and not self._transport.is_closing():
            self._transport.write(b"".join(self._unsent))
        self._unsent.clear()
        self._unsent_bytes = 0

    def end(self, why: Exception | None = None) -> None:
        if self.ended:
            return
        self.ended = True
        self.closed.set_result(None)
        self.writable.set()
        if self._timer:
            self._timer.cancel()
        self._stop_scouting()
        if self._transport:
            self._transport.abort()
            self._transport = None
        if not self._greeted.done():
            self._greeted.set_result(why or ConnectionError(f"{self.addr} has hung up"))
        for future, *_ in self._pending.values():
            if not future.done():
                future.set_result(None)
        self._pending.clear()

    def _tick(self) -> None:
        self._timer = self._loop.call_later(TICK, self._tick)
        self._silent_ticks += 1
        if self._received:  # Nothing is overdue behind a response that is still arriving.
            self.slow_ticks += 1
        else:
            self._ticks += 1
        self._calm_ticks = 0 if self._silent_ticks > self._least_silence else self._calm_ticks + 1
        if self._calm_ticks >= _CALM_TICKS:
            self.silence_ticks = self._least_silence
        allowed = min(self.silence_ticks * (3 if self._received else 1), self._most_silence)
        if self._is_costly_to_leave and not self._has_somewhere_to_go(allowed):
            allowed = self._most_silence
        too_long = self._silent_ticks > allowed or self._loop.time() - self._heard_at > self._most_silent_seconds
        self.fell_silent = too_long or any(due < self._ticks for _, _, due, _ in self._pending.values())
        if self.fell_silent:
            self.end()

    def _has_somewhere_to_go(self, allowed: int) -> bool:
        """Says so only a tick after another node has answered. If all were frozen, this one has spoken by then too."""
        if self._scout:
            had_another, self._has_another = self._has_another, self._scout.done()
            return had_another
        if self.await_another and self._silent_ticks > allowed - _SCOUTING_TICKS:
            self._scout = asyncio.create_task(self.await_another())
        return not self.await_another

    def _stop_scouting(self) -> None:
        if self._scout:
            self._scout.cancel()
            self._scout, self._has_another = None, False

    def connection_lost(self, exc: Exception | None) -> None:
        self.end(self._refusal() if self._received and not self._upgraded else None)

    def pause_writing(self) -> None:
        self.writable.clear()

    def resume_writing(self) -> None:
        self.writable.set()

    def data_received(self, data: bytes) -> None:
        self._silent_ticks, self._heard_at = 0, self._loop.time()
        self._stop_scouting()
        received = self._received
        received += data
        if not self._upgraded and not self._read_head():
            return
        at = 0
        while at + 4 <= len(received):
            end = at + 4 + int.from_bytes(received[at : at + 4])
            if end > len(received):
                if end - at > _MAX_RESPONSE_BYTES:
                    self.end()
                break
            try:
                self._deliver(Response.FromString(bytes(received[at + 4 : end])))
            except DecodeError:
                self.end()
            at = end
        del received[:at]

    def _deliver(self, response: Message) -> None:
        self.time_ms = response.time_ms
        if self.to_worker and response.HasField("worker"):
            self.to_worker(response.tag, response.worker)
        elif pending := self._pending.pop(response.tag, None):
            self._unanswered_bytes -= pending[1]
            self._dated_at = max(self._dated_at, pending[3])
            if not pending[0].done():
                pending[0].set_result(response)
        elif response.HasField("layout"):
            self.layout = response.layout
            if not self._greeted.done():
                self._greeted.set_result(None)
                self._timer = self._loop.call_later(TICK, self._tick)

    def _read_head(self) -> bool:
        head, whole, body = self._received.partition(b"\r\n\r\n")
        length = re.search(rb"(?i)\ncontent-length: *(\d{1,9})", head)
        if whole and head.startswith(b"HTTP/1.1 101"):
            self._upgraded = True
            self._received[:] = body
        elif (whole and length and len(body) >= int(length[1])) or len(self._received) > _MAX_HEAD_BYTES:
            self.end(self._refusal())
        return self._upgraded

    def _refusal(self) -> Exception:
        head, _, body = self._received.decode(errors="replace").strip().partition("\r\n\r\n")
        if head.startswith("HTTP/1.0 400"):
            return KeelsonError("unauthenticated", f"{self.addr} needs TLS: {_GIVE_CA}")
        if head.startswith("HTTP/1.1 401"):
            date = (found := re.search(r"(?i)\ndate:(.*)", head)) and parsedate_tz(found[1])
            self.refuses_token, self.clock_is_ahead = True, bool(date and mktime_tz(date) > time.time() + 60)
            return KeelsonError("unauthenticated", body)
        if head.startswith("HTTP/1.1 403"):
            return KeelsonError("denied", body)
        if head.startswith("HTTP/1.1 426") or "/keelson.v1.Keys/Get" in body:
            return invalid(f"the node at {self.addr} does not serve this SDK's protocol: use a node and an SDK of one release")
        return ConnectionError(f"{self.addr} has answered {head[:12]!r}: {body[:200]}")
