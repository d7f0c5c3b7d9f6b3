// Does what the conformance suite tells it, with this SDK. See sdk/conformance/README.md.

import { AsyncResource } from "node:async_hooks";
import { once } from "node:events";
import { existsSync, writeSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as takeTime } from "node:timers/promises";
import {
  ApplicationError,
  checked,
  connect,
  counters,
  Failure,
  json,
  KeelsonError,
  keys,
  PermanentError,
  queue,
  runWorker,
  signal,
  streams,
  text,
  undelivered,
  update,
  workflow,
} from "keelson";
import type { CallContext, Client, ConnectOptions, IdPolicy, Job, Pending, Run, RunStatus, Scope, StreamRecord, Tx } from "keelson";
import type { Child, UpdateRequest } from "keelson";
import type { BulkInfo, RunInfo, Tags, WaitKind } from "keelson";
import { encryption } from "../examples/encryption.js";
import { editTrip, travel } from "./subject-trip.js";

/** The arguments of every op. Where it is a script's step, `op` says which. */
interface Request
  extends
    Record<"op" | "key" | "name" | "run" | "value" | "prefix" | "after" | "cursor" | "lease" | "once" | "ifValue", string>,
    Record<"route" | "orderKey" | "fairnessKey" | "cron" | "status" | "stop" | "uid" | "provenance", string>,
    Record<"id" | "ifVersion" | "ifEnd" | "offset" | "epoch" | "min" | "max" | "by" | "count" | "target" | "edition" | "fails", number>,
    Record<"maxAttempts" | "priority" | "ms" | "timeoutMs" | "takesMs" | "leaseMs" | "blocksMs", number>,
    Record<"stale" | "early" | "catch" | "permanent" | "hang" | "deaf" | "crash" | "rest" | "cancelable", boolean> {
  client: ConnectOptions & { secret?: string };
  values: string[];
  tags?: Tags;
  awaits?: string;
  owes?: boolean;
  zone?: string;
  onlyLatest?: boolean;
  waitingFor?: WaitKind;
  action: BulkInfo["action"];
  ifRunning?: "use_existing" | "fail" | "replace";
  ifEnded?: IdPolicy;
  detached?: boolean;
  steps?: Request[];
  old?: Request[];
  branches?: Request[][];
}

const texts = keys("", text);
/** What runs in this scope is not seen to come from a workflow. */
const elsewhere = new AsyncResource("elsewhere");
const numbers = counters("");
const records = streams("", text);
const jobs = queue("jobs", text);
const orders = queue<Request[] | undefined>("orders", json);
const textSignal = (name: string) => signal(name, text);
const nudge = textSignal("nudge");
const deposit = update<number, string>("deposit", { output: text });
const script = workflow("script", { queue: orders, output: text });

const counted = checked((value) => ({ count: (value as { count: number }).count }));

type Tally = { n: number; inner: { a: number } };
const tallyOf = ({ rest }: Request) => checked((value: any): Tally => (rest ? value : { n: value.n, inner: { a: value.inner.a } }));
const bumped = (tally: Tally) => (tally.n++, tally.inner.a++, tally);

const conditionsOf = ({ ifVersion, ifValue }: Request) => ((ifVersion ?? ifValue) === undefined ? {} : { ifVersion, ifValue });
const startOptions = ({ ifRunning, ifEnded, once, tags }: Request) => ({ ifRunning, ifEnded, tags, idempotencyKey: once });

const logger = { warn() {}, error() {} };
const boom = () => new Error("it went boom", { cause: new ApplicationError("boom", { code: "boom" }) });

