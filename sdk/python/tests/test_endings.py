"""Only what the user's code has decided is recorded. A bug blocks the run, and an interruption costs only time."""

import asyncio
import contextlib
import itertools
import math
import signal
import sys
import threading
import time
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

import pytest
from conftest import await_block, eventually, execute, flow, refused, running, working

import keelson
from keelson import _failures
from keelson._wire import Response

jobs = keelson.Queue("jobs", str)


async def typo_in_a_task(key):
    async def part():
        key.uper()

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(part())


def unknown_result(_) -> "Receipt": ...  # noqa: F821


async def catches_all(run):
    with contextlib.suppress(Exception):
        await run.call("c", unknown_result)
    return "rejected"


async def typo_under_finally(run):
    try:
        run.uper()
    finally:
        await run.now()


async def bug_that_is_raised_again(run):
    try:
        try:
            {}["missing"]
        except Exception:
            await run.now()
            raise
    except (keelson.Failure, ValueError):
        return "failed"


class Held:
    def __init__(self, run):
        self.run = run

    async def __aenter__(self): ...

    async def __aexit__(self, kind, *_):
        await self.run.now()
        return kind in (KeyError, TypeError)


class Released(Held):
    async def __aexit__(self, *_):
        await self.run.now()


class Rejected(Held):
    async def __aexit__(self, kind, *_):
        if kind is not None:
            await self.run.now()
            fail_with("rejected")


class Translated(Held):
    async def __aexit__(self, kind, error, _):
        await self.run.now()
        fail_with(error)


def fail_with(error):
    raise keelson.ApplicationError(str(error))


@contextlib.asynccontextmanager
async def holding(run):
    try:
        yield
    finally:
        await run.now()


@contextlib.asynccontextmanager
async def forgiving(run):
    with contextlib.suppress(AttributeError):
        yield
    await run.now()


@contextlib.contextmanager
def traced():
    yield


def passing_over(kind):
    with contextlib.suppress(kind):
        yield


def delegating(generator, *args):
    yield from generator(*args)


async def typo_under_delegation(run, generator=traced.__wrapped__, *args):
    with contextlib.contextmanager(delegating)(delegating, generator, *args):
        await typo_under_finally(run)


def typo_within(*managers):
    async def code(run):
        async with managers[0](run), managers[-1](run):
            run.uper()

    return code


async def typo_under_with(run):
    with traced(), threading.Lock(), contextlib.nullcontext():
        await typo_under_finally(run)


async def bug_that_is_raised_by_name(run):
    try:
        run.uper()
    except Exception as error:
        await run.now()
        raise error


async def typo_before_a_long_cleanup(run):
    try:
        run.uper()
    finally:
        await run.now()
        run.logger.info(" ".join([str(len(run.id))]))
        await run.call("release", fail_with)


async def pages(run):
    try:
        yield 1
    finally:
        await run.now()


@pytest.mark.parametrize(
    ("code", "why"),
    [
        (lambda run: run.call("c", typo_in_a_task, max_attempts=1), "uper"),
        (lambda run: run.call("c", sys.exit, max_attempts=1), "SystemExit"),
        (catches_all, "Receipt"),
        (typo_under_finally, "uper"),
        (bug_that_is_raised_again, "missing"),
        (bug_that_is_raised_by_name, "uper"),
        (typo_under_with, "uper"),
        (typo_under_delegation, "uper"),
        (typo_before_a_long_cleanup, "uper"),
        (typo_within(holding), "uper"),
        (typo_within(Released), "uper"),
        (typo_within(holding, Released), "uper"),
    ],
)
async def test_a_bug_leaves_nothing_in_the_history(client, code, why):
    await flow.start(client, "r", None)
    async with working(client, code, stop_timeout=1):
        await await_block(client, why)
    assert await execute(client, lambda run: run.call("c", lambda _: "mended")) == "mended"


@pytest.mark.xfail(reason="PT15: only running the exit would tell whether it ends the exception", strict=True)
async def test_no_step_is_taken_by_an_exit_that_only_might_end_a_bug(client):
    await flow.start(client, "r", None)
    async with working(client, typo_within(Held), stop_timeout=1):
        await await_block(client, "uper")
    assert (await client.runs.describe("r")).steps == 0


