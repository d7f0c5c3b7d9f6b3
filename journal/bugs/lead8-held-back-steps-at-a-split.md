# A reply that was held back outlasted a split

Found by the review of the whole system at `83aab9c`, as a lead.

## How it showed

It was found by reading. The test shows that the old half added the event to a step's reply after the run had gone to the new half. That reply says whether the run is canceled, which only the new half then knows.

## Cause

`afterSplit` ended every wait but those of steps whose outcomes are on their way.

## Fix

It releases those too, as open. The worker then asks the run's new home.

## Test

`TestAStepIsNotHeldBackPastASplit`.

## Cost

One more request for each step that is out at a split.

## Relatives

None.

## Review

A second reader ran the test nine times on crowded cores. Nothing failed. No further variant was written.
