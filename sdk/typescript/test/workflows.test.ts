// What only this SDK can get wrong. The conformance suite has the rest.

import assert from "node:assert/strict";
import { once } from "node:events";
import { describe, test } from "node:test";
import {
  checkHistory,
  counters,
  PermanentError,
  queue,
  runWorker,
  signal,
  streams,
  workflow,
  type Client,
  type Failure,
  type Run,
} from "keelson";
import { eventually, open, serve, until } from "./fixture.js";
import { unlessStalled } from "./stalls.js";

const counts = counters("");
const go = signal("go");

describe("a workflow", { concurrency: true }, () => {
  test("is blocked if it uses the client between its steps", async (t) => {
    const add = () => counts.add(client, "stray", 1);
    const strays: Record<string, (run: Run<string>) => Promise<unknown>> = {
      write: add,
      read: () => counts.get(client, "calls"),
      transaction: () => client.transact((tx) => counts.add(tx, "stray", 1)),
      caught: () => add().catch(() => {}),
      branch: (run) => run.parallel("both", [add, add]),
      async compensation(run) {
        run.compensate(add);
        throw new Error("no luck");
      },
    };
    const careless = workflow("careless", async (run, name: string) => {
      await run.call("first", ({ idempotencyKey }) => counts.add(client, "calls", 1, { idempotencyKey }));
      await strays[name]!(run);
    });
    const observed: Promise<unknown>[] = [];
    const client: Client = await serve(t, [careless], { observe: () => void observed.push(counts.get(client, "calls").catch(String)) });
    for (const name of Object.keys(strays)) {
      await careless.start(client, name, name);
      const { failure } = await until(client, name, (run) => run.failure ?? run.endedAt);
      assert.match(String(failure?.message), /between a workflow's steps/, name);
    }
    assert.doesNotMatch(String(await Promise.all(observed)), /between a workflow's steps/);
    assert.equal(await counts.get(client, "calls"), Object.keys(strays).length);
    assert.equal(await counts.lookup(client, "stray"), undefined);
  });

  test("cannot catch its suspension", async (t) => {
    const seen: string[] = [];
    const greedy = workflow("greedy", async (run) => {
      seen.push("top");
      try {
        await run.wait(go);
      } catch {
        seen.push("catch");
      } finally {
        seen.push("finally");
      }
    });
    const client = await serve(t, [greedy]);
    await greedy.start(client, "r", undefined);
    await until(client, "r", (run) => run.status === "waiting");
    await go.send(client, "r", undefined);
    await greedy.result(client, "r");
    assert.match(seen.join(" "), /^top top (top )*finally( top finally)*$/);
  });

  test("is told of a failed swap in a commit, which is not tried again", async (t) => {
    let attempts = 0;
    const taken = workflow("taken", async (run) => {
      await run.commit("first", async (tx) => void (await counts.put(tx, "seat", 1)));
      const second = run.commit("second", async (tx) => (attempts++, void (await counts.put(tx, "seat", 2, { ifVersion: 0 }))), {
        maxAttempts: 2,
      });
      return second.catch((failure: Failure) => failure.code);
    });
    await unlessStalled(t, async () => {
      attempts = 0;
      assert.equal(await taken.execute(await serve(t, [taken]), "r", undefined), "conflict");
      return () => assert.equal(attempts, 1);
    });
  });

  test("stays with a worker whose lease it has roused", async (t) => {
    const clock = workflow("clock", async () => {});
    // A stall of a second may rightly cost a roused lease, so the test is content with one try of three.
    for (let tries = 1, activations = 0; activations !== 1; tries++) {
      assert.ok(tries <= 3, "each time, the run was claimed anew");
      activations = 0;
      const late = workflow("late", async (run) => {
        activations++;
        await run.call("slow", () => clock.result(client, "{r}clock"));
      });
      const client: Client = await serve(t, [clock, late]);
      // The run comes after the last renewal has run out, and its call outlasts what a claim leaves of a doze.
      await late.start(client, "r", undefined, { delayMs: 9000 });
      await clock.start(client, "{r}clock", undefined, { delayMs: 11_000 });
      await late.result(client, "r");
    }
  });

  test("cannot catch its fencing", async (t) => {
    const seen: string[] = [];
    const stubborn = workflow("stubborn", async (run) => {
      const pauseOnce = async () => void (seen.push("call") === 1 && (await client.runs.pause(run.id)));
      await run.call("first", pauseOnce).catch(() => seen.push("catch"));
      seen.push("after");
    });
    const client = await serve(t, [stubborn]);
    await stubborn.start(client, "r", undefined);
    await until(client, "r", (run) => run.status === "paused" && !run.worker);
    await client.runs.resume("r");
    await stubborn.result(client, "r");
    assert.match(seen.join(" "), /^call call( call)*( after)+$/);
  });

  const misuses: Record<string, [(run: Run, step: () => void) => Promise<unknown>, RegExp]> = {
    "Promise.all": [
      (run, step) => Promise.all([run.call("a", step), run.call("b", step)]),
      /"b" was started during the step "a".*run\.parallel/,
    ],
    "steps that meet only later": [
      (run, step) =>
        Promise.all([
          run.call("a", step),
          Promise.resolve()
            .then()
            .then()
            .then()
            .then(() => run.call("b", step)),
        ]),
      /run\.parallel/,
    ],
    "Promise.race": [(run, step) => Promise.race([run.commit("a", step), run.sleep("b", 1)]), /run\.parallel/],
    "a step that is not awaited": [async (run, step) => void run.call("a", step), /ended during the step "a"/],
    "a step inside a step": [(run, step) => run.call("a", () => run.call("b", step), { timeoutMs: 100 }), /"b" was started during/],
    "a step inside a call that has an hour": [
      (run, step) => run.call("a", () => run.call("b", step), { timeoutMs: 3_600_000 }),
      /"b" was started during the step "a"/,
    ],
    "a step inside a commit that has an hour": [
      (run, step) => run.commit("a", () => run.call("b", step), { timeoutMs: 3_600_000 }),
      /"b" was started during the step "a"/,
    ],
    "a step just after the end": [
      async (run, step) =>
        void (async () => {
          for (let turns = 0; turns < 50; turns++) await undefined;
          await run.call("a", step);
        })(),
      /"a" was started after the workflow's code had returned/,
    ],
    "the outer run in a branch": [(run, step) => run.parallel("p", [() => run.call("a", step)]), /during the parallel step "p"/],
    "a bug in a branch": [(run) => run.parallel("p", [async () => JSON.parse("{")]), /SyntaxError/],
  };
  for (const [name, [misuse, advice]] of Object.entries(misuses)) {
    test(`panics at ${name}, and has done nothing`, { timeout: 120_000 }, async (t) => {
      let steps = 0;
      const wrong = workflow("wrong", (run) => misuse(run, () => void steps++).catch(() => "swallowed"));
      const client = await serve(t, [wrong]);
      await wrong.start(client, "r", undefined);
      const run = await until(client, "r", (run) => run.failure);
      assert.match(run.failure!.message, advice);
      assert.deepEqual([run.failure!.kind, run.steps, steps], ["panic", 0, 0]);
    });
  }

  test("compensates, and does not continue as new, after a cancel during its last call", async (t) => {
    const renewing = workflow("renewing", async (run, renewed: boolean) => {
      if (renewed) return run.sleep("rest", 3_600_000);
      run.compensate((run) => run.commit("undo", (tx) => counts.add(tx, "undone", 1)));
      await run.call("last", () => client.runs.cancel("r"));
      await run.continueAsNew(true);
    });
    const client: Client = await serve(t, [renewing]);
    await assert.rejects(renewing.execute(client, "r", false), { kind: "canceled" });
    assert.equal(await counts.get(client, "undone"), 1);
  });

  test("cannot be its own child", async (t) => {
    const same = workflow("selfish", async () => {});
    const selfish = workflow("selfish", async (run) => {
      await run.startChild("child", same, run.id, undefined, { ifRunning: "use_existing" });
    });
    const client = await serve(t, [selfish]);
    await selfish.start(client, "r", undefined);
    const run = await until(client, "r", (run) => run.failure ?? run.status === "completed");
    assert.match(run.failure?.message ?? "", /its own child/);
  });

  test("gives up an attempt at its time-out, even if that does not listen", async (t) => {
    const signals: AbortSignal[] = [];
    const slow = workflow("slow", (run) =>
      run.call("hang", ({ signal }) => new Promise(() => signals.push(signal)), { timeoutMs: 20, maxAttempts: 2, firstDelayMs: 1 }),
    );
    await unlessStalled(t, async () => {
      signals.length = 0;
      const client = await serve(t, [slow]);
      await assert.rejects(slow.execute(client, "r", undefined), (error: Failure) => error.is("keelson.deadline_exceeded"));
      assert.ok(signals.length >= 2 && signals.every(({ aborted }) => aborted));
      return () => assert.equal(signals.length, 2);
    });
  });

  test("sees the same at a replay as the first time", async (t) => {
    const declined = new PermanentError("no", { code: "declined" });
    const jobs = queue<{ n: number }>("jobs");
    const views: unknown[] = [];
    const same = workflow("same", async (run) => {
      const random = await run.random();
      views.push([
        await run.now(),
        [random(), random()],
        await run.call("date", () => new Date(0)),
        await run.call("nothing", () => undefined),
        await run.call("decline", () => Promise.reject(declined)).catch((error: Failure) => error.is("declined")),
        await run.commit("push", (tx) => jobs.push(tx, { n: 7 }, { route: "t" })),
        jobs.decode((await run.commit("pop", (tx) => jobs.popFrom(tx, { route: "t" })))!).payload,
        (await run.wait(go, { until: new Date(0) })) === undefined,
      ]);
      await run.sleep("leave", 300);
    });
    await same.execute(await serve(t, [same]), "r", undefined);
    assert.deepEqual(views[0], views.at(-1));
    assert.deepEqual(
      [views.length > 1, (views[0] as unknown[]).slice(2).toSpliced(3, 1)],
      [true, ["1970-01-01T00:00:00.000Z", undefined, true, { n: 7 }, true]],
    );
  });

  test("fails clearly if a result is too large, and is blocked if one cannot be stored", async (t) => {
    const odd = workflow("odd", async (run, what: string) => {
      if (what === "nested") await run.commit("c", async (tx) => ({ sum: await counts.add(tx, "n", 1) }));
      if (what === "large step") await run.commit("c", () => "x".repeat(2 << 20));
      return what === "bigint" ? 1n : "x".repeat(2 << 20);
    });
    const client = await serve(t, [odd]);
    for (const [what, code] of Object.entries({ "large step": "too_large", large: "too_large" })) {
      await assert.rejects(odd.execute(client, what, what), { name: "Failure", code });
    }
    for (const what of ["nested", "bigint"]) {
      await odd.start(client, what, what);
      const { failure, steps } = await until(client, what, (run) => run.failure);
      assert.deepEqual([failure!.kind, steps], ["panic", 0]);
      assert.match(failure!.message, /cannot be stored/);
    }
    assert.equal(await counts.get(client, "n"), undefined);
  });

  test("cannot mistake a deadline for a signal", async (t) => {
    const asks = workflow("asks", async (run) => [!!(await run.wait(go, { timeoutMs: 60_000 })), !!(await run.wait(go, { timeoutMs: 1 }))]);
    const client = await serve(t, [asks]);
    await go.send(client, "r", undefined, { beforeStart: true });
    assert.deepEqual(await asks.execute(client, "r"), [true, false]);
  });

  test("is logged if it races a wait against something that is no step", async (t) => {
    const [said, timer] = [[] as string[], new EventTarget()];
    const races = workflow("races", (run) => Promise.race([run.wait(go), once(timer, "due")]));
    const client = await serve(t, [races], { logger: { warn: (line) => said.push(line), error: (line) => said.push(line) } });
    await races.start(client, "r");
    await until(client, "r", (run) => run.status === "waiting");
    timer.dispatchEvent(new Event("due"));
    await eventually(() => said.some((line) => line.includes("races/r")));
  });

  test("is logged as an error each time that it starts a step after its end", async (t) => {
    const [said, late] = [[] as string[], [] as (() => unknown)[]];
    const hasty = workflow("hasty", async (run) => void late.push(() => run.call("forgotten", () => {})));
    const client = await serve(t, [hasty], { logger: { warn() {}, error: (line) => said.push(line) } });
    for (const id of ["one", "two"]) await hasty.execute(client, id);
    for (const step of late) step();
    assert.match(said.join(), /hasty\/one .*had ended: the step "forgotten".*hasty\/two/);
  });

  test("gets nothing from a commit that ends with a delete", async (t) => {
    const clears = workflow("clears", async (run) => String(await run.commit("c", (tx) => counts.delete(tx, "n"))));
    assert.equal(await clears.execute(await serve(t, [clears]), "r"), "undefined");
  });

  test("records no step under a name that it could not match at a replay", async (t) => {
    const cut = workflow("cut", (run) => run.sleep("😀".slice(0, 1), 300));
    const client = await serve(t, [cut]);
    await cut.start(client, "r");
    const { failure, steps, openSteps } = await until(client, "r", (run) => run.failure);
    assert.deepEqual([failure!.kind, steps, openSteps], ["panic", 0, []]);
  });

  test("is logged if a step keeps failing, even with an error whose message is no text", async (t) => {
    const said: string[] = [];
    const fail = () => Promise.reject(Object.assign(new Error(), { message: { status: 500 } }));
    const stuck = workflow("stuck", (run) => run.call("c", fail, { firstDelayMs: 1, maxAttempts: 4 }));
    const client = await serve(t, [stuck], { logger: { warn: (line) => said.push(line), error() {} } });
    await assert.rejects(stuck.execute(client, "r"), { name: "Failure", message: "{ status: 500 }" });
    assert.match(said.join(), /"c" of the run stuck\/r has failed 3 times/);
  });

  test("is not called unapplied by an execute that has started it", async (t) => {
    const stop = new AbortController();
    const waits = workflow("waits", (run) => run.wait(go));
    const client = await serve(t, [waits]);
    const executing = waits.execute(client, "r", undefined, { signal: stop.signal });
    await eventually(async () => (await client.runs.describe("r").catch(() => undefined))?.status === "waiting");
    stop.abort();
    await assert.rejects(executing, { outcomeUnknown: true });
  });

  test("is checked against its history without a cluster", async (t) => {
    const code = (...names: string[]) =>
      workflow("steps", async (run) => {
        for (const name of names) await run.parallel(name, [(arm) => arm.call(name, () => assert.equal(names.length, 2))]);
      });
    const client = await serve(t, [code("a", "b")]);
    await code().execute(client, "r", undefined);
    const history = JSON.parse(JSON.stringify(await client.runs.history("r")));
    await checkHistory(code("a", "b"), history);
    await assert.rejects(checkHistory(code("a", "c"), history), /step 1: history has join "b", code asked for join "c"$/);
    await assert.rejects(checkHistory(code("a"), history), /history has join "b", but the code has ended/);
    await assert.rejects(checkHistory(code("a", "b", "c"), history), /history has ended, code asked for call "c"/);
  });

  test("gets the trace that it was started for", async (t) => {
    const trace = { traceparent: `00-${"1".repeat(32)}-${"2".repeat(16)}-01`, tracestate: "a=b" };
    const traced = workflow("traced", async (run) => (await run.sleep("leave", 300), run.trace));
    const { namespace } = await serve(t, [traced]);
    assert.deepEqual(await traced.execute(await open(t, { namespace, trace: () => trace }), "r", undefined), trace);
  });
});

describe("a worker", { concurrency: true }, () => {
  test("hands its runs over when it stops, and aborts their calls", async (t) => {
    let calls = 0;
    const long = workflow("long", (run) => run.call("c", async ({ signal }) => void (++calls === 1 && (await once(signal, "abort")))));
    const [client, stop] = [await open(t), new AbortController()];
    const first = runWorker(client, [long], { signal: stop.signal });
    await long.start(client, "r", undefined);
    await eventually(() => calls === 1);
    stop.abort();
    await first;
    assert.equal((await client.runs.describe("r")).worker, undefined);
    void runWorker(client, [long]);
    await long.result(client, "r");
  });

  test("is not kept out by its own client's waiting requests", { timeout: 29_000 }, async (t) => {
    const [client, quick, stop] = [await open(t), workflow("quick", (run) => run.sleep("s", 1)), new AbortController()];
    // They are more than a partition has room for, and the first of them stay for 30 seconds.
    const waiting = Promise.allSettled(Array.from({ length: 9000 }, () => streams("").follow(client, "{r}", stop).next()));
    void runWorker(client, [quick]);
    await quick.start(client, "r");
    await until(client, "r", (run) => run.status === "completed");
    stop.abort();
    await waiting;
  });

  test("puts off calls beyond its bound, and counts no attempt for that", async (t) => {
    let [running, most] = [0, 0];
    const busy = workflow("busy", async (run) => {
      const code = async () => void ((most = Math.max(most, ++running)), await counts.add(client, "n", 1), running--);
      await run.call("c", code, { maxAttempts: 1 });
    });
    const client = await serve(t, [busy], { maxCalls: 4, maxRuns: 8 });
    await Promise.all(Array.from({ length: 8 }, (_, i) => busy.execute(client, `{r}${i}`, undefined)));
    assert.ok(most <= 2);
  });
});
