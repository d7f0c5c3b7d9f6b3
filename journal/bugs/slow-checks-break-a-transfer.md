# A transfer broke off while its sender was checking files

Found by reading. A sender that is still checking a file answers with an empty chunk, so that the receiver waits. That failed in two ways on a slow disk.

- A receiver that is kept waiting opens more streams, up to 16. With 16 checks under way, the sender dropped every request before it came to that answer. The receiver gave up after 4 s.
- Only finished work counted as a use of the snapshot. So after 10 s the sender withdrew it, and the next one had to be checked from the start.

Now every request counts as a use, and the empty answer needs no free stream. `TestAnOfferOutlastsSlowChecksOfItsFiles` shows it.

That alone would let a former leader, whose disk hangs in a check, hold the receiver for ever. So empty answers no longer count once another offer has come:
`TestACheckThatHangsGivesWayToTheNextLeadersOffer`.
