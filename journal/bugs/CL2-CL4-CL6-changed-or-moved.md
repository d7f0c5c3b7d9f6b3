# CL2, CL4, CL6: a changed struct passed for a moved one, and a moved one for a removed one

An independent test of the clients found them. Older code could not change a map's entry that had a newer field, a continued run
dropped such a field if it was zero, and a struct that moved into an embedding one lost it.

**Cause.** The fix of GO2 judged moves by types alone. A continued run ignored what could not be carried.

**Fix.** A run passes on nulls too, and is blocked for a zero without a place. For moves, three rules in turn compared the content
of the structs that were read and written. Each gave some struct another's fields, or refused an edit by chance of its data (TY7, SD3).

No such rule can be right. An edit, a replacement, and an exchange that is followed by edits can leave the same memory. So content
is no longer weighed. A changed struct keeps its unknown fields if it is behind the pointer that was decoded there, or if it has a name
and is the only changed one of its type. Anything else is refused. An unknown field may belong to an embedded struct, so that counts too.

**Limit.** An assignment under one name, or through the decoded pointer, counts as an edit, as one to a key's whole value does.
Edits of two structs by value whose unknown fields differ are now always refused, which takes in SD3 and the rest of TY7.
Equal content only adds refusals. One is for a copy of another struct (SX5, "a copy of another struct does not get the old ones fields"), which still passes
if it changes no text, or one field of a map's entry. The other is for what may be an exchange through pointers (SX6).
Two puts in one transaction get the same result.

**Test.** "a changed struct is known by its pointer or its name and never by its content", "a replaced struct that shares a value inherits no field",
"an embedded struct that moves is refused", "older code writes what newer code would or is refused", "a struct that moves into another type is refused" and
"the zeros of an input are passed on or reported".

**Since format 13** this falls under [the rule for values that are read in part](../design/reading-in-part.md), whose tests have replaced the Go tests that are named in quotes.
