# V2: two runs had the same uid and the same idempotency keys

Found by the review of the whole system at `83aab9c`.

## How it showed

One transaction sent three signals with a start to one id. The third run's call had the key of the first run's.

## Cause

A run's uid is a hash of its id and its origin, and all starts of one request or step had one origin. They differed only while the earlier run was still stored.

## Fix

`OriginOf` numbers the effects of a command that may start the same id, and what a step sends is marked apart from its own effects. Other effects do not count, so a step that is repeated after a restore with other writes still starts runs with the same uids.

## Test

`TestRunsThatOneCommandStartsUnderOneIDHaveTheirOwnIncarnations`.

## Cost

Format: a run that an outbox starts has another uid than it would have had. Speed was not measured.

## Relatives

Jobs with one run id had the same fault, and are in the test. A start beside a signal with a start is numbered in the same way.

## Review

A second reader sent random commands through the views for over six minutes, on two replicas with splits and restarts, and with the commands that used to show this bug. Nothing failed.
