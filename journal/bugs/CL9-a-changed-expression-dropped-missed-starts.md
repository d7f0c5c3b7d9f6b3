# CL9: changing a schedule's expression dropped the starts that it had yet to make up

An independent test of the clients found it. The new row counted from the present, though the old one's next time was past.

The row now keeps each replaced expression until that has caught up. `TestAChangedScheduleStillMakesUpForItsMissedTimes` covers it.
