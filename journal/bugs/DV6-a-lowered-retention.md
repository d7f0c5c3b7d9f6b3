# DV6: a lowering undid a raise for existing keys

An independent test of idempotency keys found it. Nothing remembered the longer retention.

The head keeps eight lowered retentions. Beyond those, rows are kept for longer than needed, which a first test wrongly took for a fault.

`TestARaisedRetentionStillHoldsAfterItWasLoweredAgain` covers it.
