// A process may load several copies of the SDK, as when a shared package has its own node_modules. They must act as one.

/** @internal Makes `instanceof` true for the instances of this class in every copy. A subclass is not affected. */
export function brand(type: Function, name: string): void {
  const mark = Symbol.for(`keelson.${name}`);
  Object.defineProperty(type.prototype, mark, { value: true });
  Object.defineProperty(type, Symbol.hasInstance, {
    value(this: Function, value: unknown): boolean {
      if (this !== type) return Function.prototype[Symbol.hasInstance].call(this, value);
      return typeof value === "object" && value !== null && mark in value;
    },
  });
}

/** @internal Gives every copy the value of the first that was loaded. */
export function shared<T>(name: string, value: T): T {
  return ((globalThis as Record<symbol, T | undefined>)[Symbol.for(`keelson.${name}`)] ??= value);
}