/** Does the ops that need a client, and leaves the rest to `apply`. */
async function perform(client: Client, r: Request, signal: AbortSignal): Promise<unknown> {
  switch (r.op) {
    case "transact":
      return transact(client, r, signal);
    case "scan":
      return collect(texts.scan(client, { prefix: r.prefix, after: r.after, signal }), (entry) => entry.key);
    case "watch": {
      const watch = await texts.watch(client, { key: r.key, prefix: r.prefix, cursor: r.cursor, signal });
      const changes = r.count ? await collect(watch, (c) => (c.deleted ? `${c.key} deleted` : `${c.key}=${c.value}`), r.count) : [];
      return { changes, cursor: watch.cursor };
    }
    case "read":
    case "follow":
      return collect(
        records[r.op](client, r.name, { offset: r.offset, epoch: r.epoch, provenance: r.provenance, signal }),
        showRecord,
        r.count,
      );
    case "retain":
      return records.retain(client, r.name, r.permanent ? { maxAgeMs: 0, maxBytes: 0 } : { maxAgeMs: r.ms });
    case "erase":
      return records.erase(client, r.name, r.offset, r.epoch);
    case "group":
      return gather(r.count, (found, signal) =>
        records.consume(client, r.name, ({ stream, value }) => (r.fails && failAt(value), found(`${stream} ${value}`)), {
          streams: r.values,
          leaseMs: r.ms,
          signal,
        }),
      );
    case "pop":
      return jobs.pop(client, { leaseMs: r.ms, route: r.route, signal });
    case "consume":
      return gather(r.count, (found, signal) => {
        const handle = ({ payload, attempt, lastError }: Job<string>) => {
          if (attempt === 1) failAt(payload);
          found(payload + lastError);
        };
        return jobs.consume(client, handle, { leaseMs: r.ms, signal, logger });
      });
    case "slowJobs":
    case "slowRecords": {
      const options = { stopTimeoutMs: r.ms || undefined, signal };
      const handle = (_: unknown, context: { signal: AbortSignal }) => (
        say({ event: "called slow", worker: r.id }),
        takeTime(r.takesMs, undefined, context)
      );
      const ackFirst = async (job: Job<string>, context: { signal: AbortSignal }) => {
        await client.transact((tx) => jobs.ack(tx, job), context);
        await handle(job, context).catch(String);
        say({ event: context.signal.aborted ? "aborted slow" : "ended slow", worker: r.id });
      };
      if (r.op === "slowJobs") return jobs.consume(client, r.early ? ackFirst : handle, { ...options, leaseMs: r.leaseMs });
      return records.consume(client, r.name, handle, { ...options, streams: r.values });
    }
    case "count":
      return jobs.describe(client);
    case "dead":
      return collect(jobs.dead(client), (job) => jobs.decode(job));
    case "undelivered":
      return collect(undelivered.dead(client), ({ undelivered: u, payload }) => {
        return `${u!.reason} ${u!.kind} ${u!.signal ?? u!.workflow ?? ""} for ${u!.target}: ${text.decode(payload)}`;
      });
    case "letters":
      return collect(undelivered.dead(client), ({ undelivered: u }) => {
        return { reason: u!.reason, kind: u!.kind, uid: u!.uid ?? "", step: u!.step ?? "" };
      });
    case "discard":
      return undelivered.discard(client, { all: true });
    case "redrive":
      return jobs.redrive(client, { all: true });
    case "limit":
      return client.limits.set({ queue: jobs.name, key: r.fairnessKey, concurrency: r.count });
    case "unlimit":
      return client.limits.remove({ queue: jobs.name, key: r.fairnessKey });
    case "limits":
      return collect(client.limits.list(), ({ queue, key = "", concurrency }) => [queue, key, concurrency]);
    case "usage":
      return collect(client.limits.usage(), ({ limit, active, held }) => [limit.key ?? "", active, held]);
    default:
      return operate(client, r, signal);
  }
}

