/** A small table is renewed after so many additions, and a large one after twice as many as it has entries. */
const MIN_ADDITIONS = 64;

/**
 * A Map that lives long while its entries come and go quickly. A plain one makes all such entries outlive the young generation, and
 * so makes collections slow: V8 rebuilds a table as it fills with deleted entries, and the discarded table still points to what it held.
 * Once the table is old, those pointers count as live until a full collection. This one moves to a new, young table now and then.
 *
 * A loop over it may delete entries. If it adds some, it may miss them, and may see ones that have been deleted since.
 */
export class YoungMap<Key, Value> {
  #map = new Map<Key, Value>();
  #additions = 0;

  get size(): number {
    return this.#map.size;
  }

  get(key: Key): Value | undefined {
    return this.#map.get(key);
  }

  has(key: Key): boolean {
    return this.#map.has(key);
  }

  set(key: Key, value: Value): void {
    if (++this.#additions > MIN_ADDITIONS + 2 * this.#map.size) {
      this.#map = new Map(this.#map);
      this.#additions = 0;
    }
    this.#map.set(key, value);
  }

  delete(key: Key): boolean {
    return this.#map.delete(key);
  }

  clear(): void {
    this.#map = new Map();
    this.#additions = 0;
  }

  keys(): Iterable<Key> {
    return this.#map.keys();
  }

  values(): Iterable<Value> {
    return this.#map.values();
  }

  [Symbol.iterator](): Iterator<[Key, Value]> {
    return this.#map.entries();
  }
}
