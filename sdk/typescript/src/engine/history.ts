import { StepKind as Kind, type OpenStep, type Place } from "../gen/api/runs_pb.js";
import type { Activation, Event } from "../gen/api/workers_pb.js";
import { wordOf } from "../words.js";

/** What sort of step something is. A take is a worker's claim of a run, and is in no history. */
export type StepKind = "take" | "commit" | "call" | "wait" | "value" | "child" | "join" | "win" | "set_aside";

const KIND_NAMES: StepKind[] = [];

export function kindName(kind: Kind): StepKind {
  return (KIND_NAMES[kind] ??= kind ? (wordOf(Kind, kind) as StepKind) : "take");
}

/** A place as people see it, such as "2" or "4.1/0". */
export function placeName({ branch, number }: Pick<Place, "branch" | "number">): string {
  return branch + number;
}

export function describeStep({ kind, name }: { kind: Kind; name: string }): string {
  return `${kindName(kind)} "${name}"`;
}

/** One branch's part of a history. */
export class Track {
  readonly events: Event[] = [];
  open?: OpenStep;
  #matched = 0;

  /** The first step that the code has not asked for yet. */
  get next(): Event | OpenStep | undefined {
    return this.events[this.#matched] ?? this.open;
  }

  takeEvent(): Event | undefined {
    return this.#matched < this.events.length ? this.events[this.#matched++] : undefined;
  }

  takeOpen(): OpenStep | undefined {
    const { open } = this;
    this.open = undefined;
    return open;
  }

  describeNext(): string | undefined {
    return this.next && `step ${placeName(this.next.place!)}: history has ${describeStep(this.next)}`;
  }
}

/** An activation's recorded and open steps, sorted by branch. */
export class History {
  /** Counts the steps that the code has not asked for yet. */
  unmatched: number;
  readonly #tracks = new Map<string, Track>();

  constructor({ history, openSteps }: Activation) {
    for (const event of history) this.track(event.place!.branch).events.push(event);
    for (const open of openSteps) this.track(open.place!.branch).open = open;
    // They are nearly always in order already, and a sort is slow to find that out.
    for (const { events } of this.#tracks.values()) {
      if (events.some((event, i) => event.place!.number !== i)) events.sort((a, b) => a.place!.number - b.place!.number);
    }
    this.unmatched = history.length + openSteps.length;
  }

  track(branch: string): Track {
    let track = this.#tracks.get(branch);
    if (!track) this.#tracks.set(branch, (track = new Track()));
    return track;
  }

  /** Whether a parallel step at a place has left anything. */
  hasBranchesAt(place: string): boolean {
    return this.tracksAt(place).some((track) => track.next);
  }

  /** The tracks of the arms of a parallel step at a place, and of all within those. */
  tracksAt(place: string): Track[] {
    return [...this.#tracks].filter(([branch]) => branch.startsWith(place + ".")).map(([, track]) => track);
  }

  /** Describes a step that the code has passed by: in a branch if there is one, since that comes before its join. */
  describeUnmatched(): string | undefined {
    const branches = [...this.#tracks.keys()].filter(Boolean).sort();
    return [...branches, ""].map((branch) => this.track(branch).describeNext()).find(Boolean);
  }
}
