# What a schedule does about the starts that it has missed

A schedule made up for one start after an outage, and dropped the others without a word. Three days of downtime lost two days' invoices.

| option | verdict |
|---|---|
| One start | It loses work, and nobody is told. |
| All of them | `@every 1s` would start 604,800 runs after the restore of a week-old backup, and far more after one jump of a wrong clock. |
| All within a window of time | No window suits both a second and a month. |
| The first 100, and one undelivered message for the rest | Chosen. That is four days of an hourly schedule, and three months of a daily one. What is skipped stays listed until someone discards it. |

The next time is counted from the last one and not from now, so missed times come due in turn, within each entry's budget. The row counts them.
Runs that would overlap already did when workers were away, and a limit on the workflow puts them in line.

The message has the reason `failed`, which older SDKs know. Row 4z of the independent check demanded one run for an outage of 6 s, and now demands one for every second.
