// Makes, encodes and decodes messages, as the functions of the same names in protobuf-es do, but several times as fast.
//
// The library walks a table of fields, so one line of its code sees every kind of message, and V8 cannot optimise that line. Here each
// kind of message gets functions of its own, which are compiled from its descriptor when it is first used. Their source is made only of
// the names and numbers in api/. The library still does whatever is unusual: it judges values of the wrong type, and it does all of the
// work in a process that forbids code generation. test/protobuf.test.ts compares the two.

import * as library from "@bufbuild/protobuf";
import { ScalarType, type DescField, type DescMessage, type MessageInitShape, type MessageShape } from "@bufbuild/protobuf";
import { FeatureSet_FieldPresence as Presence } from "@bufbuild/protobuf/wkt";
import { NO_BYTES, Reader, Writer } from "./wire.js";

/** Gives a message in which every field that `init` lacks has its zero value. A message is given back as it is. */
export function create<Schema extends DescMessage>(schema: Schema, init?: MessageInitShape<Schema>): MessageShape<Schema> {
  return (CAN_COMPILE ? functionsOf(schema).create(init ?? {}) : library.create(schema, init)) as MessageShape<Schema>;
}

const writer = new Writer();

/** Encodes a message, and throws if a field has a value that it cannot hold. */
export function toBinary<Schema extends DescMessage>(schema: Schema, message: MessageShape<Schema>): Uint8Array {
  if (!CAN_COMPILE) return library.toBinary(schema, message);
  try {
    functionsOf(schema).write(writer, message);
    return writer.take();
  } catch {
    writer.take();
    return library.toBinary(schema, message);
  }
}

/** Decodes a message, whose fields of bytes are views of `data`. It drops fields that it does not know. */
export function fromBinary<Schema extends DescMessage>(schema: Schema, data: Uint8Array): MessageShape<Schema> {
  if (!CAN_COMPILE) return library.fromBinary(schema, data);
  return functionsOf(schema).read(new Reader(data), data.length) as MessageShape<Schema>;
}

const CAN_COMPILE = (() => {
  try {
    return new Function("return true")() as boolean;
  } catch {
    return false;
  }
})();

/** What has been compiled for one kind of message. */
interface Functions {
  create(init: object): unknown;
  write(writer: Writer, message: unknown): void;
  read(reader: Reader, end: number): unknown;
}

const compiled = new Map<DescMessage, Functions>();

function functionsOf(schema: DescMessage): Functions {
  let functions = compiled.get(schema);
  if (functions) return functions;
  // It is entered before it is filled in, since a message may contain itself.
  compiled.set(schema, (functions = {} as Functions));
  const nested = schema.fields.filter((field) => field.message);
  const source = `return { ${createSource(schema)}, ${writeSource(schema)}, ${readSource(schema)} }`;
  const compile = new Function("NO_BYTES", ...nested.map(nestedName), source);
  return Object.assign(functions, compile(NO_BYTES, ...nested.map((field) => functionsOf(field.message!))));
}

/** The variable that has the functions for a field's message. */
function nestedName(field: DescField): string {
  return `nested${field.number}`;
}

const [VARINT, EIGHT_BYTES, DELIMITED] = [0, 1, 2];

/** For each type that api/ uses: the method of a Reader and a Writer, the wire type, and the zero value. */
const SCALARS: Partial<Record<ScalarType, [method: keyof Reader & keyof Writer, wireType: number, zero: string]>> = {
  [ScalarType.BOOL]: ["bool", VARINT, "false"],
  [ScalarType.INT32]: ["int32", VARINT, "0"],
  [ScalarType.UINT32]: ["uint32", VARINT, "0"],
  [ScalarType.INT64]: ["int64", VARINT, "0n"],
  [ScalarType.UINT64]: ["uint64", VARINT, "0n"],
  [ScalarType.FIXED64]: ["fixed64", EIGHT_BYTES, "0n"],
  [ScalarType.DOUBLE]: ["double", EIGHT_BYTES, "0"],
  [ScalarType.STRING]: ["string", DELIMITED, '""'],
  [ScalarType.BYTES]: ["bytes", DELIMITED, "NO_BYTES"],
};

