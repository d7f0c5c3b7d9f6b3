# WU6: a job woke dozens of idle Python consumers

A reading of the narrow wake-ups found it. With 200 consumers, each job cost the log 20 to 60 commands.

**Cause.** A node told one client of a part, and counted that again before the client's pop had come.

**Fix.** The part stays claimed until a pop for it has ended, as with a Go caller, or for 250 ms. A job then took 3 commands.

**Cost.** A client that dies or freezes just as it is told delays that part's next job on its node by those 250 ms.

**Test.** `TestAJobWakesFewOfTheCallersThatWait`.
