# KN8: a schedule skipped all but 100 missed starts

An independent test of schedules found it. `scheduleDue` went on from the present after 100.

From format 10 on it starts every time, and rests a second after each 100. A long outage now costs that many runs.

`TestAScheduleMakesUpForEveryMissedStartInBatches` covers it.
