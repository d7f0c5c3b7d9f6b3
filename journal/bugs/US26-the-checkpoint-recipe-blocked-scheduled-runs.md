# US26: the recipe for checkpoints blocked every scheduled run

Copying the manual's snippets into a service found it.

**Cause.** It put the run's id in braces, though that may have braces already.

**Fix.** The recipe, its example and Python's agent add them only to an id that has none.

**Test.** `ExampleClient_Checkpoint`, whose id now has a route.
