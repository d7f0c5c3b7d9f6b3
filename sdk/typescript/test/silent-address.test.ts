import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import { connect, createServer, type AddressInfo } from "node:net";
import { pipeline } from "node:stream";
import { test } from "node:test";
import { Link, parseAddr } from "../src/driver/link.js";

test("each address of a name is tried, though the first accepts and is silent", async (t) => {
  const { host, port } = parseAddr(process.env.KEELSON_ADDR!);
  const [paused, impatience] = [createServer(), new AbortController()];
  paused.on("connection", (socket) => socket.on("error", () => {}).on("data", () => impatience.abort()));
  await once(paused.listen(0, "127.0.0.1"), "listening");
  const shared = (paused.address() as AddressInfo).port;
  const serving = createServer((socket) => pipeline(socket, connect(port, host), socket, () => {}));
  t.after(() => [paused, serving].forEach((server) => server.close()));
  await once(serving.listen(shared, "127.0.0.2"), "listening");
  const found = ["127.0.0.1", "127.0.0.2"].map((address) => ({ address, family: 4 }));
  t.mock.method(dns, "lookup", (_name: string, { all }: dns.LookupOptions, done: (...answer: unknown[]) => void) =>
    setImmediate(() => (all ? done(null, found) : done(null, found[0]!.address, 4))),
  );

  await assert.rejects(Link.open(`localhost:${shared}`, {}, impatience.signal));
  const link = await Link.open(`localhost:${shared}`, {}, t.signal);
  link.close();
  assert.ok(link.greeting.layout);
});
