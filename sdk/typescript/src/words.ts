/** @internal Spells an enum's value for users. A newer node may have values that this SDK lacks. */
export function wordOf(names: Record<number, string>, value: number): string {
  return names[value]?.toLowerCase() ?? "unknown";
}
