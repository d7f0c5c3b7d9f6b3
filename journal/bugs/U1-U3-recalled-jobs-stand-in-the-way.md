# U1, U3: after a pause of its consumers, a limited queue ignored priorities, and refused pops in transactions

Found by a tester of the fix for [K13](K13-idle-permits.md), on real processes. That fix had caused both.

## How it showed

- U1: consumers were away for 30 s. A job with the highest priority and one of another tenant were then pops 51 and 53 of 61.
- U3: nobody popped 50,000 jobs for a minute. From then on every pop in a transaction was refused as `too_large`.

## Cause

While nobody pops, the gate grants and recalls its way through the whole backlog. All those jobs then asked again in a line that the gate served before any other (U1).
And they stood in front of the jobs that did have permits, so that one pop had to pass them all (U3).

## Fix

A recalled job that asks again takes an ordinary turn in the gate's line. After its first recall it gets the next turn of its own key and priority, which keeps that key's order through a pause.
After a second it waits at the back, so a slow route holds up no other.

Recalled jobs wait in lines of their own. A pop has up to 128 of them ask again, and takes from the others.

## Test

`TestJobsWhosePermitsWereRecalledOvertakeNoOtherKeyOrPriority` and `TestAPopDoesNotHaveToPassAllJobsWhosePermitsWereRecalled`.

## Cost

Each pop, count of ready jobs and grant to a job reads one more row, which was not measured. Format: three tables and a field in jobs, and a gate's line also has each asker's key and priority.
