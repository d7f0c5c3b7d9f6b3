// What a booking begins and ends with. The codecs are optional: without them the SDK stores JSON. These read and write what the
// booking in Go does, so that both can serve the same queue.

import { text, type Codec } from "keelson";

/** What a shipper asks for. */
export interface Order {
  id: string;
  shipper: string;
  /** One for each leg: one or two. */
  trucks: string[];
  pallets: number;
  /** For a carrier to accept. */
  deadline: Date;
  manifest: Uint8Array;
}

const STATUSES = ["paid", "full", "declined"] as const;

/** How a booking ended. */
export interface Receipt {
  status: (typeof STATUSES)[number];
  /** Counts the legs that were reserved. Unless the booking was paid, they were given back. */
  reserved: number;
  /** There is none if none accepted in time. */
  carrier?: string;
}

/** Two numbers as zigzag varints, a line of names, and the manifest. */
export const orderCodec: Codec<Order> = {
  encode({ id, shipper, trucks, pallets, deadline, manifest }) {
    const names = text.encode([id, shipper, ...trucks].join(" ") + "\n");
    return Buffer.concat([varint(pallets), varint(deadline.getTime()), names, manifest]);
  },
  decode(data) {
    let at = 0;
    const number = () => {
      let zigzag = 0;
      for (let scale = 1, more = true; more; scale *= 128) [zigzag, more] = [zigzag + (data[at]! & 127) * scale, data[at++]! > 127];
      return zigzag / 2;
    };
    const [pallets, deadline, lineEnd] = [number(), new Date(number()), data.indexOf(10, at)];
    const [id, shipper, ...trucks] = text.decode(data.subarray(at, lineEnd)).split(" ");
    if (lineEnd < 0 || !id || !shipper || trucks.length < 1 || trucks.length > 2) throw new Error("it is malformed");
    return { id, shipper, trucks, pallets, deadline, manifest: new Uint8Array(data.subarray(lineEnd + 1)) };
  },
};

function varint(positive: number): Uint8Array {
  const bytes = [];
  let zigzag = 2 * positive;
  for (; zigzag > 127; zigzag = Math.floor(zigzag / 128)) bytes.push(128 + (zigzag % 128));
  return Uint8Array.of(...bytes, zigzag);
}

export const receiptCodec: Codec<Receipt> = {
  encode: ({ status, reserved, carrier = "" }) => text.encode(String.fromCharCode(STATUSES.indexOf(status) + 1, reserved) + carrier),
  decode: (data) => ({ status: STATUSES[data[0]! - 1]!, reserved: data[1]!, carrier: text.decode(data.subarray(2)) || undefined }),
};
