"""Does what the conformance suite tells it, with the Python SDK. See sdk/conformance/README.md."""

import asyncio
import json
import logging
import os
import sys
from collections import defaultdict
from pathlib import Path

from subject_ops import Boom, apply, given, jobs, name_of, say, script, seconds, start_options, streams, texts
from subject_script import Scripts
from subject_tally import bump, serve_tally
from subject_trip import edit_trip, travel

import keelson

clients, tasks = {}, {}
ONLY_READ = ("get", "scan", "watch", "read", "follow")


def explain(error):
    if isinstance(error, keelson.KeelsonError):
        return {"code": error.code, "unknown": error.outcome_unknown, "offset": error.offset, "message": str(error)}
    details = error.details("declined") if isinstance(error, keelson.Failure) else None
    return {"is": name_of(error), "details": details, "message": str(error)}


async def collect(items, show, count=None):
    shown = []
    async for item in items:
        shown.append(show(item))
        if len(shown) == count:
            break
    return shown


async def gather(count, consume):
    """Runs a consumer until it has found so many things, or the request is aborted."""
    found = []

    def find(item):
        found.append(item)
        if len(found) == count:
            consuming.cancel()

    consuming = asyncio.create_task(consume(find))
    try:
        await consuming
    except asyncio.CancelledError:
        return found


def show_job(job):
    payload = job.payload.decode() if isinstance(job.payload, bytes) else job.payload
    return {"id": job.id, "lease": job.lease, "payload": payload, "attempt": job.attempt, "lastError": job.last_error}


def show_step(step):
    return f"{step.place} {step.kind} {step.name}"


def settled(answer):
    answer = answer.value if isinstance(answer, keelson.Pending) else answer
    return answer.created if isinstance(answer, keelson.Started) else answer


async def transact(client, r):
    async def code(tx):
        answers = []
        for step in r["steps"]:
            try:
                answers.append(await apply(tx, defaultdict(lambda: None, step)))
            except Exception:
                if not step.get("catch"):
                    raise
                answers.append("caught")
        return answers

    return await client.transact_once(r["once"], code) if r["once"] else [settled(answer) for answer in await client.transact(code)]


def fail_at(payload):
    if kind := {"flaky": Boom, "buggy": TypeError}.get(payload):
        raise kind("boom")


async def consume(client, r):
    async def slowly(_):
        say(event="called slow", worker=r["id"])
        await asyncio.sleep(seconds(r["takesMs"]))

    async def ack_first(job):
        await client.transact(lambda tx: jobs.ack(tx, job))
        try:
            await slowly(job)
        finally:
            say(event="aborted slow" if sys.exception() else "ended slow", worker=r["id"])

    def start(find):
        async def job_handler(job):
            if job.attempt == 1:
                fail_at(job.payload)
            find(job.payload + job.last_error)

        async def record_handler(record):
            if r["fails"]:
                fail_at(record.value)
            find(f"{record.stream} {record.value}")

        is_slow = r["op"].startswith("slow")
        options = given(**{"stop_timeout" if is_slow else "lease": seconds(r["ms"])})
        if r["early"]:
            return jobs.consume(client, ack_first, lease=seconds(r["leaseMs"]))
        if r["op"] in ("consume", "slowJobs"):
            return jobs.consume(client, slowly if is_slow else job_handler, **options)
        return streams.consume(client, r["name"], slowly if is_slow else record_handler, streams=r["values"] or (), **options)

    return await gather(r["count"], start)


async def perform(client, r):
    match r["op"]:
        case "work":
            return await Scripts(client, r).work()
        case "edit":
            return await edit_trip(client, r)
        case "travel":
            return await travel(client, r)
        case "bump":
            return await bump(client, r)
        case "tally":
            return await serve_tally(client, r)
        case "close":
            return await client.close()
        case "transact":
            return await transact(client, r)
        case "consume" | "group" | "slowJobs" | "slowRecords":
            return await consume(client, r)
        case "scan":
            return await collect(texts.scan(client, **given(prefix=r["prefix"], after=r["after"])), lambda entry: entry.key)
        case "watch":
            watch = await texts.watch(client, **given(key=r["key"], prefix=r["prefix"], cursor=r["cursor"]))
            changes = r["count"] and await collect(watch, lambda c: f"{c.key} deleted" if c.deleted else f"{c.key}={c.value}", r["count"])
            return {"changes": changes or [], "cursor": watch.cursor}
        case "read" | "follow":
            records = getattr(streams, r["op"])(client, r["name"], offset=r["offset"], epoch=r["epoch"], provenance=r["provenance"])
            return await collect(records, lambda record: f"{record.offset} {record.value}", r["count"])
        case "retain" if r["permanent"]:
            return await streams.retain(client, r["name"], max_age=0, max_bytes=0)
        case "retain":
            return await streams.retain(client, r["name"], max_age=seconds(r["ms"]))
        case "erase":
            return await streams.erase(client, r["name"], r["offset"], r["epoch"])
        case "pop":
            return show_job(await jobs.pop(client, **given(lease=seconds(r["ms"]), route=r["route"])))
        case "count":
            info = await jobs.describe(client)
            return {name: getattr(info, name) for name in ("ready", "waiting", "leased", "dead", "held")}
        case "dead":
            return await collect(jobs.dead(client), show_job)
        case "undelivered":
            letters = [(job.undelivered, job.payload.decode(errors="replace")) async for job in keelson.undelivered.dead(client)]
            return [f"{u.reason} {u.kind} {u.signal}{u.workflow} for {u.target}: {payload}" for u, payload in letters]
        case "letters":
            letters = [job.undelivered async for job in keelson.undelivered.dead(client)]
            return [{"reason": u.reason, "kind": u.kind, "uid": u.uid, "step": u.step} for u in letters]
        case "discard":
            return await keelson.undelivered.discard(client, all=True)
        case "redrive":
            return await jobs.redrive(client, all=True)
        case "limit":
            return await client.limits.set(queue=jobs.name, key=r["fairnessKey"], concurrency=r["count"])
        case "unlimit":
            return await client.limits.remove(queue=jobs.name, key=r["fairnessKey"])
        case "limits":
            return await collect(client.limits.list(), lambda limit: [limit.queue, limit.key, limit.concurrency])
        case "usage":
            return await collect(client.limits.usage(), lambda usage: [usage.limit.key, usage.active, usage.held])
    return await operate(client, r)


