# DK6: a reinstated token was refused for good

An independent test of KN44's fix found it. A node that had missed the reinstatement, and could not reach the directory, answered `unauthenticated`, which closes a client.

**Cause.** The node took its own layout for the last word.

**Fix.** It answers `unavailable`, as for a token that may be new.

**Test.** `TestASuspendedTokenIsNotRefusedForGoodWithoutTheDirectory`.