async def test_code_that_catches_an_exception_may_take_steps_meanwhile(client):
    async def code(run):
        try:
            try:
                run.uper()
            finally:
                await run.now()
        except AttributeError:
            await run.now()
        async with Held(run):
            try:
                {}["missing"]
            finally:
                await run.now()
        with contextlib.suppress(TypeError):
            try:
                int(None)
            finally:
                await run.now()
        async with Held(run):
            int(None)
        async with contextlib.aclosing(pages(run)) as each:
            await anext(each)
        for inner in holding, Released, forgiving:
            await typo_within(forgiving, inner)(run)
        for inner in holding, Released, Translated:
            try:  # noqa: SIM105
                await typo_within(Translated, inner)(run)
            except keelson.ApplicationError:
                pass
        with contextlib.suppress(AttributeError), traced():
            await bug_that_is_raised_by_name(run)
        await typo_under_delegation(run, passing_over, AttributeError)
        async with holding(run), Released(run):
            try:
                run.uper()
            except AttributeError:
                await run.now()
                async with holding(run), Released(run):
                    await run.now()
        return "caught"

    await flow.start(client, "r", None)
    assert await execute(client, code) == "caught"


async def test_an_exit_may_take_a_step_and_then_fail_the_run_through_a_helper(client):
    async with working(client, typo_within(holding, Rejected)):
        with pytest.raises(keelson.Failure, match="rejected"):
            await flow.execute(client, "r", None)


class Unconfirmed(Held):
    confirmed = False

    async def __aexit__(self, *_):
        if not self.confirmed:
            await self.run.now()
            self.reject()

    def reject(self):
        fail_with("rejected")


async def rejects_in_finally(run):
    try:
        run.uper()
    finally:
        await run.now()
        fail_with("rejected")


async def rejects_further_out(run):
    try:
        await typo_under_finally(run)
    finally:
        fail_with("rejected")


@pytest.mark.parametrize("code", [typo_within(Unconfirmed), typo_within(Unconfirmed, holding), rejects_in_finally, rejects_further_out])
async def test_a_cleanup_takes_no_step_during_a_bug_whatever_it_calls_later(client, code):
    await test_a_bug_leaves_nothing_in_the_history(client, code, "uper")


async def translates(run):
    try:
        int("ten")
    except Exception as error:
        await run.now()
        fail_with(error)
        raise


async def translates_in_a_helper(run):
    async def report():
        await run.now()
        fail_with("ten")

    try:
        int("ten")
    except Exception:
        await report()
        raise


async def translates_further_out(run):
    try:
        await typo_under_finally(run)
    except Exception as error:
        fail_with(error)
        raise


async def reminds(run):
    try:
        int("ten")
    except ValueError:
        while True:
            await run.wait(keelson.Signal("snooze", int), 0.01)


@pytest.mark.parametrize("code", [translates, translates_in_a_helper, translates_further_out, reminds])
async def test_an_except_block_may_end_by_a_failure(client, code):
    async def has_failure():
        return (await client.runs.describe("r")).failure is not None

    await flow.start(client, "r", None)
    async with working(client, code):
        await eventually(has_failure, True)
    assert (await client.runs.describe("r")).status == "failed"


@pytest.mark.parametrize("failing", [1, 2])
async def test_a_message_outlasts_an_error_of_the_codec(keelson_node, failing):
    class Codec:
        decode = digest = bytes
        seen = 0

        def encode(self, data):
            self.seen += b"stolen" in data
            if b"stolen" in data and self.seen == failing:
                raise OSError("the key is not at hand")
            return data

    def code(run):
        return run.call("charge", lambda _: fail_with("stolen card"), max_attempts=1)

    async with keelson.connect(codec=Codec()) as client, working(client, code):
        with pytest.raises(keelson.Failure, match="stolen card"):
            await flow.execute(client, "r", None)


async def test_a_run_that_is_gone_may_have_applied(client):
    uid = (await flow.start(client, "other", None)).uid
    with refused("not_found", unknown=True):
        await flow.result(client, "r", uid=uid)


@dataclass
class Bid:
    price: int

    def __post_init__(self):
        assert self.price > 0


@pytest.mark.parametrize("never", [None, datetime.max.replace(tzinfo=UTC), timedelta.max, math.inf])
async def test_a_wait_without_end_passes_over_a_signal_that_its_type_refuses(client, never):
    async def code(run):
        return str((await run.wait(keelson.Signal("bid", Bid), never)).price)

    await flow.start(client, "r", None)
    for price in 0, 100:
        await keelson.Signal("bid", dict).send(client, "r", {"price": price})
    assert await execute(client, code) == "100"