/** Does the ops on runs. */
async function operate(client: Client, r: Request, signal: AbortSignal): Promise<unknown> {
  const showStep = ({ place, kind, name }: { place: string; kind: string; name: string }) => `${place} ${kind} ${name}`;
  switch (r.op) {
    case "work":
      return new Worker(r).work(client, signal);
    case "edit":
      return editTrip(client, r.key, r.value, r.action);
    case "travel":
      return runWorker(client, [travel(r.value, r.edition, r.values)], { signal, logger });
    case "bump": {
      const tallies = keys("", tallyOf(r));
      const bump = async (scope: Client | Tx) => {
        const condition = r.ifVersion === undefined ? {} : { ifVersion: r.ifVersion };
        await tallies.put(scope, r.key, bumped((await tallies.get(scope, r.key))!), { ...condition, dropping: r.values });
      };
      return r.ifVersion === undefined ? client.transact(bump) : bump(client);
    }
    case "tally": {
      const code = async (run: Run<Tally>, tally: Tally) => (tally.n ? (await run.wait(nudge), "done") : run.continueAsNew(bumped(tally)));
      const options = { input: tallyOf(r), output: text, version: r.edition, dropping: r.values };
      return runWorker(client, [workflow("tally", code, options)], { signal, logger });
    }
    case "execute":
      return script.execute(client, r.run, r.steps, { ...startOptions(r), signal });
    case "start":
      return (await script.start(client, r.run, r.steps, startOptions(r))).created;
    case "update": {
      // It sends text under any name, whatever type the waiting code expects.
      const options = { id: r.key, uid: r.uid, start: r.steps && script.newRun(r.steps), signal };
      return update(r.name ?? "deposit", { input: text, output: text }).ask(client, r.run, r.value, options);
    }
    case "begin":
      return (await script.start(client, r.run, r.steps, startOptions(r))).uid;
    case "result":
      return script.result(client, r.run, { uid: r.uid, signal });
    case "describe": {
      const { status, openSteps, generation, lostLeases, failure, ...run } = await client.runs.describe(r.run, { uid: r.uid });
      const identity = { uid: run.uid, previous: run.previousUid ?? "", undelivered: run.undeliveredSignals, repeats: run.repeatedStarts };
      const deadline = Math.max(0, ...openSteps.map((step) => step.wakeAt?.getTime() ?? 0));
      return {
        deadline,
        status,
        open: openSteps.map(showStep),
        retrying: openSteps.some((step) => step.attempts > 0),
        children: run.unfinishedChildIds,
        owed: run.owedCompensation ?? "",
        awaitsChildren: run.awaitsChildren,
        unanswered: run.unansweredUpdates,
        unread: run.unreadSignals.length,
        selects: openSteps.flatMap((step) => [...step.signals, ...step.childIds]).join(" "),
        generation,
        lostLeases,
        served: run.served,
        ...identity,
        is: nameOf(failure),
        message: failure?.message,
      };
    }
    case "history":
      return (await client.runs.history(r.run, { uid: r.uid })).steps.map(showStep);
    case "runs":
      return collect(client.runs.list({ status: r.status as RunStatus }), (run) => run.id);
    case "cancel":
    case "terminate":
    case "pause":
    case "resume":
      return client.runs[r.op](r.run, { uid: r.uid });
    case "stopWaiting":
      return client.runs.stopWaiting(r.run);
    case "fork":
      return client.runs.fork(r.run, r.name, r.count);
    case "schedule":
      return script.schedule(client, r.name, r.cron, r.steps, { zone: r.zone, onlyLatest: r.onlyLatest });
    case "unschedule":
      return client.runs.unschedule(r.name);
    case "scheduleInfos":
      return collect(client.runs.schedules(), ({ name, zone = "", onlyLatest, nextAt }) => ({
        name,
        zone,
        onlyLatest,
        next: nextAt?.toISOString(),
      }));
    case "schedules":
      return collect(client.runs.schedules(), ({ name, cron }) => `${name} ${cron}`);
    default:
      return search(client, r, signal);
  }
}

