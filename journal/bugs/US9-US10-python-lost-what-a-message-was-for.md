# US9, US10: Python lost what a message was for

Found by an independent test of plain use. Only `Queue.dead` filled in `undelivered`. The agent example's refunds all waited for one signal, so any of them got an approval.

**Fix.** Every job has the field. Each parcel has its own signal, and a refund no longer gives up.

**Test.** `test_an_undelivered_message_that_is_popped_says_what_it_was`, `test_only_the_approved_parcel_is_refunded`.
