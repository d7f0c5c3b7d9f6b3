import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { create, fromBinary, fromJson } from "@bufbuild/protobuf";
import { frameCalls, FrameReader, SLOW_PING, type Call } from "../src/driver/frames.js";
import { addressCommand, nameSlot, routeOf } from "../src/driver/route.js";
import { formatCursor } from "../src/driver/watch.js";
import { idempotencyKey } from "../src/engine/attempt.js";
import { Failure } from "../src/failure.js";
import { CallSchema, CommandSchema } from "../src/gen/api/command_pb.js";
import { FailureSchema } from "../src/gen/api/runs_pb.js";
import { jobKey } from "../src/job.js";

const vectors = JSON.parse(readFileSync(new URL("../../../conformance/testdata/vectors.json", import.meta.url), "utf8"));

test("slots", () => {
  for (const { namespace, name, route, slot } of vectors.slots) assert.deepEqual([routeOf(name), nameSlot(namespace, name)], [route, slot]);
});

test("commands", () => {
  for (const vector of vectors.commands) {
    const command = fromJson(CommandSchema, vector.command);
    addressCommand(command);
    const routes = command.effects.flatMap(({ kind }) => (kind.case === "push" || kind.case === "pop" ? [kind.value.route] : []));
    assert.deepEqual([command.slot, routes], [vector.slot, vector.routes]);
  }
});

test("idempotency keys", () => {
  for (const v of vectors.keys) assert.equal(idempotencyKey(v.namespace, v.run, v.path, Buffer.from(v.incarnation, "base64")), v.key);
});

test("keys of jobs", () => {
  for (const v of vectors.jobs) assert.equal(jobKey(v.namespace, v.id, BigInt(v.pushedAtMs)), v.key);
});

test("cursors", () => {
  for (const { cluster: clusterId, namespace, key, position, cursor } of vectors.cursors) {
    const slot = nameSlot(namespace, key);
    assert.equal(
      formatCursor({ clusterId, namespace, key, prefix: false }, [{ slot, slotEnd: slot + 1, position: BigInt(position) }]),
      cursor,
    );
  }
});

test("failures", () => {
  for (const { failure: recorded, is = [], isNot = [], code } of vectors.failures) {
    const failure = new Failure(fromJson(FailureSchema, recorded));
    assert.deepEqual([[...is, ...isNot].filter((text) => failure.is(text)), failure.code], [is, code]);
  }
});

test("calls come out whole, wherever the stream is cut", () => {
  const calls = [1, 118, 119, 20_000].map((size, i): [number, Call] => [
    2 ** (17 * i),
    { kind: (["command", "query", "stale query"] as const)[i % 3]!, slot: size % 16384, body: new Uint8Array(size).fill(size) },
  ]);
  const messages = calls.map(([tag, { kind, slot, body }]) =>
    create(CallSchema, { tag: BigInt(tag), slot, [kind === "command" ? "command" : "query"]: body, stale: kind === "stale query" }),
  );
  const stream = Buffer.concat([frameCalls(calls.slice(0, 2)), Uint8Array.of(0), frameCalls(calls.slice(2)), SLOW_PING]);
  for (const size of [1, 2, 3, 130, 131, 5000, stream.length]) {
    const [reader, read] = [new FrameReader(), [] as unknown[]];
    for (let at = 0; at < stream.length; at += size) {
      read.push(...reader.read(stream.subarray(at, at + size)).map((message) => fromBinary(CallSchema, message)));
    }
    assert.deepEqual([read, reader.slow], [messages, true]);
  }
  assert.throws(() => new FrameReader().read(Uint8Array.of(0xff, 0xff, 0xff, 0x7f)), /malformed/);
});