/** Does the ops that take a filter, or are about a bulk action. */
async function search(client: Client, r: Request, signal?: AbortSignal): Promise<unknown> {
  const conditions = { status: r.status, tags: r.tags, idPrefix: r.prefix, awaitedSignal: r.awaits, waitingFor: r.waitingFor };
  const filter = Object.fromEntries(Object.entries({ ...conditions, owesCompensation: r.owes }).filter(([, value]) => value !== undefined));
  const showBulk = ({ id, action, status, treated }: BulkInfo) => `${id} ${action} ${status} ${treated}`;
  const showTagged = ({ id, tags }: RunInfo) => [id, ...Object.entries(tags).map((tag) => tag.join("="))].join(" ");
  const { runs, bulks } = client;
  switch (r.op) {
    case "search":
      return collect(runs.list(filter), showTagged);
    case "countRuns":
      return runs.count(filter);
    case "bulk":
      return showBulk(await (r.action === "signal" ? bulks.signal(r.name, filter, nudge, r.value) : bulks[r.action](r.name, filter)));
    case "bulkResult":
      return showBulk(await bulks.result(r.name));
    case "bulkStop":
      return showBulk(await bulks.stop(r.name));
    case "bulks":
      return collect(bulks.list(), showBulk);
    default:
      return apply(client, r, signal);
  }
}

/** Does the ops that can be part of a transaction. */
async function apply(scope: Scope, r: Request, signal?: AbortSignal): Promise<unknown> {
  const [reader, options] = [scope as Client | Tx, { signal, idempotencyKey: r.once, stale: r.stale }];
  switch (r.op) {
    case "get":
      return (await texts.lookup(reader, r.key, options))?.value;
    case "put": {
      const version = await texts.put(scope, r.key, r.count ? r.value.repeat(r.count) : r.value, {
        ...options,
        ttlMs: r.ms,
        ...conditionsOf(r),
      });
      return (r.ifVersion ?? r.ifValue) === undefined ? undefined : version;
    }
    case "putString":
      return void (await keys<unknown>("").put(scope, r.key, r.value));
    case "expires":
      return !!(await texts.lookup(reader, r.key))?.expiresAt;
    case "delete":
      return texts.delete(scope, r.key, r.ifVersion === undefined ? options : { ...options, ifVersion: r.ifVersion });
    case "add":
      return numbers.add(scope, r.key, r.by, { ...options, min: r.min, max: r.max, ttlMs: r.ms });
    case "swap": {
      const sum = ((await numbers.get(reader, r.key)) ?? 0) + 1;
      await numbers.put(scope, r.key, sum);
      return sum;
    }
    case "append":
      return records.appendAll(scope, r.name, r.values, { ...options, ifEnd: r.ifEnd });
    case "end":
      return records.end(reader, r.name, options);
    case "push": {
      const { route, priority, orderKey, fairnessKey, maxAttempts } = r;
      return jobs.push(scope, r.value, { ...options, route, priority, orderKey, fairnessKey, maxAttempts, delayMs: r.ms });
    }
    case "take":
      return void (await jobs.popFrom(scope as Tx, { route: r.route, leaseMs: r.ms }));
    case "ack":
      return jobs.ack(reader, r);
    case "extend":
      return jobs.extend(reader, r, r.ms);
    case "release":
      return jobs.release(reader, r, { error: new Error("boom"), delayMs: r.ms ?? 0 });
    case "start":
      return script.start(scope, r.run, r.steps, startOptions(r));
    case "order":
      return orders.push(scope, r.steps, { ...options, runId: r.run });
    case "signal": {
      // It sends text under any name, whatever type the waiting code expects.
      const start = r.steps && script.newRun(r.steps);
      return textSignal(r.name ?? "nudge").send(scope, r.run, r.value, { key: r.key, beforeStart: r.early, uid: r.uid, start });
    }
    case "fail":
      throw boom();
    default:
      throw new Error(`there is no op "${r.op}"`);
  }
}