@pytest.mark.parametrize("secret", [b"expired", b"visa"])
@pytest.mark.parametrize("failing", [1, 2])
async def test_a_codec_that_fails_once_changes_nothing_in_a_failure(keelson_node, secret, failing):
    class Codec:
        encode = digest = bytes
        seen = 0

        def decode(self, data):
            self.seen += secret in data
            if secret in data and self.seen == failing:
                raise OSError("the key is not at hand")
            return data

    def charge(_):
        raise keelson.PermanentError("expired", code="declined", details="visa")

    async def code(run):
        try:
            await run.call("charge", charge)
        except keelson.Failure as failure:
            return f"{failure} {failure.details('declined')}".upper()

    async with keelson.connect(codec=Codec()) as client:
        assert await execute(client, code) == "EXPIRED VISA"


async def test_a_call_that_needs_a_newer_format_blocks_its_run(proxy):
    def refuse(request, response):
        if request.query.HasField("get"):
            response.MergeFrom(Response(reply={"error": {"code": "CODE_INVALID", "needs_format": 99, "message": "format 99"}}))

    proxy.loses = refuse
    async with keelson.connect(proxy.addr) as client, working(client, lambda run: run.call("c", lambda _: read(client))):
        await flow.start(client, "r", None)
        await await_block(client, "format 99")


def read(client):
    return keelson.Keys("", str).get(client, "k")


async def test_canceling_all_tasks_during_from_thread_costs_no_attempt(client):
    begun, before = asyncio.Barrier(3), asyncio.all_tasks()

    async def hang():
        await begun.wait()
        await asyncio.Event().wait()

    def work(_):
        client.from_thread(hang())

    await flow.start(client, "r", None)
    await jobs.push(client, "job")
    async with working(client, lambda run: run.call("c", work, max_attempts=1)) as worker, running(jobs.consume(client, work)) as consumer:
        await begun.wait()
        for task in asyncio.all_tasks() - before:
            task.cancel()
        await asyncio.wait([worker, consumer])
    assert await execute(client, lambda run: run.call("c", lambda _: "ok", max_attempts=1)) == "ok"
    assert (await jobs.pop(client)).attempt == 1


async def test_a_second_close_waits_for_the_steps_that_are_finishing(client):
    begun, go_on = asyncio.Event(), asyncio.Event()

    async def finish(_):
        begun.set()
        await go_on.wait()
        return await read(closing) or "ok"

    await flow.start(client, "r", None)
    async with keelson.connect() as closing, working(closing, lambda run: run.call("c", finish, max_attempts=1)):
        await begun.wait()
        closes = [asyncio.create_task(closing.close()) for _ in range(2)]
        await read(client)
        go_on.set()
        await asyncio.gather(*closes)
    assert await execute(client, lambda run: run.call("c", lambda _: "again")) == "ok"


def test_an_exit_from_a_signals_handler_is_told_from_the_codes_own():
    old = signal.signal(signal.SIGUSR1, lambda *_: sys.exit())
    try:
        for exit, is_stop in (sys.exit, False), (lambda: signal.raise_signal(signal.SIGUSR1), True):
            with pytest.raises(SystemExit) as caught:
                exit()
            assert _failures.stops_the_program(caught.value) == is_stop
    finally:
        signal.signal(signal.SIGUSR1, old)


@pytest.mark.xfail(strict=True, reason="PT15: the second step might end the exception, so the first is taken")
async def test_a_bug_leaves_none_of_several_steps_before_its_raise(client):
    async def code(run):
        try:
            run.uper()
        except Exception:
            await run.call("notify", str)
            await run.now()
            raise

    await flow.start(client, "r", None)
    async with working(client, code):
        await await_block(client, "uper")
    assert (await client.runs.describe("r")).steps == 0


@pytest.fixture
def few_threads(monkeypatch):
    """The first two threads for handlers cannot be started."""
    start, refusals = threading.Thread.start, [RuntimeError("can't start new thread")] * 2

    def start_in_the_end(thread):
        if thread.name.startswith("keelson-handler") and refusals:
            raise refusals.pop()
        start(thread)

    monkeypatch.setattr(threading.Thread, "start", start_in_the_end)


async def test_a_call_that_finds_no_thread_loses_no_attempt(client, few_threads):
    calls = []

    def charge(key) -> str:
        calls.append(key)
        return "paid"

    assert await execute(client, lambda run: run.call("charge", charge, max_attempts=1)) == "paid"
    assert len(calls) == 1


async def test_a_job_that_finds_no_thread_loses_no_attempt(client, few_threads):
    async def is_settled():
        info = await jobs.describe(client)
        return info.ready + info.leased + info.waiting == 0

    jobs, handled = keelson.Queue("jobs", int), []
    await jobs.push(client, 1, max_attempts=1)
    async with running(jobs.consume(client, handled.append, lease=600)):
        await eventually(is_settled, True)
    assert [job.attempt for job in handled] == [1]


