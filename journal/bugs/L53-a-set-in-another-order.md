# Lead 53: a set that was written in another order looked like a dropped field

Found by a tester of the clients, by reading.

**How it showed.** In the test below. The input of a continued run held objects in an order that changes, and only some had a certain field. The check that blocks such a run took that field for dropped.

**Cause.** The check compared arrays element by element.

**Fix.** A value counts as dropped only if fewer elements than before have that value in that field, or fewer have any but zero there. The TypeScript SDK has no such check, since it keeps the fields that its types do not name.

**A hole in the first fix.** A second reader found it. That fix counted the elements that had the field, whatever its value. In an array of mixed types, one type's `Toll: 0` then hid that another type's `Toll: 50` was dropped, and so did a default that the new code filled in. Zero values are now left out on both sides, and each value is counted too.

**Test.** `TestAPartThatMovesWithinASetIsNotTakenForDropped` and `TestAnotherElementsValueDoesNotHideADroppedPart`.

**Cost.** An input that is not written back byte for byte is walked twice more. Code that drops a value from one element and adds the same value to another is no longer caught. A value that both moves within a set and is written in another form still blocks the run.

**An element in another's place (lead 67).** The check compared only the elements at the same index. So it missed a dropped field if a set's new order put an element there that had the field, as zero or with a default.
Each element is now also compared with the one that it seems to have become, which it finds by the rarest of its values that are still there. `TestAnElementThatTakesAnothersPlaceDoesNotHideADroppedPart` fails without that. It costs two more walks of each array in such an input.
An element that keeps no value to tell it from the others is still compared by its index, since nothing tells its move from a change in place.
