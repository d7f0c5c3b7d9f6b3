# K9 and G7: the Go SDK stored something else than was written

Found by the review of the whole system at `83aab9c`.

## How it showed

`Put` succeeded, and `Get` gave another value, for:

- a struct with data beside an embedded type that has `MarshalJSON`, `MarshalText` or `EncodeKeelson`;
- a struct with two fields that have one name in JSON;
- a map whose keys are written without `MarshalText`, and read through `UnmarshalText`;
- a value whose `EncodeKeelson` returns bytes that change before the transaction commits.

## Cause

The search for lost data looked only at unexported fields, and trusted any type with such a method, also an inherited one. The bytes of `EncodeKeelson` were not copied.

## Fix

The search now lists a struct's fields by JSON's own rules, and refuses a hidden one that holds something. Such a map's keys are read back, one by one.
Reflection cannot tell an inherited method from a struct's own. So a struct with data beside an embedded encoding is read back, and refused if one of those fields is then empty.
The bytes of `EncodeKeelson` are copied.

## Test

`values_test.go`, `values_test.go`, `TestAValueComesBackWholeOrIsRefused`, `TestANullDoesNotPassForZeroInDisguise` and `lost-values.test.ts`.

## Cost

A struct with data beside an embedded encoding is encoded twice and decoded once at each write, and a custom encoding costs a copy. Neither was timed. Such a struct is also refused if its own methods leave out a field on purpose, until that is tagged `json:"-"`.

## Relatives

- A result that embeds a `Pending` beside other data is refused, and so is a `sync.Map` that has been used.
- A null is no longer read into a struct that embeds a `time.Time`, unless that writes it back as null. Nor is `"null"` read into a field tagged `,string` that cannot hold it.
- The TypeScript SDK kept the buffer of a user's codec too, and stored a `Date` without its own fields. It now copies the first, and refuses the second.

## Review

A second reader found one more form. A struct that inherits only `UnmarshalJSON` was written whole, and read back without its other fields. It is now read back and refused like the others, with a case in `TestAValueComesBackWholeOrIsRefused`. In TypeScript a `URL` with fields of its own is now refused, as a `Date` is.

The refusal of a struct whose own methods omit a field stays. It is loud, and a tag ends it. Telling the two apart by comparing bytes would let a loss through for any encoding whose bytes vary.

## An inherited `toJSON`

In TypeScript, a subclass's fields were lost to a `toJSON` that it inherited. Such an object is now refused if it has a field that is neither in what the method gives, nor read by it. A proxy
notes the reads. A `toJSON` of the object's own class may still leave out what it likes, so a model that inherits one in order to leave out its bookkeeping needs `toJSON() { return super.toJSON(); }`, which
the error asks for. A subclass's private `#fields` cannot be seen from outside, and are not checked. The cost is a third call of an inherited `toJSON` whose form lacks a field.
The tests are `TestTypeScriptDoesNotLoseFieldsToAnInheritedToJSON` and `lost-values.test.ts`.
