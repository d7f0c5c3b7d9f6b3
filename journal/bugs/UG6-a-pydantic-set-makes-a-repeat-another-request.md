# UG6: a set in a pydantic model makes a repeat another request

**Found by** an independent test of values. It is open, format 13 has it too, and `make open-checks` shows it.

**It shows** when another process repeats a start or a keyed put whose model holds a `set[str]`. The repeat is refused, and nothing applies twice.

**Cause.** Pydantic writes a set in the order of its hashes, which differs between processes. The SDK sorts only the sets that it writes itself.

**No fix was built.** In pydantic's JSON a set is a list, and to sort all lists would change values. To find the sets there, the SDK would have to follow aliases, unions and users' serializers,
which is the kind of guess that [has just failed](a-type-that-sorts-reordered-a-list.md). To change the model's serializer would rest on pydantic's inner schema.

A dataclass has no such trouble, and nor has a sorted list.
