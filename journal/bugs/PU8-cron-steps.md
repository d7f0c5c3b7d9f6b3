# PU8: a cron expression with a step starts runs on other days

Found by trying lines from a crontab. `0 14 */10 * 3` is a 1st, 11th, 21st or 31st that is a Wednesday there, and Keelson's next start was on a Monday.
`*/90 * * * *` was hourly, `*-5` was `*`, and Sunday as 7 was refused.

**Cause.** robfig/cron stops counting a day field as a star once it has a step, which turns "and" into "or".

| option | verdict |
|---|---|
| Refuse a step in one day field beside a value in the other | Lines from a crontab would not work. |
| Another library | Its next release could change a time, and replicas must agree on each for good. |
| A parser of our own, of about 200 lines | Chosen. |

**Stored schedules.** A row says whether it is in the crontab's dialect, and older rows are read by the old rule. Rewriting their expressions was the other way.
But a program sets its schedules at each start, and would then have moved them after all. For the same reason, setting the same expression again is never refused.

The search goes 40 years ahead and not 5, since `0 0 29 2 */7` has no time between 2088 and 2128. A step as large as its field, such as `*/60`, is common and means what it says, so it stays.

**Tests.** `FuzzFormat5NamesTheTimesThatItDid` compares the old dialect with the library. `FuzzACrontabLeavesOutNoDayAndAddsNone` and `TestTheTimesOfAnExpression` check the new one.
`TestAScheduleOfFormat5KeepsItsDaysUntilItIsSetAgain` has the frozen views write the row.
