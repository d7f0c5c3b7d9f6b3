# Review of the tests that the views' engine changed

Someone who wrote none of them read each change to an existing test of `internal/core/view`. None was removed.

| test | change | verdict |
|---|---|---|
| `idle_permits_test.go` | The format is 7. | As strict. |
| `queue/queue_test.go` | It parses a job's id before the next item, since the id is now borrowed. | As strict. |
| `ready/ready_test.go` | It declares its lines. | As strict. |
| `session/session_test.go` | One cache lasts through each test, and is written back at random. | As strict. `cache_test.go` adds evictions. |
| `state/object_test.go`, the trial | It has a third kind, with a life and an index, and discards. | Stricter. |
| `state/object_test.go`, the bound on dirty bytes | It allows twice `maxDirtyBytes`. | As strict. That bound was halved and is now for each table, and the test writes two. |
| `workflow/undelivered_test.go` | It also checks the dead letter's text. | Stricter. |
