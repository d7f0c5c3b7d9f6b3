import { afterGrace, Bell, childOf, leaseClock, MAX_TIMER_MS, outlive, OVER, sleep, startDue } from "./async.js";
import type { Client } from "./client.js";
import { OwnEnds } from "./driver/own-ends.js";
import type { PopRequest } from "./driver/pop.js";
import { prepareRenewer, runHandler, until } from "./driver/renewer.js";
import { codeOf, invalid, messageOf } from "./errors.js";
import { isEndOf } from "./failure.js";
import { Code } from "./gen/api/errors_pb.js";
import type { Job as JobMessage } from "./gen/api/queues_pb.js";
import { JobLease } from "./job-lease.js";
import { rawJobOf, type Job } from "./job.js";
import { sparingly, type Logger } from "./logger.js";
import { isSealed } from "./payload.js";
import type { PopOptions, Queue } from "./queue.js";
import { stopTimeoutOf, type StopOptions } from "./stop.js";
import { unrun } from "./unrun.js";

const DEFAULT_CONCURRENCY = 16;
/** Bounds what one pop asks for. More room than that is filled by pops side by side. */
const JOBS_PER_POP = 128;
/** How long a consumer keeps a job that its codec cannot open. It would otherwise pop that in a tight loop. */
const CODEC_PAUSE_MS = 1000;

/** Options of `Queue.consume`. The lease is how long a job stays with a consumer that has died. */
export interface ConsumeOptions extends PopOptions, StopOptions {
  /** How many jobs are handled at once. The default is 16. */
  concurrency?: number;
  /** Hears, at most once a second, of jobs that have failed, or could not be acked or released. The default is `console`. */
  logger?: Logger;
}

interface Consumer<T> extends Omit<PopRequest, "limit">, Pick<ConsumeOptions, "concurrency" | "logger" | "stopTimeoutMs"> {
  client: Client;
  source: Queue<T>;
  handle(job: Job<T>, context: { signal: AbortSignal }): unknown;
}

/** @internal */
export async function consumeJobs<T>(consumer: Consumer<T>, stop: AbortSignal): Promise<void> {
  const { client, queue, leaseMs, route, concurrency = DEFAULT_CONCURRENCY } = consumer;
  if (!Number.isSafeInteger(concurrency) || concurrency < 1) throw invalid(`the concurrency is ${concurrency}, and must be 1 or more`);
  const cutShort = outlive(stop, stopTimeoutOf(consumer));
  await prepareRenewer(stop);
  const [popping, freed] = [childOf(stop), new Bell()];
  const warn = sparingly(consumer.logger ?? console);
  let free = concurrency;
  const vacate = (places: number) => ((free += places), freed.ring());

  const passOver = async (job: JobMessage) => {
    warn(`job ${job.id} of queue "${queue}" was given back, since the payload codec could not open it`);
    await sleep(Math.min(CODEC_PAUSE_MS, Number(leaseMs) / 3), stop);
    await giveBack(client, job, cutShort.signal);
  };
  const feed = async () => {
    while (!popping.signal.aborted) {
      const limit = Math.min(free, JOBS_PER_POP);
      if (limit === 0) {
        await freed.next(popping.signal);
        continue;
      }
      free -= limit;
      try {
        const { jobs, since } = await client.popper.pop({ queue, leaseMs, route, limit }, popping.signal);
        // All are kept from now on, since the codec or the handler of the first may block.
        const leases = jobs.map(({ lease }) => new JobLease(client.driver, lease, Number(leaseMs), since));
        for (const [index, stored] of jobs.entries()) {
          const [job, lease] = [rawJobOf(stored, client.sealer), leases[index]!];
          const working = isSealed(job.payload)
            ? passOver(stored)
            : work(consumer, job, lease, stop, cutShort.signal, warn, (reason) => popping.abort(reason));
          void working.finally(() => (lease.renewer.stop(), vacate(1)));
        }
        vacate(limit - jobs.length);
      } catch (error) {
        vacate(limit);
        if (codeOf(error) !== Code.TOO_OLD) popping.abort(error); // An outage that outlasts the retry window is no reason to stop.
      }
    }
  };
  await Promise.all(Array.from({ length: Math.ceil(concurrency / JOBS_PER_POP) }, feed));
  while (free < concurrency) await freed.next();
  cutShort.abort(OVER);
  if (!stop.aborted) throw popping.signal.reason;
}

