# The console's actions took more than it had shown, and hid their outcomes

Found by an independent trial of the console. A search for `bk-7` listed one run, and *Act on all* canceled `bk-70` and `bk-700` too. *Discard all*
took a letter that had died after the page was drawn. *Go back* closed a dialog whose cancel was on its way.

**Cause.** Each action sent its filter, which the cluster judged later and more widely than the page had.

**Fix.** A bulk action names up to 1,000 runs by uid (`Bulk.uids`, format 13), and its dialog lists them. Letters are taken by their ids. A dialog stays
until its request has an outcome, and leaving the page does not abort that request.

| option | why not |
|---|---|
| Only pin the filter to the time of the count | A run that starts failing after the count would still be terminated. It was the way for more than 1,000 runs, [until those were named too](refunds-in-format-13.md#three-more). |
| One `Control` for each run, from the browser | It ends with the tab, keeps no rate, and cannot spare a run that has just been paid. |
| Several named actions for a large search | Each would walk the whole search. |
| A cut-off time for dead letters | It would take those on pages that nobody has opened. |

**A trap.** No uids means all runs. So the dialog does not begin with none, and JSON with `"uids": []` is refused.

**The command line** shows no list before it acts, and `--id` means the same in `ls` and `bulk`. But its help told operators to follow a list with
`discard --all`. `discard` and `redrive` take several ids.

**Tests.** `actions_test.go` in the console, `TestABulkActionThatNamesRunsTakesNoOther`, and `queue.txtar`.