/** Answers with a list of its steps' answers, or with whether it applied if it has a key. */
async function transact(client: Client, r: Request, signal: AbortSignal): Promise<unknown> {
  const code = async (tx: Tx) => {
    const answers: unknown[] = [];
    for (const step of r.steps!) {
      const forgive = (error: unknown) =>
        !step.catch ? Promise.reject(error) : (error as KeelsonError).code === "conflict" ? "conflict" : "caught";
      answers.push(await apply(tx, step).catch(forgive));
    }
    return answers;
  };
  if (r.once) return client.transactOnce(r.once, code, { signal });
  return (await client.transact(code, { signal })).map((answer) =>
    answer instanceof Object ? (answer as Pending<unknown>).value : answer,
  );
}

/** Plays scripts. Its request says which edition of the code it stands for, and where it is to come to harm. */
class Worker {
  readonly #attempts = new Map<string, number>();
  #client!: Client;

  constructor(private readonly request: Request) {
    request.edition ??= 0;
  }

  work(client: Client, signal: AbortSignal): Promise<void> {
    this.#client = client;
    const phases = { starting: "starting", waiting: "waiting", acknowledged: "recorded", found: "recorded", replayed: "" };
    return runWorker(client, [script.implement((run, steps) => this.#play(run, steps), { version: this.request.edition })], {
      signal,
      logger,
      stopTimeoutMs: this.request.ms || 1000, // Most tests stop a worker in a call that hangs.
      observe: ({ phase, name }) => phases[phase] && this.#pass(`${phases[phase]} ${name}`, ""),
    });
  }

  #pass(point: string, key: string): void {
    say({ event: point, key, worker: this.request.id });
    if (point !== this.request.name) return;
    this.request.name = "";
    process.kill(process.pid, this.request.stop === "kill" ? "SIGKILL" : "SIGSTOP");
  }

  async #play(run: Run, steps: Request[] | undefined): Promise<string> {
    const answers = [];
    for (const step of steps ?? []) {
      if (step.edition > this.request.edition) continue;
      try {
        answers.push(await this.#take(run, step));
      } catch (error) {
        if (!step.catch) throw error;
        answers.push(`caught:${nameOf(error)}`);
      }
    }
    return answers.filter(Boolean).join(" ");
  }

