import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fromJson } from "@bufbuild/protobuf";
import { frame, FrameReader } from "../src/driver/frames.js";
import { addressCommand, nameSlot, routeOf } from "../src/driver/route.js";
import { idempotencyKey } from "../src/engine/attempt.js";
import { Failure } from "../src/failure.js";
import { CommandSchema } from "../src/gen/api/command_pb.js";
import { FailureSchema } from "../src/gen/api/runs_pb.js";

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
  for (const v of vectors.keys) assert.equal(idempotencyKey(v.namespace, v.run, v, Buffer.from(v.incarnation, "base64")), v.key);
});

test("failures", () => {
  for (const { failure: recorded, is = [], isNot = [], code } of vectors.failures) {
    const failure = new Failure(fromJson(FailureSchema, recorded));
    assert.deepEqual([[...is, ...isNot].filter((text) => failure.is(text)), failure.code], [is, code]);
  }
});

test("frames come out whole, wherever the stream is cut", () => {
  const messages = [1, 127, 128, 20_000].map((size) => new Uint8Array(size).fill(size));
  const stream = Buffer.concat([frame(messages.slice(0, 2)), Uint8Array.of(0), frame(messages.slice(2)), Uint8Array.of(0x80, 0x80, 0)]);
  for (const size of [1, 2, 3, 130, 131, 5000, stream.length]) {
    const [reader, read] = [new FrameReader(), [] as Uint8Array[]];
    for (let at = 0; at < stream.length; at += size) read.push(...reader.read(stream.subarray(at, at + size)));
    assert.deepEqual([read, reader.slow], [messages, true]);
  }
  assert.throws(() => new FrameReader().read(Uint8Array.of(0xff, 0xff, 0xff, 0x7f)), /malformed/);
});