/** It takes as much time as an ack may, since the process may exit next, and a lease that runs out costs an attempt. */
async function giveBack(client: Client, job: { lease: string }, cutShort: AbortSignal): Promise<void> {
  await afterGrace(cutShort, (grace) => Promise.race([client.driver.giveBackAndWait([job]), new Bell().next(grace)]));
}

/** `stop` aborts when the consumer is told to stop, and `cutShort` when its handlers must. `quit` makes the consumer fail. */
async function work<T>(
  consumer: Consumer<T>,
  job: Job<Uint8Array>,
  lease: JobLease,
  stop: AbortSignal,
  cutShort: AbortSignal,
  warn: Logger["warn"],
  quit: (reason: Error) => void,
): Promise<void> {
  const { client, source } = consumer;
  const leaseMs = Number(consumer.leaseMs);
  // A handler that winds down slowly after the consumer has stopped still needs its lease.
  const [handling, holding] = [childOf(cutShort), new AbortController()];
  const extended = new Bell();
  let confirmed = lease.since;
  const leaseEnd = () => lease.since + leaseMs;
  let hasBegun = false;
  // A job whose handler has yet to begin loses nothing by waiting for a late answer, and then begins only on the strength of that.
  const extensionEnd = () => {
    if (hasBegun || leaseClock() < leaseEnd()) return leaseEnd();
    confirmed = -Infinity;
    return leaseEnd() + leaseMs;
  };
  const hold = async () => {
    for (let sent = leaseClock(); !holding.signal.aborted; sent = leaseClock()) {
      await until(extensionEnd, holding.signal, (signal) => source.extend(client, job, leaseMs, { signal }));
      lease.granted(sent);
      confirmed = leaseClock();
      if (!holding.signal.aborted) lease.renewer.keep();
      extended.ring();
      await sleep(sent + leaseMs / 3 - leaseClock(), holding.signal);
    }
  };
  const firstExtension = Math.min(Math.max(lease.since + leaseMs / 3 - leaseClock(), 0), MAX_TIMER_MS);
  const ownEnds = new OwnEnds(client.driver, job.lease);
  const lose = async (error: unknown) => (hasBegun && (await ownEnds.applied(codeOf(error) === Code.LEASE_LOST))) || handling.abort(error);
  const timer = setTimeout(() => hold().catch(lose), firstExtension);
  const letGo = () => (clearTimeout(timer), ownEnds.stop(), holding.abort(OVER), handling.abort(OVER));

  // The handlers of the jobs in front may have blocked the event loop for much of the lease, or for all of it.
  const isDoubtful = () => leaseClock() >= Math.min(confirmed + leaseMs / 3, leaseEnd());
  for (let wait; !handling.signal.aborted && (wait = isDoubtful() ? extended.next(handling.signal) : startDue());) await wait;
  if (handling.signal.aborted || stop.aborted) {
    letGo();
    return giveBack(client, job, cutShort);
  }

  hasBegun = true;
  let mistake: Error | undefined;
  let report = (signal: AbortSignal) => source.ack(client, job, { signal });
  try {
    mistake = unrun(await runHandler(leaseMs, () => consumer.handle(source.decode(job), { signal: handling.signal })));
  } catch (error) {
    // A handler may use the consumer's signal in place of its own, and is then cut short at once.
    if (cutShort.aborted || isEndOf(stop, error)) {
      letGo();
      return giveBack(client, job, cutShort);
    }
    warn(`attempt ${job.attempt} at job ${job.id} of queue "${source.name}" has failed: ${messageOf(error)}`);
    report = (signal) => source.release(client, job, { error, signal });
  }
  letGo();
  if (mistake) {
    quit(mistake);
    return giveBack(client, job, cutShort);
  }
  // The report leaves only when the event loop turns, so the job may need its lease for a while yet.
  // It is tried for as long as that lease may live, which is longer than it is sure to.
  const ended = leaseClock();
  const reportEnd = () => Math.max(ended, lease.answered) + leaseMs;
  try {
    await afterGrace(cutShort, (grace) => until(reportEnd, grace, report));
  } catch (error) {
    // A lost lease is no news: the handler has acked the job itself, or another consumer has it now.
    if (codeOf(error) === Code.LEASE_LOST) return;
    warn(`the outcome of job ${job.id} of queue "${source.name}" was not recorded, so it may run again: ${messageOf(error)}`);
  }
}
