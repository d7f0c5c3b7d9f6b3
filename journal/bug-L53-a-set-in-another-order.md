# Lead 53: a set that was written in another order looked like a dropped field

Found by a tester of the clients, by reading.

**How it showed.** In the test below. The input of a continued run held objects in an order that changes, and only some had a certain field. The check that blocks such a run took that field for dropped.

**Cause.** The check compared arrays element by element.

**Fix.** A part counts as dropped only if fewer elements have it than had.

**Test.** `TestAPartThatMovesWithinASetIsNotTakenForDropped`.

**Cost.** An input that is not written back byte for byte is walked twice more. Code that drops a field from one element and adds it to another is no longer caught.
