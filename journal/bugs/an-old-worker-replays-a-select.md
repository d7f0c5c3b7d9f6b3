# A worker of format 5 took a select's outcome for its wait's

[New SDKs block such a run](a-plain-wait-replays-a-select.md), but a rollback often takes the SDK back too. Both SDKs of `3eb67e4f` took an update's input for their signal, and completed the run.

| option | verdict |
|---|---|
| Record a select under a kind of its own. | The old TypeScript SDK throws when it names a kind that it does not know, within the workflow's code. |
| Keep such runs from old workers' claims. | A claim would have to state a revision, and lines would have to be kept apart. The run would wait with no reason shown. |
| Refuse old workers after the raise. | They are promised to work. |
| The gateway renames such steps in the claims of clients that state no revision. | Chosen. The worker's own check then blocks the run, and the name says why. No row changes, and other clients pay one comparison. |

An open select is renamed too, so its event cannot reach the worker later. A race's last steps are shown under a kind that the old SDKs know.
A select that its timer or a cancel has ended still passes for a plain wait that ended so, as in the new SDKs.

"a worker of the last release blocks a run with a select or a race" (a test until format 13) runs the real SDKs, and failed with both.
