# CL12: over HTTP and gRPC, a schedule without an expression was removed

An independent test of the clients found it. An empty expression means a removal, and the workflow and input were ignored.
Such a request is now refused. `TestAScheduleWithoutAnExpressionIsNoRemoval` covers it.
