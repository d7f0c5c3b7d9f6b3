# Two copies of the TypeScript SDK did not know each other's errors

Another copy's `PermanentError` was tried three times and lost its code, because `instanceof` compares classes.

To refuse a second copy would break programs that work. The errors, `Tx` and `Pending` now have a mark from `Symbol.for`, which `Symbol.hasInstance`
reads, so users' own `instanceof` works too. The copies also share the store that says which code is running. A copy of an earlier release has no marks.