  async #take(run: Run, step: Request): Promise<string | void> {
    const { name } = step;
    switch (step.op) {
      case "add":
        return String(
          await run.commit(name, async (tx) => {
            for (const [name, value] of Object.entries(step.tags ?? {})) await tx.tag(name, value);
            return numbers.add(tx, step.key, step.by, { min: step.min, max: step.max });
          }),
        );
      case "commit":
        return run.commit(name, (tx) => commit(tx, step), { codec: text, maxAttempts: step.maxAttempts, timeoutMs: step.timeoutMs });
      case "call":
      case "pages":
        return run.call(name, (context) => (step.op === "call" ? this.#call(step, context) : this.#pages(step, context)), {
          cancelable: step.cancelable,
          maxAttempts: step.maxAttempts,
          firstDelayMs: step.ms ?? 1,
          timeoutMs: step.timeoutMs,
          codec: text,
        });
      case "tour": {
        const first = await run.commit("take", async (tx) => {
          const [first] = await Promise.all(step.steps!.map(({ ms }) => jobs.popFrom(tx, { route: step.route, leaseMs: ms })));
          return first!;
        });
        await run.sleep("drive", step.ms);
        return run.commit("done", async (tx) => void (await jobs.ack(tx, first!)));
      }
      case "echo":
        return `<${await run.call(name, () => step.value, { codec: text })}>`;
      case "grow":
        // It has a result only in edition 1: an object if it has a count, and otherwise a text.
        if (this.request.edition !== 1) return run.call(name, () => {});
        if (step.count) return void (await run.call(name, () => ({ count: step.count }), { codec: counted }));
        return void (await run.call(name, () => "text", { codec: text }));
      case "quit":
        return run.call(name, async () => void (await this.#client.runs.cancel(run.id)));
      case "sleep":
        return run.sleep(name, step.ms);
      case "wait": {
        const payload = await (step.ms ? run.wait(nudge, { timeoutMs: step.ms }) : run.wait(nudge));
        return payload ?? "late";
      }
      case "scheduledAt":
        return run.scheduledAt?.toISOString().replace(".000", "") ?? "unscheduled";
      case "now":
        return String((await run.now()).getFullYear() > 2000);
      case "change": {
        const { edition } = this.request;
        const changed = edition >= step.count && (edition >= step.target || run.versionAtLeast(step.count));
        return changed ? `new(${await this.#play(run, step.steps)})` : `old(${await this.#play(run, step.old)})`;
      }
      case "deposit":
        return book(run, step, await run.wait(deposit));
      case "select":
        return choose(run, step);
      case "race":
      case "parallel": {
        const branches = step.branches!.map((steps) => (arm: Run) => this.#play(arm, steps));
        if (step.op === "race") return run.race(name, branches);
        return `(${(await run.parallel(name, branches)).join("|")})`;
      }
      case "child":
        return run.waitForChild(await run.startChild(name, script, step.run.replace("SELF", run.id), step.steps, startOptions(step)));
      case "spawn":
        await run.startChild(name, script, step.run, step.steps, { ...startOptions(step), detached: step.detached });
        return "";
      case "twins": {
        const first = await run.startChild("first", script, step.run, step.steps);
        const second = await run.startChild("second", script, step.run, step.old);
        const refusal = await run.waitForChild(second).then(() => "", nameOf);
        return `${await run.waitForChild(first)} ${refusal}`;
      }
      case "amount": {
        // It waits for a number. From edition 1 on, it takes any text.
        const amount = this.request.edition > 0 ? textSignal("amount") : signal<string>("amount", json);
        return String((await (step.ms ? run.wait(amount, { timeoutMs: step.ms }) : run.wait(amount))) ?? "late");
      }
      case "compensate":
        return run.compensate((run) => this.#play(run, step.steps));
      case "again":
        return (run as Run<Request[] | undefined>).continueAsNew(step.steps);
      case "advised":
        return run.shouldContinueAsNew() ? (run as Run<Request[] | undefined>).continueAsNew(step.steps) : undefined;
      case "decline":
        return run.call(name, () => {
          const cause = step.value && new ApplicationError("boom", { code: "declined", details: { reason: step.value } });
          throw new PermanentError(cause ? "charge: boom" : "boom", { cause });
        });
      case "export":
        return run
          .call("export", () => records.read(this.#client, name, { offset: 0 }).next().then(String), { maxAttempts: 1 })
          .catch((failure: Failure) => {
            const gone = failure.details<{ erased?: boolean; offset: number }>("keelson:truncated");
            return gone?.erased ? `erased below ${gone.offset}` : "not erased";
          });
      case "stray":
        return run.commit(
          name,
          async (tx) => void (await numbers.add(this.request.edition ? tx : this.#client, step.key, 1).catch(String)),
        );
      case "between":
        if (this.request.edition) return run.commit(name, async (tx) => void (await numbers.add(tx, step.key, 1)));
        return void (await numbers.add(this.#client, step.key, 1).catch(String));
      case "meddle": {
        // Its first attempt spoils its own read, and its second has the run canceled.
        let attempts = 0;
        const anotherClient = () =>
          elsewhere.runInAsyncScope(() => (attempts++ === 0 ? numbers.add(this.#client, step.key, 1) : this.#client.runs.cancel(run.id)));
        return run.commit(name, async (tx) => {
          await numbers.put(tx, step.key, ((await numbers.get(tx, step.key)) ?? 0) + 1);
          await anotherClient();
        });
      }
      case "flawed": {
        const code = () => (this.request.edition ? 1 : step.value === "result" ? NaN : step.steps![0]!.count);
        return void (await (step.value === "commit"
          ? run.commit(name, code, { maxAttempts: 1 })
          : run.call(name, code, { maxAttempts: 1 })));
      }
      case "large":
        return "x".repeat(step.count);
      case "bug":
        if (this.request.edition === 0) throw new TypeError("a bug");
        return "mended";
      default:
        throw boom();
    }
  }

  async #pages(step: Request, { idempotencyKey, checkpoint, attemptToken }: CallContext): Promise<string> {
    const [attempt, fails] = [(this.#attempts.get(idempotencyKey) ?? 0) + 1, step.fails ?? 0];
    this.#attempts.set(idempotencyKey, attempt);
    this.#pass("token", attemptToken());
    const done = await checkpoint(async (tx) => {
      await records.append(tx, `${step.key}/out`, "begin");
      return (await numbers.get(tx, `${step.key}/done`)) ?? 0;
    });
    if (attempt <= fails) throw boom().cause;
    for (let page = done; page < step.count; page++) {
      this.#pass(`page ${page}`, "");
      while (attempt === fails + 1 && step.value && page === step.target && !existsSync(step.value)) await takeTime(20);
      const write = async (tx: Tx) => {
        await records.append(tx, `${step.key}/out`, String(page));
        await numbers.put(tx, `${step.key}/done`, page + 1);
      };
      try {
        await checkpoint(write, { signal: new AbortController().signal });
      } catch (error) {
        if (!(error instanceof KeelsonError && error.code === "lease_lost")) throw error;
        this.#pass("fenced", "");
        if (step.deaf) return "late";
        throw error;
      }
    }
    return "ok";
  }

  async #call(step: Request, { idempotencyKey, signal }: CallContext): Promise<string> {
    const attempt = (this.#attempts.get(idempotencyKey) ?? 0) + 1;
    this.#attempts.set(idempotencyKey, attempt);
    const label = step.value ?? step.name;
    this.#pass(`called ${label}`, idempotencyKey);
    if (step.crash && this.request.edition === 0) process.exit(1);
    if (step.blocksMs) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, step.blocksMs);
    if (step.deaf) await ignoreSignal(step);
    if (step.hang || label === this.request.value) {
      await once(signal, "abort");
      this.#pass(`aborted ${step.name}`, idempotencyKey);
      throw signal.reason;
    }
    if (step.takesMs) await takeTime(step.takesMs, undefined, { signal });
    if (step.permanent) throw new PermanentError("it went boom", { cause: boom() });
    if (attempt <= step.fails) throw boom().cause;
    return "ok";
  }
}

/** Adds a deposit to the step's key, and answers with its value. It rejects one that would leave the bounds, and ignores one without a key. */
async function book(run: Run, step: Request, request: UpdateRequest<number, string>): Promise<string> {
  if (!step.key) return "ignored";
  try {
    await run.commit("book", async (tx) => {
      await numbers.add(tx, step.key, request.input, { min: step.min, max: step.max });
      await request.answer(tx, step.value + request.input);
    });
    return "booked";
  } catch (error) {
    if (nameOf(error) !== "out_of_bounds") throw error;
    await request.reject(run, new ApplicationError("boom", { code: "declined", details: { reason: step.value } }));
    return "rejected";
  }
}

/** Selects among a nudge, a deposit, a child for each of the step's branches, and its ms. */
async function choose(run: Run, step: Request): Promise<string> {
  const children: Record<`child ${string}`, Child<string>> = {};
  for (const [i, steps] of (step.branches ?? []).entries())
    children[`child ${step.run + i}`] = await run.startChild("child", script, step.run + i, steps);
  const cases = Object.assign({ nudge, deposit }, children);
  const first = await (step.ms ? run.select(step.name, cases, { timeoutMs: step.ms }) : run.select(step.name, cases));
  if (!first) return "late";
  if (first.case === "nudge") return first.value;
  if (first.case === "deposit") return book(run, step, first.value);
  return `${children[first.case]!.id}:${first.value ?? nameOf(first.failure)}`;
}

/** Answers with what its swaps have left. Its branches go through the outbox. */
async function commit(tx: Tx, step: Request): Promise<string> {
  if (step.deaf) await ignoreSignal(step);
  let sums = "";
  for (const op of step.steps ?? []) {
    if (op.catch) {
      await apply(tx, op).catch(String);
      continue;
    }
    const answer = await apply(tx, op).catch((cause: Error) => Promise.reject(new PermanentError(cause.message, { cause })));
    if (op.op === "swap") sums += answer;
  }
  for (const [op] of step.branches ?? []) await apply(tx.outbox, op!);
  return sums;
}

async function collect<T>(items: AsyncIterable<T>, show: (item: T) => unknown, count = Infinity): Promise<unknown[]> {
  const shown = [];
  for await (const item of items) if (shown.push(show(item)) === count) break;
  return shown;
}

/** Runs a consumer until it has found so many things. */
async function gather(count: number, consume: (found: (item: string) => void, signal: AbortSignal) => Promise<void>): Promise<string[]> {
  const [all, stop] = [[] as string[], new AbortController()];
  await consume((item) => all.push(item) === count && stop.abort(), stop.signal);
  return all;
}

function failAt(payload: string): void {
  if (payload === "flaky") throw new Error("boom");
  if (payload === "buggy") throw new TypeError("boom");
}

function showRecord({ offset, value }: StreamRecord<string>): string {
  return `${offset} ${value}`;
}

/** Shows what code can still tell about a recorded failure. */
function nameOf(error: unknown): string {
  if (!(error instanceof Failure)) return (error as { cause?: ApplicationError } | undefined)?.cause?.code ?? "";
  if (error.is("declined")) return `declined/${error.details<{ reason: string }>("declined")!.reason}`;
  return error.is("boom") ? "boom" : (error.code ?? (error.kind === "application" ? "" : error.kind));
}

function explain(error: Error): object {
  const { message } = error;
  return error instanceof KeelsonError
    ? { code: error.code, unknown: error.outcomeUnknown, offset: error.offset, message }
    : { is: nameOf(error), details: error instanceof Failure ? error.details("declined") : undefined, message };
}

/** It does not return before the line is written, since the process may kill itself next. */
function say(line: object): void {
  for (let rest = Buffer.from(JSON.stringify(line) + "\n"); rest.length > 0;) rest = rest.subarray(writeSync(1, rest));
}

const clients = new Map<string, Promise<Client>>();
const aborts = new Map<number, AbortController>();

async function serve(r: Request): Promise<unknown> {
  if (r.op === "abort") return aborts.get(r.target)!.abort();
  const [name, abort] = [JSON.stringify(r.client), new AbortController()];
  aborts.set(r.id, abort);
  if (r.timeoutMs) setTimeout(() => abort.abort(), r.timeoutMs);
  const { secret, ...options } = r.client;
  const key = secret && Buffer.from(secret);
  if (!clients.has(name)) clients.set(name, connect({ ...options, codec: key ? encryption(new Map([[1, key]]), 1, key) : undefined }));
  const client = await clients.get(name)!;
  return r.op === "close" ? client.close() : perform(client, r, abort.signal);
}

for await (const line of createInterface({ input: process.stdin })) {
  const request = JSON.parse(line) as Request;
  serve(request).then(
    (value) => say({ id: request.id, value }),
    (error: Error) => say({ id: request.id, error: explain(error) }),
  );
}
process.exit();

async function ignoreSignal(step: Request): Promise<void> {
  while (!existsSync(step.key ?? "")) await takeTime(250);
}