def show_bulk(info):
    return f"{info.id} {info.action} {info.status} {info.treated}"


async def search(client, r):
    which = given(status=r["status"], tags=r["tags"], id_prefix=r["prefix"], awaited_signal=r["awaits"], waiting_for=r["waitingFor"])
    which |= given(owes_compensation=r["owes"])
    match r["op"]:
        case "search":
            return await collect(client.runs.list(**which), lambda info: " ".join([info.id, *map("=".join, info.tags.items())]))
        case "countRuns":
            return await client.runs.count(**which)
        case "bulk":
            message = (keelson.Signal("nudge", str), r["value"]) if r["action"] == "signal" else ()
            return show_bulk(await getattr(client.bulks, r["action"])(r["name"], which, *message))
        case "bulks":
            return await collect(client.bulks.list(), show_bulk)
    return show_bulk(await (client.bulks.stop if r["op"] == "bulkStop" else client.bulks.result)(r["name"]))


async def operate(client, r):
    runs, run, uid = client.runs, r["run"], r["uid"]
    match r["op"]:
        case "execute":
            return await script.execute(client, run, r["steps"], **start_options(r))
        case "update":
            start = None if r["steps"] is None else script.new_run(r["steps"])
            return await keelson.Update(r["name"] or "deposit", str, str).ask(client, run, r["value"], id=r["key"], uid=uid, start=start)
        case "result":
            return await script.result(client, run, uid=uid)
        case "describe":
            i = await runs.describe(run, uid=uid)
            return {
                "deadline": max((round(step.wake_at.timestamp() * 1000) for step in i.open_steps if step.wake_at), default=0),
                "status": i.status, "open": list(map(show_step, i.open_steps)), "generation": i.generation, "lostLeases": i.lost_leases,
                "retrying": any(step.attempts for step in i.open_steps),
                "served": i.served, "uid": i.uid, "previous": i.previous_uid, "undelivered": i.undelivered_signals,
                "repeats": i.repeated_starts, "children": i.unfinished_child_ids, "awaitsChildren": i.awaits_children,
                "unanswered": i.unanswered_updates, "unread": len(i.unread_signals),
                "selects": " ".join(name for step in i.open_steps for name in step.signals + step.child_ids),
                "owed": i.owed_compensation or "", "is": name_of(i.failure), "message": str(i.failure),
            }  # fmt: skip
        case "history":
            return list(map(show_step, (await runs.history(run, uid=uid)).steps))
        case "runs":
            return await collect(runs.list(status=r["status"]), lambda info: info.id)
        case "cancel" | "terminate" | "pause" | "resume" | "stopWaiting":
            return await getattr(runs, r["op"].replace("W", "_w"))(run, uid=uid)
        case "search" | "countRuns" | "bulk" | "bulkResult" | "bulkStop" | "bulks":
            return await search(client, r)
        case "fork":
            return await runs.fork(run, r["name"], r["count"] or 0)
        case "schedule":
            return await script.schedule(client, r["name"], r["cron"], r["steps"], zone=r["zone"], only_latest=bool(r["onlyLatest"]))
        case "unschedule":
            return await runs.unschedule(r["name"])
        case "scheduleInfos":
            return await collect(
                runs.schedules(),
                lambda s: {"name": s.name, "zone": s.zone or "", "onlyLatest": s.only_latest, "next": s.next_at.isoformat()},
            )
        case "schedules":
            return await collect(runs.schedules(), lambda schedule: f"{schedule.name} {schedule.cron}")
    return settled(await apply(client, r))


async def connect(secret=None, **options):
    options["accept_plain"] = options.pop("acceptPlain", False)
    if secret:
        sys.path.append(str(Path(__file__).parent.parent / "examples"))
        from encryption import Encryption

        options["codec"] = Encryption({1: secret.encode()}, 1, secret.encode())
    return await keelson.connect(**options)


async def serve(r):
    try:
        if r["op"] == "abort":
            return say(id=r["id"], value=tasks[r["target"]].cancel())
        if (name := json.dumps(r["client"])) not in clients:
            clients[name] = asyncio.create_task(connect(**r["client"]))
        client = await asyncio.shield(clients[name])
        async with asyncio.timeout(seconds(r["timeoutMs"])):
            say(id=r["id"], value=await perform(client, r))
    except (asyncio.CancelledError, TimeoutError):  # In Python, whoever gives up gets the language's own error.
        say(id=r["id"], error={"code": "unavailable", "unknown": r["op"] not in ONLY_READ})
    except Exception as error:
        say(id=r["id"], error=explain(error))


async def main():
    logging.getLogger("keelson").disabled = True
    while line := await asyncio.to_thread(sys.stdin.buffer.readline):
        request = defaultdict(lambda: None, json.loads(line))
        tasks[request["id"]] = asyncio.create_task(serve(request))
    os._exit(0)


asyncio.run(main())
