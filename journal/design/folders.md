# Folders that show the design

`internal/` had 30 folders side by side, and nothing in the listing said which were deterministic, which touched the disk, and which ran in
users' processes. They are now grouped under `core`, `storage`, `node`, `client`, `wire` and `base`. No public import path changed.

One script moved the files, rewrote every path in text, and mended relative links. The simulator's seeds 1 to 10 printed the same `result:` line,
trace included, before and after it.

| option | verdict |
|---|---|
| A module for the SDK and one for the server | No. The SDK's tests and `keelsontest` run real nodes. |
| The SDK's external tests merged into six files, one for each noun | No. Some would have had over 1,000 lines. They are in `client/sdktest`, under names that begin with the noun. |
| Extracting the codec in the same commit | No. `failure.go` used a dozen of its helpers, so that was no mere move. |

What the script could not see: the journal names test files, and the tests in `docs/` demand that those exist. The test of the journal's index looked only at
`journal/` itself, and would have passed without checking anything. It now looks at each folder.