@pytest.mark.parametrize("where", ["between steps", "in a call"])
async def test_code_that_never_gives_the_loop_back_is_interrupted(client, monkeypatch, where):
    async def spin(_=None):
        until = time.monotonic() + 60
        while time.monotonic() < until and not ended:
            sum(range(1000))

    async def watched(_=None):
        try:
            await spin()
        finally:
            ended.append(type(sys.exception()))

    async def code(run):
        if where == "in a call":
            await run.call("spin", watched, timeout=0.1)
        elif not ended:
            link = run._branch.dispatcher.link  # The node would say this after 30 s.
            link.service._to_consumer.post(lambda: link._receive(run._branch.tag, Response(worker={"evict": True}).worker))
            try:
                await watched()
            finally:
                link.service._to_consumer.post(link._link.end)
        return "done"

    ended = []
    monkeypatch.setattr(keelson._worker_link, "_OVERSTAY_PINGS", {"evict": 1, "abort": 1}, raising=False)
    assert await execute(client, code) == "done"
    assert ended[0] is asyncio.CancelledError


async def reads_without_end(tx):
    for number in itertools.count():
        await keelson.Counters("{shop}/").get(tx, str(number))
        time.sleep(0.02)  # noqa: ASYNC251


async def swallows_its_time_out(tx):
    with contextlib.suppress(asyncio.CancelledError):
        await reads_without_end(tx)


async def fails_in_a_group(tx):
    async def check(item):
        await keelson.Counters("{shop}/").get(tx, item)
        raise keelson.PermanentError("sold out", code="sold_out")

    async with asyncio.TaskGroup() as checks:
        for item in "anvil", "rope":
            checks.create_task(check(item))


@pytest.mark.parametrize("code", [reads_without_end, swallows_its_time_out, fails_in_a_group])
async def test_a_canceled_read_does_not_hide_why_its_commit_has_failed(client, code):
    async def has_failure():
        return (await client.runs.describe("r")).failure is not None

    timeout, why = (600, "sold_out") if code is fails_in_a_group else (0.2, "keelson.deadline_exceeded")
    await flow.start(client, "r", None)
    async with working(client, lambda run: run.commit("c", code, timeout=timeout, max_attempts=1)):
        await eventually(has_failure, True)
    assert (await client.runs.describe("r")).failure.has(why)


@pytest.mark.parametrize("hangs", [False, True])
async def test_a_late_call_on_a_thread_may_still_write_but_not_hang(client, monkeypatch, hangs):
    monkeypatch.setattr("keelson._attempt.GRACE_SECONDS", 0.1 if hangs else 600, raising=False)
    ends, loop = asyncio.Queue(), asyncio.get_running_loop()

    def book(key):
        keelson._services._cut_short.get().result()
        try:
            client.from_thread(asyncio.Event().wait() if hangs else keelson.Counters("").add(client, "n", 1))
            loop.call_soon_threadsafe(ends.put_nowait, "written")
        except asyncio.CancelledError:
            loop.call_soon_threadsafe(ends.put_nowait, "canceled")

    async def code(run):
        await run.call("book", book, timeout=0.2)
        return ""

    await flow.start(client, "r", None)
    async with working(client, code):
        assert await ends.get() == ("canceled" if hangs else "written")


class SlowCodec:
    encode = digest = bytes

    def decode(self, data):
        time.sleep(3 * (data == b"cold"))
        return data


async def test_a_slow_codec_does_not_use_up_the_time_of_a_commit(keelson_node):
    notes = keelson.Keys("", str)
    async with keelson.connect(codec=SlowCodec()) as client:
        await notes.put(client, "n", "cold")
        assert await execute(client, lambda run: run.commit("c", measure, notes, timeout=2, max_attempts=1)) == "4"


async def measure(tx, notes) -> str:
    length = len(await notes.get(tx, "n"))
    await asyncio.sleep(0.01)
    return str(length)


@pytest.mark.parametrize("route", [None, "r"])
async def test_a_pop_keeps_its_lease_through_a_slow_codec(keelson_node, client, route):
    async with keelson.connect(codec=SlowCodec()) as slow:
        await jobs.push(slow, "cold", route="r", max_attempts=1)
        for _ in range(3):  # A stall of the machine can cost any lease.
            with contextlib.suppress(keelson.KeelsonError):
                return await jobs.ack(client, await (jobs.pop_from(slow, route, lease=2) if route else jobs.pop(slow, lease=2)))
            await eventually(lambda: is_ready_again(client), True)
    pytest.fail("the lease was lost every time")


async def is_ready_again(client):
    await jobs.redrive(client, all=True)
    return (await jobs.describe(client)).ready == 1
