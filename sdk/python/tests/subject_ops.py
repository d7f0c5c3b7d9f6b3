"""The ops of subject.py that its workflows need too."""

import json
import threading
from typing import Any

import keelson

texts, numbers, streams = keelson.Keys("", str), keelson.Counters(""), keelson.Streams("", str)
jobs, orders, script = keelson.Queue("jobs", str), keelson.Queue("orders", Any), keelson.Workflow("script", Any, str)
output = threading.Lock()


class Boom(keelson.ApplicationError):
    def __init__(self, message):
        super().__init__(message, code="boom")


def say(**line):
    with output:
        print(json.dumps(line), flush=True)


def seconds(ms):
    return ms / 1000 if ms else None


def given(**options):
    return {name: value for name, value in options.items() if value is not None}


def name_of(error):
    if not isinstance(error, keelson.Failure):
        return "boom" if isinstance(error, Boom) else ""
    if error.has("declined"):
        return "declined/" + error.details("declined")["reason"]
    codes = ["boom", *(f"keelson:{code}" for code in ("conflict", "out_of_bounds", "cross_route", "too_large", "already_exists"))]
    codes += [f"keelson.{kind}" for kind in ("canceled", "terminated", "panic", "mismatch", "crashed")]
    return next((code.removeprefix("keelson").lstrip(".:") for code in codes if error.has(code)), "")


def start_options(r):
    return {"if_running": r["ifRunning"], "if_ended": r["ifEnded"], "idempotency_key": r["once"], "tags": r["tags"]}


async def apply(scope, r):
    """Does the ops that can be part of a transaction."""
    once, ms = {"idempotency_key": r["once"]}, seconds(r["ms"])
    match r["op"]:
        case "get":
            entry = await texts.lookup(scope, r["key"], stale=r["stale"])
            return entry and entry.value
        case "put" | "putString":
            conditions = given(if_version=r["ifVersion"], if_value=r["ifValue"])
            version = await texts.put(scope, r["key"], r["value"] * (r["count"] or 1), ttl=ms, **conditions, **once)
            return version if conditions else None
        case "delete":
            return await texts.delete(scope, r["key"], **given(if_version=r["ifVersion"]), **once)
        case "expires":
            return (await texts.lookup(scope, r["key"])).expires_at is not None
        case "add":
            for name, value in (r["tags"] or {}).items():
                await scope.tag(name, value)
            return await numbers.add(scope, r["key"], r["by"], min=r["min"], max=r["max"], ttl=ms, **once)
        case "swap":
            await numbers.put(scope, r["key"], after := (await numbers.get(scope, r["key"]) or 0) + 1)
            return after
        case "append":
            return await streams.append_all(scope, r["name"], r["values"], **given(if_end=r["ifEnd"]), **once)
        case "end":
            return await streams.end(scope, r["name"], stale=r["stale"])
        case "push":
            keys = given(route=r["route"], priority=r["priority"], order_key=r["orderKey"], fairness_key=r["fairnessKey"])
            return await jobs.push(scope, r["value"], delay=ms, max_attempts=r["maxAttempts"], **keys, **once)
        case "ack":
            return await jobs.ack(scope, r["lease"])
        case "extend":
            return await jobs.extend(scope, r["lease"], ms)
        case "release":
            return await jobs.release(scope, r["lease"], error=Boom("boom"), delay=ms or 0)
        case "start" | "begin":
            started = await script.start(scope, r["run"], r["steps"], **start_options(r))
            return started.uid if r["op"] == "begin" else started
        case "order":
            return await orders.push(scope, r["steps"], run_id=r["run"])
        case "signal":
            options = given(key=r["key"], before_start=r["early"], uid=r["uid"], start=r["steps"] and script.new_run(r["steps"]))
            return await keelson.Signal(r["name"] or "nudge", str).send(scope, r["run"], r["value"] or "", **options)
        case "fail":
            raise Boom("it went boom")
    raise NotImplementedError(f"there is no op {r['op']}")
