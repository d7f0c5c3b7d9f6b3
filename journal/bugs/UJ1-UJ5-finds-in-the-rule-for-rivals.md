# UJ1, UJ2, UJ4, UJ5: finds in the rule for rival starts

An independent test of [that rule](UE1-UE2-UE3-UE5-rival-starts-were-noted-starter-by-starter.md) made these on real processes. All are open. `make open-checks` shows the last three.

| id | how it showed | cause | state |
|---|---|---|---|
| UJ1 | After a restore, each run of an id that a released run reuses was paused, for up to a year. | A row that marks rivals outlives the keys' retention, for delayed jobs, and such runs heeded it too. | Open, and `TestAnIDThatAReleasedRunReusesIsFreeOfRivalsAfterTheRetention` is expected to fail. See below. |
| UJ2 | A released run's second signal with a start pauses the run that its first has started. | Two origins count as rivals even if they are steps of one run, in a fixed order. | Open, and new with the rule. An origin is a hash, and does not tell its run. To count no rivals after the release would end it, but would let more second charges through. |
| UJ4 | After a vouch and its release, a few runs that new runs start in another partition are paused. A second release frees them. | Home learns of a site's vouch only when its first step there is skipped, and takes that for a later loss. | Open. The last release has it too. No fix was tried. |
| UJ5 | A start without a key times out, and is called again. If a recovery keeps the first call and loses the second, the release lets the run charge under a second key. | Nothing that is kept knows of the second call. | Open, and a wrong answer. The only cure is to pause every run that unconfirmed entries have started, as "may be new". The first fix of UA1 did that, and a recovery's ordinary runs then needed a resume each. |

**UJ1's fix was taken back.** It had such runs heed the row only within the retention. But a start can be made within it and begin later, and the run then charged twice with no pause.
One independent test found that for jobs (UM4). Once those were excepted, the next found it for signals that wait behind a live run (UO1). A second special case showed that the rule was wrong, and a needless pause is the lesser evil.
A fix needs each start to carry the time at which it was made. `TestTheJobsOfAReleasedRunAreRivalsHoweverLateTheyAreTaken` guards against the attempt.
