// Code that blocks the event loop briefly must not add up, over a backlog, to the loss of a lease.

import assert from "node:assert/strict";
import { test } from "node:test";
import { keys, queue, runWorker, signal, streams, workflow, type Client } from "keelson";
import { paced, startDue } from "../src/async.js";
import { mayBlock } from "../src/driver/renewer.js";
import { enclosing } from "../src/enclosing.js";
import { eventually, open, until } from "./fixture.js";

const BACKLOG = [0, 1, 2, 3, 4, 5];

const block = (ms: number) => void Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);

/** Its work outlasts a slice, and it notes each piece that began before the event loop had run the timers since the last. */
class Blocker {
  done = 0;
  #backToBack = 0;
  #turned = true;

  work = (): void => {
    if (!this.#turned) this.#backToBack++;
    this.#turned = false;
    setTimeout(() => (this.#turned = true));
    block(15);
    this.done++;
  };

  async check(): Promise<void> {
    await eventually(() => this.done >= BACKLOG.length);
    assert.equal(this.#backToBack, 0);
  }
}

const [events, values, jobs] = [streams<number>("events/"), keys<number>("{values}/"), queue<number>("jobs")];

test("the event loop turns between a group's records, of one stream and of several", async (t) => {
  const [client, blocker, names] = [await open(t), new Blocker(), ["{s}a", "{s}b"]];
  for (const name of names) await events.appendAll(client, name, BACKLOG.slice(3));
  void events.consume(client, "g", blocker.work, { streams: names });
  await blocker.check();
});

test("the event loop turns between the jobs of one pop", async (t) => {
  const [client, blocker] = [await open(t), new Blocker()];
  for (const n of BACKLOG) await jobs.push(client, n, { route: "r" });
  void jobs.consume(client, blocker.work, { route: "r" });
  await blocker.check();
});

test("the event loop turns between the steps of runs that were taken together", async (t) => {
  const [client, blocker] = [await open(t), new Blocker()];
  const busy = workflow("busy", (run) => run.commit("work", blocker.work));
  for (const n of BACKLOG) await busy.start(client, `{r}${n}`);
  void runWorker(client, [busy]);
  await blocker.check();
});

for (const place of ["before the first step", "after a step"]) {
  test(`the event loop turns between the code of runs ${place}`, async (t) => {
    const [client, blocker] = [await open(t), new Blocker()];
    const busy = workflow("busy", async (run) => {
      if (place === "after a step") await run.call("quote", () => {});
      blocker.work();
    });
    for (const n of BACKLOG) await busy.start(client, `{r}${n}`);
    void runWorker(client, [busy]);
    await blocker.check();
  });
}

test("the event loop turns between the steps of a replay", async (t) => {
  const [client, blocker, go] = [await open(t), new Blocker(), signal("go")];
  let replaying = false;
  const busy = workflow("busy", async (run) => {
    for (const _ of BACKLOG) {
      await run.call("quote", () => {});
      if (replaying) blocker.work();
    }
    await run.wait(go);
  });
  await busy.start(client, "run");
  void runWorker(client, [busy]);
  await until(client, "run", (run) => run.status === "waiting");
  replaying = true;
  await go.send(client, "run", undefined);
  await blocker.check();
});

test("the event loop turns in a loop over a read, a scan or a watch", async (t) => {
  const client = await open(t);
  const watch = await values.watch(client);
  await events.appendAll(client, "a", BACKLOG);
  for (const n of BACKLOG) await values.put(client, `${n}`, n);
  for (const items of [events.read(client, "a"), values.scan(client), watch]) {
    const blocker = new Blocker();
    for await (const _ of items) {
      blocker.work();
      if (blocker.done === BACKLOG.length) break;
    }
    await blocker.check();
  }
});

test("a job whose lease ran out behind another's handler is not handled under that lease", async (t) => {
  const [client, leaseMs] = [await open(t), 300];
  // On a slow machine a pop may give only one of the jobs. Such a round shows nothing, but passes.
  for (const n of [0, 1]) await jobs.push(client, n, { route: "r", maxAttempts: 100 });
  let [blocked, checked] = [false, false];
  const pops = t.mock.method(client.popper, "pop");
  const [stale, stop] = [[] as string[], new AbortController()];
  const consuming = jobs.consume(
    client,
    async (job) => {
      if (!blocked) return ((blocked = true), mayBlock(() => block(2 * leaseMs), 0)); // as in a freeze
      const first = await pops.mock.calls[0]!.result!;
      if (first.jobs.some(({ lease }) => lease === job.lease)) stale.push(job.id);
      checked = true;
    },
    { route: "r", leaseMs, signal: stop.signal, logger: { warn() {}, error() {} } },
  );
  await eventually(() => checked);
  stop.abort();
  await consuming;
  assert.deepEqual(stale, []);
});

const preludes: Record<string, (client: Client) => unknown> = {
  "a resolved promise": () => null,
  "a read": (client) => values.lookup(client, "k"),
  "a write": (client) => values.put(client, "k", 1),
};

for (const [name, prelude] of Object.entries(preludes)) {
  test(`the event loop turns between handlers that first await ${name}`, async (t) => {
    const client = await open(t);
    const after = (blocker: Blocker) => async () => (await prelude(client), blocker.work());
    const [ofJobs, ofRecords, ofSteps] = [new Blocker(), new Blocker(), new Blocker()];

    for (const n of BACKLOG) await jobs.push(client, n, { route: "r" });
    void jobs.consume(client, after(ofJobs), { route: "r" });
    await ofJobs.check();

    const names = BACKLOG.map((n) => `{s}${n}`);
    for (const stream of names) await events.appendAll(client, stream, [1]);
    void events.consume(client, "g", after(ofRecords), { streams: names });
    await ofRecords.check();

    const busy = workflow("busy", (run) => run.call("work", after(ofSteps)));
    for (const n of BACKLOG) await busy.start(client, `{r}${n}`);
    void runWorker(client, [busy]);
    await ofSteps.check();
  });
}

test("the answer to an extension does not wait in line behind blocking code", async (t) => {
  const client = await open(t);
  await jobs.push(client, 0, { route: "r" });
  const job = await jobs.pop(client, { route: "r" });
  let [extended, blocks] = [false, 0];
  const line = Array.from({ length: 1000 }, async () => (await paced(0), extended || (blocks++, block(15))));
  await jobs.extend(client, job, 60_000);
  extended = true;
  await Promise.all(line);
  assert.ok(blocks < line.length);
});

/** Puts `length` pieces of blocking code in line. Those whose turn comes after `end` take no time, and `end` counts them. */
function backlog(length: number, ms: number, turn: () => Promise<unknown>): { end(): Promise<number> } {
  let [ended, left] = [false, length];
  const line = Array.from({ length }, async () => (await turn(), ended || (left--, block(ms))));
  return { end: () => ((ended = true), Promise.all(line).then(() => left)) };
}

async function start(): Promise<void> {
  for (let wait; (wait = startDue());) await wait;
}

test("answers do not wait for all the handlers that have yet to start", async (t) => {
  const client = await open(t);
  const handlers = backlog(1000, 15, start);
  await values.put(client, "k", 1);
  await values.get(client, "k");
  assert.ok((await handlers.end()) > 0);
});

test("a handler does not wait to start for all the answers", async () => {
  const answers = backlog(100, 15, () => paced(0));
  await start();
  assert.ok((await answers.end()) > 0);
});

test("a signal ends an answer's wait in line", async () => {
  const [answers, stop] = [backlog(100, 15, () => paced(0)), new AbortController()];
  const answer = paced("answer", stop.signal);
  stop.abort();
  assert.equal(await answer, "answer");
  assert.ok((await answers.end()) > 0);
});

test("a call begins though a round of the handlers takes longer than its news from home lasts", async (t) => {
  const client = await open(t);
  let [began, rounds] = [false, 100];
  const called = workflow("called", (run) => run.call("work", () => void (began = true)));
  await called.start(client, "a");
  const handlers = BACKLOG.map(async (n) => {
    for (; !began && rounds > 0; n === 0 && rounds--) (await start(), block(30));
  });
  void runWorker(client, [called]);
  await Promise.all(handlers);
  assert.ok(began);
});

test("answers whose signals abort in line are still handed over one at a time", async () => {
  const [blocker, stop] = [new Blocker(), new AbortController()];
  const answers = BACKLOG.map(async () => (await paced(0, stop.signal), blocker.work()));
  stop.abort();
  await Promise.all(answers);
  await blocker.check();
});

test("an attempt's clock stands still while its answer waits in line", async () => {
  let [begun, ended] = [0, 0];
  const answers = backlog(3, 15, () => paced(0));
  const attempt = { beginWait: () => (begun++, () => void ended++) };
  await enclosing.run(attempt as never, () => paced(0));
  await answers.end();
  assert.deepEqual([begun, ended], [1, 1]);
});
