import { afterGrace, Bell, childOf, leaseClock, MAX_TIMER_MS, OVER, sleep, startDue } from "./async.js";
import type { Client } from "./client.js";
import type { PopRequest } from "./driver/pop.js";
import { noteProgress, prepareRelay, renewInLongTurns, until } from "./driver/relay.js";
import { codeOf, invalid, messageOf } from "./errors.js";
import { Code } from "./gen/api/errors_pb.js";
import type { Job as JobMessage } from "./gen/api/queues_pb.js";
import { rawJobOf, type Job } from "./job.js";
import { sparingly, type Logger } from "./logger.js";
import { isSealed } from "./payload.js";
import type { PopOptions, Queue } from "./queue.js";

const DEFAULT_CONCURRENCY = 16;
/** Bounds what one pop asks for. More room than that is filled by pops side by side. */
const JOBS_PER_POP = 128;
/** How long a consumer keeps a job that its codec cannot open. It would otherwise pop that in a tight loop. */
const CODEC_PAUSE_MS = 1000;

/** Options of `Queue.consume`. The lease is how long a job stays with a consumer that has died. */
export interface ConsumeOptions extends PopOptions {
  /** How many jobs are handled at once. The default is 16. */
  concurrency?: number;
  /** Hears, at most once a second, of jobs that have failed, or could not be acked or released. The default is `console`. */
  logger?: Logger;
}

interface Consumer<T> extends Omit<PopRequest, "limit">, Pick<ConsumeOptions, "concurrency" | "logger"> {
  client: Client;
  source: Queue<T>;
  handle(job: Job<T>, context: { signal: AbortSignal }): unknown;
}

/** @internal */
export async function consumeJobs<T>(consumer: Consumer<T>, stop: AbortSignal): Promise<void> {
  const { client, queue, leaseMs, route, concurrency = DEFAULT_CONCURRENCY } = consumer;
  if (!Number.isSafeInteger(concurrency) || concurrency < 1) throw invalid(`the concurrency is ${concurrency}, and must be 1 or more`);
  await prepareRelay(Number(leaseMs), stop);
  const [popping, freed] = [childOf(stop), new Bell()];
  const warn = sparingly(consumer.logger ?? console);
  let free = concurrency;
  const vacate = (places: number) => ((free += places), freed.ring());

  const giveBack = async (job: JobMessage) => {
    warn(`job ${job.id} of queue "${queue}" was given back, since the payload codec could not open it`);
    await sleep(Math.min(CODEC_PAUSE_MS, Number(leaseMs) / 3), stop);
    await client.driver.giveBack([job]);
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
        for (const stored of jobs) {
          const job = rawJobOf(stored, client.sealer);
          void (isSealed(job.payload) ? giveBack(stored) : work(consumer, job, since, stop, warn)).finally(() => vacate(1));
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
  if (!stop.aborted) throw popping.signal.reason;
}

async function work<T>(consumer: Consumer<T>, job: Job<Uint8Array>, since: number, stop: AbortSignal, warn: Logger["warn"]): Promise<void> {
  const { client, source } = consumer;
  const leaseMs = Number(consumer.leaseMs);
  // A handler that winds down slowly after the consumer has stopped still needs its lease.
  const [handling, holding] = [childOf(stop), new AbortController()];
  const extended = new Bell();
  let confirmed = since;
  const leaseEnd = () => since + leaseMs;
  const stopRelaying = renewInLongTurns({
    driver: client.driver,
    leaseMs,
    since: () => since,
    renewal: () => ({
      effect: { case: "extend", value: { lease: job.lease, leaseMs: consumer.leaseMs } },
      granted: (sent) => void (since = Math.max(since, sent)),
    }),
  });
  const hold = async () => {
    for (let sent = leaseClock(); !holding.signal.aborted; sent = leaseClock()) {
      await until(leaseEnd, holding.signal, (signal) => source.extend(client, job, leaseMs, { signal }));
      [since, confirmed] = [Math.max(since, sent), leaseClock()];
      extended.ring();
      await sleep(sent + leaseMs / 3 - leaseClock(), holding.signal);
    }
  };
  const firstExtension = Math.min(Math.max(since + leaseMs / 3 - leaseClock(), 0), MAX_TIMER_MS);
  const timer = setTimeout(() => hold().catch((error: unknown) => handling.abort(error)), firstExtension);
  const letGo = () => (clearTimeout(timer), holding.abort(OVER), handling.abort(OVER));

  // The handlers of the jobs in front may have blocked the event loop for much of the lease, or for all of it.
  const isDoubtful = () => leaseClock() >= Math.min(confirmed + leaseMs / 3, leaseEnd());
  for (let wait; !handling.signal.aborted && (wait = isDoubtful() ? extended.next(handling.signal) : startDue());) await wait;
  if (handling.signal.aborted) {
    letGo();
    stopRelaying();
    return client.driver.giveBack([job]);
  }

  let report = (signal: AbortSignal) => source.ack(client, job, { signal });
  try {
    await consumer.handle(source.decode(job), { signal: handling.signal });
  } catch (error) {
    if (!stop.aborted) warn(`attempt ${job.attempt} at job ${job.id} of queue "${source.name}" has failed: ${messageOf(error)}`);
    report = (signal) => source.release(client, job, { error, delayMs: stop.aborted ? 0 : undefined, signal });
  }
  letGo();
  noteProgress();
  // The report leaves only when the event loop turns, so the job may need its lease for a while yet.
  const ended = leaseClock();
  const reportEnd = () => Math.max(ended, since) + leaseMs;
  try {
    await afterGrace(stop, (grace) => until(reportEnd, grace, report));
  } catch (error) {
    // A lost lease is no news: the handler has acked the job itself, or another consumer has it now.
    if (codeOf(error) === Code.LEASE_LOST) return;
    warn(`the outcome of job ${job.id} of queue "${source.name}" was not recorded, so it may run again: ${messageOf(error)}`);
  } finally {
    stopRelaying();
  }
}
