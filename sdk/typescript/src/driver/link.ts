import { once } from "node:events";
import { request, type IncomingMessage } from "node:http";
import { connect as connectPlain, isIP, type Socket } from "node:net";
import { text } from "node:stream/consumers";
import { connect as connectSecure, type TLSSocket } from "node:tls";
import { ignore, onAbort, within } from "../async.js";
import { invalid, KeelsonError, messageOf, refuse } from "../errors.js";
import { AnswerSchema, type Answer } from "../gen/api/command_pb.js";
import { Code } from "../gen/api/errors_pb.js";
import { fromBinary } from "../protobuf.js";
import { YoungMap } from "../young.js";
import { frameCalls, FrameReader, SLOW_PING, type Call } from "./frames.js";
import { lookupSilentLast, noteSilence } from "./names.js";
import { Slowness } from "./slowness.js";

const CALLS_PATH = "/keelson.v1/calls";
const PROTOCOL = "keelson/1";
/** The revision of docs/protocol.md that this SDK follows. */
const REVISION = "3";
/** Bounds the opening of a link, since a paused process still accepts connections. */
const DIAL_TIMEOUT_MS = 3000;
/** The lookup of a name comes before that, and a dead name server takes five seconds of it. */
const LOOKUP_TIMEOUT_MS = 20_000;
const BEAT_MS = 200;
const BEATS_IN_SLOW_BEAT = 6;
/** A node that sends nothing for this many of its beats counts as gone. */
const PATIENCE_BEATS = 3;
/** One that pings quickly counts as gone after this long, and twice the time that its socket took to open. */
const QUICK_PATIENCE_MS = 370;
/** Once the socket has so much still to write, further calls wait, where they can be withdrawn. */
const MAX_UNWRITTEN_BYTES = 1 << 20;
/** How long a message has been arriving when it counts as slow. */
const SLOW_MESSAGE_MS = 100;
/** The patience in the middle of a slow message, which a new link would have to begin anew. */
const SLOW_MESSAGE_BEATS = 15;
/** How long a patience that has run out lengthens that for later messages. */
const SLOW_PATIENCE_MEMORY_MS = 60_000;
/** Without the second, $NODE_TLS_REJECT_UNAUTHORIZED could have the token sent to anybody. The third is for a CA that a root has signed. */
const STRICT_TLS = { minVersion: "TLSv1.3", rejectUnauthorized: true, allowPartialTrustChain: true } as const;
const GIVE_CA = "give the cluster's ca.crt (the option ca, or $KEELSON_CA)";

/** How to reach a node. */
export interface Credentials {
  token?: string;
  /** Gives the certificates of the cluster's CAs, as they are now. It turns TLS on. */
  ca?: () => Promise<Buffer>;
  /** The file that those come from. */
  caFile?: string;
  /** Gives a socket to use in place of the network. */
  standIn?: () => Socket;
}

/** How far a node's clock may be ahead of the client's before its word on a token is doubted. */
const MAX_CLOCK_LEAD_MS = 60_000;

/** A node's word that the token is unknown, revoked or expired. */
export class BadToken extends Error {
  /** Set if it came from a node's address in the layout. A node may have other addresses too, so only these can be counted. */
  named = false;
  /** Set if the node's clock is ahead of the client's, so that it may only think the token expired. */
  clockAhead = false;
}

/**
 * How long a client's links may be silent in the middle of a slow message. A new link may stall in the same way, so the patience
 * doubles whenever it has run out. It needs no upper bound, since it is never much more than the time that has already been lost.
 */
export class SlowPatience {
  /** The longest patience that has run out lately, and when it did. */
  #tooShort = 0;
  #atMs = 0;

