# Lowering the retentions freed little history

An independent test left this as a lead, and it did not show as a fault. A lower retention of runs or keys holds only for later ones, as the manual says.

A stream's retention does hold at once. On one idle node, 96 MB of records were cut to one, and `historyBytes` fell to 0.8 MB within about a minute.
Ended runs were not tried.
