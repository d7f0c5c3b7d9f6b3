// The SDK's own protobuf functions, against those of the library.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes, randomInt } from "node:crypto";
import { test } from "node:test";
import * as library from "@bufbuild/protobuf";
import { ScalarType, type DescField, type DescMessage } from "@bufbuild/protobuf";
import { AnswerSchema, CallSchema, CommandSchema, QuerySchema, ReplySchema } from "../src/gen/api/command_pb.js";
import { HoldSchema } from "../src/gen/api/workers_pb.js";
import { create, fromBinary, toBinary } from "../src/protobuf.js";

const pick = <T>(all: readonly T[]) => all[randomInt(all.length)]!;
const bits = (most: number) => BigInt.asUintN(randomInt(most + 1), pick([randomBytes(8).readBigUInt64LE(), -1n]));

const DRAW: Partial<Record<ScalarType, () => unknown>> = {
  [ScalarType.BOOL]: () => pick([true, false]),
  [ScalarType.INT32]: () => Number(BigInt.asIntN(32, bits(32))),
  [ScalarType.UINT32]: () => Number(bits(32)),
  [ScalarType.INT64]: () => BigInt.asIntN(64, bits(64)),
  [ScalarType.UINT64]: () => bits(64),
  [ScalarType.FIXED64]: () => bits(64),
  [ScalarType.DOUBLE]: () => pick([0, 0.1, -3, Infinity]),
  [ScalarType.STRING]: () => pick(["", "a", "é", "\u0100", "a😀", "x\ufeff"]).repeat(pick([1, 2, 48, 49, 200])),
  [ScalarType.BYTES]: () => new Uint8Array(randomBytes(pick([0, 1, 127, 128, 300, 300, 20_000]))),
};

function draw(schema: DescMessage, depth = 0): Record<string, unknown> {
  const value = (field: DescField) => (field.message ? draw(field.message, depth + 1) : DRAW[field.scalar ?? ScalarType.INT32]!());
  const init: Record<string, unknown> = {};
  for (const member of schema.members) {
    if (randomInt(8) < Math.max(depth, 2)) continue;
    const field = member.kind === "oneof" ? pick(member.fields) : member;
    if (member.kind === "oneof") init[member.localName] = { case: field.localName, value: value(field) };
    else init[member.localName] = field.fieldKind === "list" ? Array.from({ length: randomInt(4) }, () => value(field)) : value(field);
  }
  return init;
}

test("random messages are made, encoded and decoded as by the library", () => {
  for (const schema of [CommandSchema, QuerySchema, ReplySchema, CallSchema, AnswerSchema] as DescMessage[]) {
    const inits = Array.from({ length: 500 }, () => draw(schema));
    const encoded = inits.map((init) => toBinary(schema, create(schema, init))); // All first, since they share buffers.
    inits.forEach((init, i) => {
      const [expected, shown] = [library.create(schema, init), JSON.stringify(library.toJson(schema, library.create(schema, init)))];
      assert.ok(library.equals(schema, create(schema, init), expected), shown);
      assert.equal(Buffer.compare(encoded[i]!, library.toBinary(schema, expected)), 0, shown);
      assert.ok(library.equals(schema, fromBinary(schema, encoded[i]!), expected), shown);
    });
  }
});

test("a value that does not fit its field is refused, and spoils no later message", () => {
  const id = (number: bigint, firstSentMs = 0n) => ({ id: { number, firstSentMs } });
  for (const init of [{ slot: -1 }, { slot: 1.5 }, { waitMs: 2 ** 32 }, { waitMs: NaN }, id(-1n), id(2n ** 64n), id(1n, 2n ** 63n)]) {
    assert.throws(() => toBinary(CommandSchema, create(CommandSchema, { ...init, abandoned: true })));
    assert.deepEqual([...toBinary(HoldSchema, create(HoldSchema, { epoch: 1n }))], [16, 1]);
  }
});

test("unknown fields are passed over, and a message that is cut short is refused", () => {
  const known = [10, 1, 97, 16, 0x80, 1];
  const unknown = [24, 0xff, 1, 33, ...Array(8).fill(0xff), 42, 2, 16, 5, 53, ...Array(4).fill(0xff)];
  assert.deepEqual(fromBinary(HoldSchema, Uint8Array.of(...known, ...unknown)), create(HoldSchema, { runId: "a", epoch: 128n }));
  for (const length of [1, 2, 4, 5, 8, 12, 21, 25]) {
    assert.throws(() => fromBinary(HoldSchema, Uint8Array.of(...known, ...unknown).subarray(0, length)), /not valid/);
  }
});

test("a process that forbids code generation can still use messages", () => {
  const code = `
    import { create, fromBinary, toBinary } from "${new URL("../src/protobuf.js", import.meta.url)}";
    import { HoldSchema as schema } from "${new URL("../src/gen/api/workers_pb.js", import.meta.url)}";
    process.stdout.write(fromBinary(schema, toBinary(schema, create(schema, { runId: "a" }))).runId);`;
  const flags = ["--disallow-code-generation-from-strings", "--input-type=module", "--eval", code];
  assert.equal(execFileSync(process.execPath, flags, { encoding: "utf8" }), "a");
});