  beats(): number {
    if (performance.now() - this.#atMs > SLOW_PATIENCE_MEMORY_MS) this.#tooShort = 0;
    return Math.max(SLOW_MESSAGE_BEATS, 2 * this.#tooShort);
  }

  /** Is given the patience that a link had, so that several which fall silent together double it only once. */
  ranOut(beats: number): void {
    [this.#tooShort, this.#atMs] = [Math.max(this.#tooShort, beats), performance.now()];
  }
}

export function parseAddr(addr: string): { host: string; port: number } {
  const match = /^(?:\[(.+)\]|([^:/]*)):(\d+)$/.exec(addr);
  if (!match || Number(match[3]) > 65_535) throw invalid(`the address "${addr}" must be a HOST:PORT, such as localhost:7420`);
  return { host: match[1] || match[2] || "localhost", port: Number(match[3]) };
}

/**
 * One connection to one node. All that is sent in one turn of the event loop leaves in one write.
 *
 * Silence is counted in beats, not measured on a clock, so a time in which this process was paused or busy counts as one.
 * Our own pings are always slow ones: the node then waits 2.6 s for a blocked event loop, in place of 1.4 s.
 */
export class Link {
  /** The node's first message. */
  greeting!: Answer;
  /** The calls that wait to be written, by tag. One that is taken out of here is known not to have applied. */
  readonly unsent = new YoungMap<number, Call>();
  /** That of the last layout which the node has sent. */
  version = 0n;
  /** It carries only renewals, and never becomes another kind of link. */
  isForLeases = false;
  /** For how long nothing has worked through it. */
  troubleMs?: number;
  /** Lengthens the patience with it, and with its attempts. */
  readonly slowness = new Slowness();
  /** Its node has sent a direct call away since its last success, and so may be cut off. */
  refused = false;
  /** When it was taken into use, last worked, and was last worth having, as `Links` counts time. */
  openedMs = 0;
  workedMs = 0;
  neededMs = 0;
  /** Hears whenever more has come of a message that is slow to arrive, and at each beat until it is whole. */
  onSlowMessage: () => void = ignore;
  slowPatience?: SlowPatience;
  /** What that allowed when the message that is under way was found to be slow. */
  #slowBeats = 0;
  #onAnswer: (answer: Answer) => void = ignore;
  #onBroken: () => void = ignore;
  readonly #socket: Socket;
  readonly #reader = new FrameReader();
  #early: Answer[] = [];
  #flushing = false;
  /** When the last beat came, and how long that was after our last ping. */
  #beatMs = performance.now();
  #sincePingMs = 0;
  #silentBeats = 0;
  #heardMs = 0;

  /** Resolves once the node has greeted. A KeelsonError or a BadToken means that trying again will not help. */
  static async open(addr: string, credentials: Credentials, signal: AbortSignal, clusterId = ""): Promise<Link> {
    const socket = credentials.standIn?.() ?? (await openSocket(addr, credentials));
    const connected = once(socket, credentials.ca ? "secureConnect" : "connect");
    const bounded = <T>(ms: number, work: () => Promise<T>) =>
      within(ms, signal, (limit) => {
        const forget = onAbort(limit, () => socket.destroy(new Error("no answer came in time")));
        return work().finally(forget);
      });
    let reached: string | undefined;
    try {
      if (!credentials.standIn && !isIP(parseAddr(addr).host)) {
        socket.once("connect", () => (reached = socket.remoteAddress));
        await bounded(LOOKUP_TIMEOUT_MS, () => Promise.race([once(socket, "lookup"), connected]));
      }
      return await bounded(DIAL_TIMEOUT_MS, async () => {
        const beganMs = performance.now();
        await connected;
        const quickPatienceMs = QUICK_PATIENCE_MS + 2 * (performance.now() - beganMs);
        await upgrade(socket, addr, credentials, clusterId);
        const link = new Link(addr, socket, quickPatienceMs);
        await link.#greeted();
        return link;
      });
    } catch (error) {
      socket.destroy();
      if (reached) noteSilence(reached, parseAddr(addr).port);
      throw explain(error, addr, socket);
    }
  }

  private constructor(
    readonly addr: string,
    socket: Socket,
    private readonly quickPatienceMs: number,
  ) {
    this.#socket = socket;
    const heart = setInterval(() => this.#beat(), BEAT_MS);
    socket.on("data", (chunk: Buffer) => this.#receive(chunk));
    socket.on("drain", () => this.#wake());
    socket.on("end", () => socket.destroy());
    socket.on("close", () => (clearInterval(heart), this.#onBroken()));
    socket.write(SLOW_PING);
  }

  /** The id of the node that it has reached. */
  get node(): number {
    return this.greeting.node;
  }

  get isOpen(): boolean {
    return !this.#socket.destroyed;
  }

  get #inSlowMessage(): boolean {
    return this.#reader.unfinishedMs >= SLOW_MESSAGE_MS;
  }

  #greeted(): Promise<void> {
    return new Promise((resolve, reject) => {
      this.#onBroken = () => reject(new Error("the node hung up"));
      this.#onAnswer = (answer) => {
        this.greeting = answer;
        this.#onAnswer = (next) => this.#early.push(next);
        resolve();
      };
    });
  }

  /** Hands on all that has come since the greeting, and all that will. It does nothing if the link has been closed. */
  serve(onAnswer: (answer: Answer) => void, onBroken: () => void): void {
    if (this.#onAnswer === ignore) return;
    [this.#onAnswer, this.#onBroken] = [onAnswer, onBroken];
    for (const answer of this.#early.splice(0)) this.#onAnswer(answer);
    if (this.#socket.closed) queueMicrotask(onBroken);
  }

  send(tag: number, call: Call): void {
    this.unsent.set(tag, call);
    this.#wake();
  }

  #wake(): void {
    if (!this.#flushing) setImmediate(() => this.#flush());
    this.#flushing = true;
  }

  close(): void {
    this.#onAnswer = this.#onBroken = ignore;
    this.#socket.destroy();
  }

  #flush(): void {
    this.#flushing = false;
    const { unsent } = this;
    while (unsent.size > 0 && this.#socket.writable && this.#socket.writableLength < MAX_UNWRITTEN_BYTES) {
      const batch: [tag: number, call: Call][] = [];
      let bytes = 0;
      for (const entry of unsent) {
        batch.push(entry);
        if ((bytes += entry[1].body.length) >= MAX_UNWRITTEN_BYTES) break;
      }
      if (batch.length === unsent.size) unsent.clear();
      else for (const [tag] of batch) unsent.delete(tag);
      this.#socket.write(frameCalls(batch));
    }
  }

  #receive(chunk: Buffer): void {
    this.#silentBeats = 0;
    this.#heardMs = performance.now();
    try {
      for (const message of this.#reader.read(chunk)) this.#onAnswer(fromBinary(AnswerSchema, message));
      if (this.#inSlowMessage) this.onSlowMessage();
    } catch {
      this.#socket.destroy(); // whatever was asked is asked again on the next link
    }
  }

  #beat(): void {
    if (this.#inSlowMessage) this.onSlowMessage();
    if (!this.#inSlowMessage) this.#slowBeats = 0;
    else this.#slowBeats ||= this.slowPatience?.beats() ?? SLOW_MESSAGE_BEATS;
    if (++this.#silentBeats > Math.max(PATIENCE_BEATS * (this.#reader.slow ? BEATS_IN_SLOW_BEAT : 1), this.#slowBeats)) {
      if (this.#slowBeats > 0) this.slowPatience?.ranOut(this.#slowBeats);
      this.#socket.destroy();
    } else this.#pingIfDue();
    if (this.#reader.isQuick) this.#watchQuickNode();
  }

  /** Hangs up before the next beat, if the patience runs out by then. The socket is read once more between the timer and that. */
  #watchQuickNode(): void {
    const heardMs = this.#heardMs;
    const leftMs = this.quickPatienceMs - Math.min(performance.now() - heardMs, this.#silentBeats * BEAT_MS);
    if (leftMs < BEAT_MS) setTimeout(() => setImmediate(() => this.#heardMs === heardMs && this.#socket.destroy()), leftMs).unref();
  }

  /** The node goes by the clock, and a busy event loop has few beats. So it pings unless the next, if as late as this one, will do. */
  #pingIfDue(): void {
    const now = performance.now();
    const tookMs = Math.max(now - this.#beatMs, BEAT_MS);
    this.#beatMs = now;
    this.#sincePingMs += tookMs;
    if (Math.round((this.#sincePingMs + tookMs) / BEAT_MS) <= BEATS_IN_SLOW_BEAT) return;
    this.#sincePingMs = 0;
    this.#socket.write(SLOW_PING);
  }
}

async function openSocket(addr: string, { ca }: Credentials): Promise<Socket> {
  const { host, port } = parseAddr(addr);
  const lookup = lookupSilentLast(port);
  const socket = ca
    ? connectSecure({ host, port, lookup, ca: await ca(), servername: isIP(host) ? undefined : host, ...STRICT_TLS })
    : connectPlain({ host, port, lookup });
  return socket.setNoDelay().on("error", ignore); // "close" follows
}

async function upgrade(socket: Socket, addr: string, { token, ca }: Credentials, clusterId: string): Promise<void> {
  if (token && !ca && !/^(::1$|(::ffff:)?127\.)/.test(socket.remoteAddress ?? "")) {
    throw refuse(Code.UNAUTHENTICATED, `the token was not sent to ${addr}, since others could read it without TLS: ${GIVE_CA}`);
  }
  const headers = {
    host: addr,
    connection: "Upgrade",
    upgrade: PROTOCOL,
    "keelson-revision": REVISION,
    ...(clusterId && { "keelson-cluster": clusterId }),
    ...(token && { authorization: `Bearer ${token}` }),
  };
  const refusal = await new Promise<IncomingMessage | undefined>((resolve, reject) => {
    request({ path: CALLS_PATH, headers, createConnection: () => socket })
      .on("upgrade", (_response, _socket, early) => (socket.unshift(early), resolve(undefined)))
      .on("response", resolve)
      .on("error", reject)
      .end();
  });
  if (!refusal) return;
  const reason = (await text(refusal).catch(() => "")).trim();
  const clockAhead = Date.parse(refusal.headers.date ?? "") - Date.now() > MAX_CLOCK_LEAD_MS;
  if (refusal.statusCode === 401) throw Object.assign(new BadToken(reason), { clockAhead });
  if (refusal.statusCode === 400 && refusal.httpVersion === "1.0") throw refuse(Code.UNAUTHENTICATED, `${addr} needs TLS: ${GIVE_CA}`);
  if (refusal.statusCode === 426) throw refuse(Code.INVALID, reason);
  throw new Error(`refused with ${refusal.statusCode}: ${reason}`);
}

/** Tells the failures of trust from those of the network. */
function explain(error: unknown, addr: string, socket: Socket): unknown {
  if (error instanceof KeelsonError || error instanceof BadToken) return error;
  if ((socket as TLSSocket).authorizationError) {
    const lacksRoot = (error as { code?: string }).code === "UNABLE_TO_GET_ISSUER_CERT";
    const advice = lacksRoot ? "an intermediate CA needs Node 20.18 or 22.9" : GIVE_CA;
    return refuse(Code.UNAUTHENTICATED, `the certificate of ${addr} is not to be trusted: ${messageOf(error)}: ${advice}`);
  }
  if (/wrong version number|packet length too long/.test(messageOf(error))) {
    return refuse(Code.UNAUTHENTICATED, `${addr} does not speak TLS: start it with --certs, or do without the option ca ($KEELSON_CA)`);
  }
  return new Error(`connect to ${addr}: ${messageOf(error instanceof AggregateError ? error.errors.at(-1) : error)}`);
}
