# Q5: RedriveAll left dead letters out, and revived others twice

Found by the review of the whole system at `83aab9c`.

## How it showed

Of 10,000 dead letters, one in ten died again. `RedriveAll` reported 10,000, but some 60 were never handed out, and as many got two more leases.

## Cause

The SDKs counted the dead letters, and sent pages until that many were revived. Each page took the lowest numbers, and a job that dies again keeps its number.

## Fix

A page's result has a cursor: the number that it has come to, and the partition's counter at the first page. A dead letter notes that counter when it dies, and a page passes over those that have died since the first.
A result also says if the partition has been split, and the SDKs then go on in both halves with the same cursor.

## Test

`TestRedriveAllRevivesEachDeadLetterOnce`, `TestThePagesOfARedrivePassOverJobsThatHaveDiedSinceTheFirst`, `TestARedriveGoesOnInBothHalvesOfAPartitionThatIsSplitBetweenItsPages`, and one among the TypeScript SDK's own.

## Cost

`Redrive` and its result have two new fields each, and a dead letter's row has one.

## Relatives

- The command line, the console and HTTP use the Go driver. The TypeScript SDK had the same fault, and has the same fix.
- `DiscardAll` no longer deletes a job that dies after its partition's first page.

## Review

A second reader revived 9,000 jobs that died again at once: from TypeScript and the command line, each beside a split, and over HTTP. Each job got one more lease each time. So it did in 40 random orders of pages, deaths and a split in the views. With either part of the fix taken out, a test fails.
