# LD7: an extra space let a fraction be cut

An independent test of schedules found it. The check and the parser split the text differently.

Both now split at any spaces, so such an interval is refused.

`TestAnIntervalWithAFractionIsRefusedHoweverItIsSpaced` covers it.
