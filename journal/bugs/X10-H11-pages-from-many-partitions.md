# A page from each partition was too much for one request

Found by the review of the whole system at `83aab9c`.

## How it showed

- X10: with 64 partitions and values of 1 MB, a scan over HTTP waited for memory that only it held, and was never answered.
- H11: `Keys/Poll` answered with up to a page for each partition, which is more than a gRPC client takes.

## Cause

All partitions are asked at once, and each may answer with 2 MiB. All of that was kept until the request ended, and a poll also passed it on.

## Fix

A list over HTTP merges its replies whenever they have come to two pages, keeps a copy of one page, and gives back the room for the rest (`ReplyRoom.Drop`). A poll puts the partitions in a random order, keeps the batches that fit in one page, and leaves the positions of the others where they were.

## Test

`TestAScanOverHTTPIsAnsweredHoweverManyPartitionsHaveLargeValues` and `TestAPollIsOnePageHoweverManyPartitionsThereAre`.

## Cost

Large pages over HTTP are copied once more, and a poll that is far behind fetches batches that it drops. Neither was timed.

## Relatives

Every list goes through the same `lister`.

## Review

A second reader showed that eight partitions with one dead letter or leased job of 1 MB each made a page of 8 MB, since items that compare as equal are never parted, and each partition's first job has the same number.
Jobs are now ordered by number and then by route: see `TestLargeJobsWithOneNumberAreListedOverSeveralPages`. For each page, a partition may send one job again.
