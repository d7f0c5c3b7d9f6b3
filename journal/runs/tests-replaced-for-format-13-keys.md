# Tests replaced for format 13: keys, consumers, bounds and old SDKs

A second reader, a model, read each diff against `c0b31c01`.

| change | verdict |
|---|---|
| Ten tests of pipes, sockets and the successor, and the open one of a filter, are deleted. Two lines of `stream.txtar` have `--commit-on-print`. | Sound. They demand the waiting that the rule ends. `consume_test.go` checks the group's position after each way of failing. |
| Two tests of senders' clocks are pinned to format 12. | Sound. The assertions are the same, and format 13 has its own. |
| The open tests of a held copy, another sender's copy, spellings and a codec are turned. | Sound. The last three check the stated limit and its text. |
| `wantNoRows` lets bound keys outlast runs. | As strict: it then wants them gone. |
| The texts of mismatches in two stories | Sound. A case demanded "carried out" of an unread update, which was [a bug](../bugs/keys-in-format-13.md), and is replaced. |
| The checker allows a 404 with an unknown outcome for a signal. | Sound, since it still counts as never accepted. It does not check the binding, nor that the signal had a key. |
| The comparison with released builds, saved data and upgrades have format 12 too. | Stricter. Format 13 has no saved data until it is released. |
| The story `upgrade/afterwards` repeats its signal with the same payload. | Needed, since format 12 compares payloads. |
| The tests of the probe for a revision and of marked steps are deleted, and claims say `opens_calls`. | Sound. That code is gone, and the refusal is tested in formats 5 and 13, though without TLS. |
| SDKs of format 9 ran only through an upgrade from format 9, and none made a request after the raise. | **Two checks were lost, and are restored.** They run through each upgrade, and their client works in format 13. |
| The open checks of KN13, KN21, SY4 and WF2 are deleted. | KN21's bounds have tests. The rest are steps or limits in `upgrades.md`, and can still happen before the raise. |
| The simulator repeats a request that needs a format which its layout has. | Sound. The SDKs do that, and a refusal that lasts still fails the check of progress. |
| The simulator's seeds also begin in format 12. | Stricter. |
| The simulator's workers say `opens_calls` from format 12 on. | **Not as strict.** Their calls still begin without being opened, so they are like no SDK. Runs that a lost worker leaves unsettled now come only from seeds that begin in format 5. The workers should open their calls. They have done so since: 16 seeds opened 1,685 calls. |