function scalarOf(field: DescField) {
  const scalar = field.fieldKind === "map" ? undefined : SCALARS[field.scalar ?? ScalarType.INT32]; // An enum is an int32.
  if (!scalar) throw new Error(`protobuf.ts cannot handle the type of the ${field}`);
  return { method: scalar[0], wireType: scalar[1], zero: scalar[2] };
}

function keyOf(field: DescField, wireType = field.message ? DELIMITED : scalarOf(field).wireType): number {
  return field.number * 8 + wireType;
}

function zeroOf(field: DescField): string {
  if (field.fieldKind === "list") return "[]";
  return field.message || field.presence !== Presence.IMPLICIT ? "undefined" : scalarOf(field).zero;
}

function createSource({ typeName, members }: DescMessage): string {
  const made = (field: DescField, init: string) => (field.message ? `${nestedName(field)}.create(${init})` : init);
  const values = members.map((member) => {
    if (member.kind === "oneof") {
      const cases = member.fields.map(
        (field) => `v.case === "${field.localName}" ? { case: "${field.localName}", value: ${made(field, "v.value")} } : `,
      );
      return `{ case: undefined } : ${cases.join("")}{ case: undefined }`;
    }
    return `${zeroOf(member)} : ${member.fieldKind === "list" && member.message ? `v.map(${nestedName(member)}.create)` : made(member, "v")}`;
  });
  return `create(init) {
    if (init.$typeName === "${typeName}") return init;
    let v;
    return { $typeName: "${typeName}", ${members.map(({ localName }, i) => `${localName}: (v = init.${localName}) == null ? ${values[i]}`)} };
  }`;
}

/** A Writer works from the end, so the last field comes first, and a value comes before its length and its key. */
function writeSource({ fields }: DescMessage): string {
  const statements = fields
    .toSorted((a, b) => b.number - a.number)
    .map((field) => {
      const delimited = (write: string) => `const before = w.length; ${write}; w.uint32(w.length - before)`;
      const value = (v: string) => (field.message ? delimited(`${nestedName(field)}.write(w, ${v})`) : `w.${scalarOf(field).method}(${v})`);
      const entry = (v: string) => `{ ${value(v)}; w.uint32(${keyOf(field)}); }`;
      if (field.oneof) return `v = m.${field.oneof.localName}; if (v.case === "${field.localName}") ${entry("v.value")}`;
      const get = `v = m.${field.localName};`;
      if (field.fieldKind === "list") {
        const each = "for (let i = v.length - 1; i >= 0; i--)";
        if (!field.packed) return `${get} ${each} ${entry("v[i]")}`;
        return `${get} if (v.length > 0) { ${delimited(`${each} ${value("v[i]")}`)}; w.uint32(${keyOf(field, DELIMITED)}); }`;
      }
      const zero = zeroOf(field);
      return `${get} if (${zero === "NO_BYTES" ? "!(v instanceof Uint8Array) || v.length > 0" : `v !== ${zero}`}) ${entry("v")}`;
    });
  return `write(w, m) { let v; ${statements.join("\n")} }`;
}

function readSource({ typeName, members, fields }: DescMessage): string {
  const cases = fields.map((field) => {
    const value = field.message ? `${nestedName(field)}.read(r, r.delimited())` : `r.${scalarOf(field).method}()`;
    const [label, variable] = [`case ${keyOf(field)}:`, `_${(field.oneof ?? field).localName}`];
    if (field.oneof) return `${label} ${variable} = { case: "${field.localName}", value: ${value} }; break;`;
    if (field.fieldKind !== "list") return `${label} ${variable} = ${value}; break;`;
    const packed = `case ${keyOf(field, DELIMITED)}: for (const end = r.delimited(); r.before(end);) ${variable}.push(${value}); break;`;
    return `${label} ${variable}.push(${value}); break; ${field.packed ? packed : ""}`;
  });
  return `read(r, end) {
    ${members.map((member) => `let _${member.localName} = ${member.kind === "oneof" ? "undefined" : zeroOf(member)};`).join("\n")}
    while (r.before(end)) {
      const key = r.uint32();
      switch (key) { ${cases.join("\n")} default: r.skip(key % 8); }
    }
    return {
      $typeName: "${typeName}",
      ${members.map(({ kind, localName }) => `${localName}: _${localName}${kind === "oneof" ? " ?? { case: undefined }" : ""}`)}
    };
  }`;
}
