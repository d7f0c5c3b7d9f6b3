// The values of protobuf's wire format, for protobuf.ts.

/** Making a typed array is slow, so all empty fields of bytes share this one. */
export const NO_BYTES = new Uint8Array();

/** Many small messages are written into one buffer, which lives as long as any of them. Node's own pool has this size too. */
const SLAB_BYTES = 8 << 10;
const MAX_VARINT_BYTES = 10;
/** A varint of so many bytes has 49 bits, which a number holds exactly. */
const EXACT_VARINT_BYTES = 7;
/** Up to this length, a loop in JavaScript copies a string sooner than a call into Node does. */
const SHORT = 48;

/**
 * Writes a message backwards, from its last byte to its first, so that the length of each part is known when its turn comes. Each
 * method throws at a value that is not exactly of its type.
 */
export class Writer {
  #buffer = Buffer.alloc(0);
  #start = 0;
  #end = 0;

  /** How much has been written of this message. */
  get length(): number {
    return this.#end - this.#start;
  }

  /** Gives the message, and begins the next. */
  take(): Uint8Array {
    const buffer = this.#buffer;
    const message = new Uint8Array(buffer.buffer, buffer.byteOffset + this.#start, this.length);
    this.#end = this.#start;
    if (buffer.length > 2 * SLAB_BYTES) this.#grow(0); // Later messages must not keep a large one in memory.
    return message;
  }

  bool(value: boolean): void {
    expect(typeof value === "boolean");
    this.#varint(value ? 1 : 0);
  }

  uint32(value: number): void {
    expect(value >>> 0 === value);
    this.#varint(value);
  }

  int32(value: number): void {
    expect((value | 0) === value);
    if (value >= 0) this.#varint(value);
    else this.int64(BigInt(value));
  }

  int64(value: bigint): void {
    expect(BigInt.asIntN(64, value) === value);
    this.uint64(BigInt.asUintN(64, value));
  }

  uint64(value: bigint): void {
    expect(BigInt.asUintN(64, value) === value);
    const number = Number(value);
    if (number <= Number.MAX_SAFE_INTEGER) return this.#varint(number);
    this.uint64(value >> 7n);
    const at = this.#reserve(1);
    this.#buffer[at] = 0x80 | Number(value & 0x7fn);
  }

  fixed64(value: bigint): void {
    const at = this.#reserve(8);
    this.#buffer.writeBigUInt64LE(value, at);
  }

  double(value: number): void {
    expect(typeof value === "number");
    const at = this.#reserve(8);
    this.#buffer.writeDoubleLE(value, at);
  }

  string(value: string): void {
    expect(typeof value === "string");
    if (value.length <= SHORT) {
      const at = this.#reserve(value.length);
      const buffer = this.#buffer;
      let bits = 0;
      for (let i = 0; i < value.length; i++) bits |= buffer[at + i] = value.charCodeAt(i);
      if (bits < 0x80) return this.#varint(value.length);
      this.#start += value.length; // It is not ASCII.
    }
    const length = Buffer.byteLength(value);
    const at = this.#reserve(length);
    this.#buffer.write(value, at, length);
    this.#varint(length);
  }

  bytes(value: Uint8Array): void {
    expect(value instanceof Uint8Array);
    const at = this.#reserve(value.length);
    this.#buffer.set(value, at);
    this.#varint(value.length);
  }

  #varint(value: number): void {
    let at = this.#reserve(varintBytes(value));
    const buffer = this.#buffer;
    for (; value > 0x7fffffff; value = Math.floor(value / 0x80)) buffer[at++] = 0x80 | value;
    for (; value >= 0x80; value >>= 7) buffer[at++] = 0x80 | value;
    buffer[at] = value;
  }

  /** Says where so many more bytes go. It may replace the buffer. */
  #reserve(length: number): number {
    if (this.#start < length) this.#grow(length);
    return (this.#start -= length);
  }

  #grow(more: number): void {
    const { length } = this;
    const next = Buffer.allocUnsafeSlow(Math.max(SLAB_BYTES, length) + more + length);
    this.#buffer.copy(next, next.length - length, this.#start, this.#end);
    this.#buffer = next;
    this.#end = next.length;
    this.#start = next.length - length;
  }
}

function expect(fits: boolean): void {
  if (!fits) throw new TypeError("a value does not fit its field");
}

/** How long the varint of a whole number is. */
export function varintBytes(value: number): number {
  let length = 1;
  for (let limit = 0x80; value >= limit; limit *= 0x80) length++;
  return length;
}

/** Reads a message. Each method throws if its value is cut short. */
export class Reader {
  readonly #data: Uint8Array;
  #buffer?: Buffer;
  #at = 0;

  constructor(data: Uint8Array) {
    this.#data = data;
  }

  /** Whether there is more of a part that ends there. */
  before(end: number): boolean {
    if (this.#at > end) throw malformed();
    return this.#at < end;
  }

  /** Reads a length, and says where the part that has it ends. */
  delimited(): number {
    const end = this.uint32() + this.#at;
    if (end > this.#data.length) throw malformed();
    return end;
  }

  bool(): boolean {
    return this.uint32() !== 0;
  }

  uint32(): number {
    const byte = this.#data[this.#at]!;
    if (byte < 0x80) return (this.#at++, byte);
    const value = this.#varint();
    return typeof value === "number" ? value >>> 0 : Number(BigInt.asUintN(32, value));
  }

  int32(): number {
    return this.uint32() | 0;
  }

  uint64(): bigint {
    return BigInt(this.#varint());
  }

  int64(): bigint {
    const value = this.#varint();
    return typeof value === "number" ? BigInt(value) : BigInt.asIntN(64, value);
  }

  fixed64(): bigint {
    return this.#asBuffer().readBigUInt64LE((this.#at += 8) - 8);
  }

  double(): number {
    return this.#asBuffer().readDoubleLE((this.#at += 8) - 8);
  }

  string(): string {
    const end = this.delimited();
    const start = this.#at;
    this.#at = end;
    return this.#asBuffer().toString(undefined, start, end);
  }

  bytes(): Uint8Array {
    const end = this.delimited();
    const start = this.#at;
    this.#at = end;
    return this.#data.subarray(start, end);
  }

  /** Passes over a value of this wire type. */
  skip(wireType: number): void {
    if (wireType === 0) this.#varint();
    else if (wireType === 1) this.#at += 8;
    else if (wireType === 2) this.#at = this.delimited();
    else if (wireType === 5) this.#at += 4;
    else throw malformed();
  }

  #varint(): number | bigint {
    const data = this.#data;
    const start = this.#at;
    let value = 0;
    for (let i = 0, scale = 1; i < EXACT_VARINT_BYTES; i++, scale *= 0x80) {
      const byte = data[start + i]!;
      value += (byte & 0x7f) * scale;
      if (byte < 0x80) return ((this.#at += i + 1), value);
    }
    let large = BigInt(value);
    for (let i = EXACT_VARINT_BYTES; i < MAX_VARINT_BYTES; i++) {
      const byte = data[start + i]!;
      large |= BigInt(byte & 0x7f) << BigInt(7 * i);
      if (byte < 0x80) return ((this.#at += i + 1), BigInt.asUintN(64, large));
    }
    throw malformed(); // Beyond the end, a byte is undefined, which is never below 0x80.
  }

  #asBuffer(): Buffer {
    const data = this.#data;
    return (this.#buffer ??= Buffer.from(data.buffer, data.byteOffset, data.length));
  }
}

function malformed(): Error {
  return new Error("the message is not valid protobuf");
}
