// A node that exists only in memory, with which the thread of renewer.ts rehearses a renewal.

import type { Socket } from "node:net";
import { Duplex } from "node:stream";
import type { MessageInitShape } from "@bufbuild/protobuf";
import { ignore } from "../async.js";
import { LayoutSchema } from "../gen/api/cluster_pb.js";
import { AnswerSchema, ReplySchema } from "../gen/api/command_pb.js";
import { create, toBinary } from "../protobuf.js";
import { FrameReader } from "./frames.js";
import { SLOTS } from "./limits.js";
import type { Destination } from "./loop-state.js";

const UPGRADED = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: keelson/1\r\n\r\n";
const layout = create(LayoutSchema, { nodes: [{ id: 1 }], partitions: [{ slotEnd: SLOTS }] });
const reply = toBinary(ReplySchema, create(ReplySchema, { results: [{ kind: { case: "renew", value: {} } }] }));

export const STAND_IN: Destination = { addrs: ["stand-in"], namespace: "default", layout: toBinary(LayoutSchema, layout) };

/** Gives a socket that leads nowhere. It greets, and grants each call, provided that their tags count from 1. */
export function openStandIn(): Socket {
  const reader = new FrameReader();
  let [isUpgraded, tag] = [false, 0n];
  const write = (chunk: Buffer, _: unknown, done: () => void): void => {
    const answers = isUpgraded
      ? reader.read(chunk).map(() => frame({ tag: ++tag, index: tag, reply }))
      : [Buffer.from(UPGRADED), frame({ layout, node: 1 })];
    isUpgraded = true;
    setImmediate(() => socket.push(Buffer.concat(answers)));
    done();
  };
  const socket = new Duplex({ read: ignore, write }).on("error", ignore);
  setImmediate(() => socket.emit("connect"));
  return socket as Socket;
}

/** These answers are so short that their length takes one byte. */
function frame(answer: MessageInitShape<typeof AnswerSchema>): Uint8Array {
  const body = toBinary(AnswerSchema, create(AnswerSchema, answer));
  return Uint8Array.of(body.length, ...body);
}
