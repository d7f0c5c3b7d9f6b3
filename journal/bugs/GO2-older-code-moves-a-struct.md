# GO2: older code that moved a struct erased its newer field, or gave it to another

An independent test of the Go SDK found it. A transaction set `Current, Next = Next, nil`, and the milk became hazardous.

**Cause.** An unknown field was tied to its path.

**Fix.** It is carried only at the top, in an inner struct that is the only one of its type, and in a part that is unchanged. A
part may be removed only if its type has no other place to go to. Refusing every change was simpler, but would refuse the deletion
of a map's entry. The cost is more refusals during a deploy. Two parts whose known fields are equal still cannot be told apart,
and a copy of a part lacks the field.

**Test.** `internal/client/codec/pairs_test.go` plays seeded edits with an older and a newer type.
