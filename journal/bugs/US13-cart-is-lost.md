# US13: the example's cart was lost if the customer clicked again

A tester who followed the manual found it. The await after the check-out waited for the next cart.

**Cause.** The order was only the run's result, and an await by id follows the newest run.

**Fix.** The run pushes the order to a queue, and the guide says why.

**Test.** `ExampleSignalOptions_start`.
