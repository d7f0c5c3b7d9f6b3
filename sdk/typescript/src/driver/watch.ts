import { BinaryReader, BinaryWriter } from "@bufbuild/protobuf/wire";
import { Bell, childOf, turnDue } from "../async.js";
import { invalid } from "../errors.js";
import type { Change, ChangesResult } from "../gen/api/keys_pb.js";
import { partOf, type Driver } from "./driver.js";
import { MAX_PAGE, MAX_WAIT_MS } from "./limits.js";
import { crc32 } from "./route.js";
import { cut, eachPart, isMoved, spanOf, spanOfName, type Span } from "./spans.js";

/** The least that a watch fetches ahead from one partition. */
const MIN_PAGE = 100;

/** What is being watched. */
export interface Subject {
  clusterId: string;
  namespace: string;
  key: string;
  prefix: boolean;
}

/** How far a watch has come in one span. */
export interface Mark extends Span {
  position: bigint;
}

/**
 * A position in the changes to a key or prefix: one number for each span. The halves of a split partition both go on from its
 * numbers, so a span that is cut gives its position to each part.
 */
export class Watcher {
  readonly #driver: Driver;
  readonly #subject: Subject;
  #marks: Mark[] = [];
  /** Makes the change that `changes` has just yielded come again. The loop must end after it. */
  unread = (): void => {};
  /** Undoes `unread`. It is set only if that has ended the last loop. */
  skip: (() => void) | undefined;

  /** Begins at a cursor from an earlier watch of the same keys, or else at the present. */
  static async open(driver: Driver, key: string, prefix: boolean, cursor?: string, signal?: AbortSignal): Promise<Watcher> {
    const subject = { clusterId: driver.connection.layout.clusterId, namespace: driver.namespace, key, prefix };
    const watcher = new Watcher(driver, subject);
    const present = async (part: Span) => ({ ...part, position: (await watcher.#fetch(part, undefined, signal)).position });
    watcher.#marks = cursor ? parseCursor(subject, cursor) : await eachPart(driver, spanOfSubject(subject), present);
    return watcher;
  }

  private constructor(driver: Driver, subject: Subject) {
    this.#driver = driver;
    this.#subject = subject;
  }

  /** Covers all that `changes` has yielded. */
  get cursor(): string {
    return formatCursor(this.#subject, this.#marks);
  }

  /** Follows every span, each at most one page ahead of the loop. */
  async *changes(signal?: AbortSignal): AsyncGenerator<Change, never> {
    this.skip = undefined;
    const [following, arrived] = [childOf(signal), new Bell()];
    const arrivals: { mark: Mark; page?: ChangesResult; error?: unknown }[] = [];
    const follow = (mark: Mark) =>
      void this.#fetch(mark, mark.position, following.signal)
        .then(
          (page) => arrivals.push({ mark, page }),
          (error: unknown) => arrivals.push({ mark, error }),
        )
        .then(() => arrived.ring());
    try {
      for (this.#marks.forEach(follow); ;) {
        while (arrivals.length === 0) await arrived.next();
        const { mark, page, error } = arrivals.shift()!;
        if (!page) {
          if (!isMoved(error)) throw error;
          this.#split(mark).forEach(follow);
          continue;
        }
        for (const change of page.changes) {
          for (let turn; (turn = turnDue());) await turn;
          const before = mark.position;
          this.unread = () => {
            mark.position = before;
            this.skip = () => void (mark.position = change.key!.version);
          };
          mark.position = change.key!.version;
          yield change;
        }
        mark.position = page.position;
        follow(mark);
      }
    } finally {
      following.abort();
    }
  }

  #split(mark: Mark): Mark[] {
    const parts = cut(this.#driver, mark).map((part) => ({ ...part, position: mark.position }));
    this.#marks.splice(this.#marks.indexOf(mark), 1, ...parts);
    return parts;
  }

  async #fetch({ slot, slotEnd }: Span, after: bigint | undefined, signal?: AbortSignal): Promise<ChangesResult> {
    const { key, prefix } = this.#subject;
    const [waitMs, limit] = after === undefined ? [0, 0] : [MAX_WAIT_MS, Math.max(Math.floor(MAX_PAGE / this.#marks.length), MIN_PAGE)];
    const kind = { case: "changes", value: { key, prefix, after, limit } } as const;
    return partOf(await this.#driver.ask({ slot, slotEnd, waitMs, kind }, signal), "changes");
  }
}

function spanOfSubject({ namespace, key, prefix }: Subject): Span {
  return prefix ? spanOf(namespace, key) : spanOfName(namespace, key);
}

/** Each span's length and position, and a checksum that also covers the subject. Every SDK and the HTTP API share the form. */
export function formatCursor({ clusterId, namespace, key, prefix }: Subject, marks: Mark[]): string {
  const writer = new BinaryWriter();
  for (const { slot, slotEnd, position } of marks) writer.uint32(slotEnd - slot).uint64(position);
  const [data, sum] = [Buffer.from(writer.finish()), Buffer.alloc(4)];
  sum.writeUInt32BE(crc32(`${quote(clusterId)} ${quote(namespace)} ${quote(key)} ${prefix} ${data.toString("hex")}`));
  return Buffer.concat([data, sum]).toString("base64url");
}

export function parseCursor(subject: Subject, cursor: string): Mark[] {
  const [reader, marks, all] = [new BinaryReader(Buffer.from(cursor, "base64url")), [] as Mark[], spanOfSubject(subject)];
  try {
    for (let slot = all.slot; slot < all.slotEnd; slot = marks.at(-1)!.slotEnd) {
      marks.push({ slot, slotEnd: slot + reader.uint32(), position: BigInt(reader.uint64()) });
    }
    if (marks.at(-1)!.slotEnd === all.slotEnd && formatCursor(subject, marks) === cursor) return marks;
  } catch {
    // It is too short.
  }
  throw invalid(`the cursor "${cursor.slice(0, 40)}" is not from a watch of these keys in this cluster`);
}

function quote(name: string): string {
  return `"${name.replace(/["\\]/g, "\\$&")}"`;
}
