# US25: a recorded error forgot an erasure

A test of erasing a customer from outside found `Erased` true in a call, and false after it.

**Cause.** No SDK recorded that field with a request's error.

**Fix.** All three do.

**Test.** The story `deleting`.
