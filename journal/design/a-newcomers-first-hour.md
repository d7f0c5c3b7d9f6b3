# What stops a newcomer who has only the manual

A model that had read no source followed the README, the page on installing (from a checkout), the tutorial, the guides to queues
and children, and the runbook for a power cut, in that order. It changed only the ports, and wrote a program of its own from the two
guides. For the cut it killed three local nodes, erased their witnesses and started two of them again. Nothing was lost.

| what stopped or misled it | what was done |
|---|---|
| The tutorial's `keelson dev --nodes 3` failed, because the README had left a cluster of one node in `keelson-data`. The pages' test deletes that folder after each page, and so never met this. | The tutorial has its own folder. An `rm -rf` would have done too, but might delete data that the reader wants. |
| The README said to kill the program while it sleeps. Its run had ended by then, so it never slept again. | It says to change the run's id. |
| In a new module, `go mod tidy` did nothing, and the first build failed. | The page says to write the import first. |
| The page on installing did not say how to build the program from a checkout, nor where `Connect` looks for a node. | It says both. |
| A job that was pushed without a `Route` could never be acked in a transaction. The error names a random route, and advises braces. With `Route: "{cy}"` it failed again, since that is not the route `cy`. | The guide states the rule, and says to leave out the braces. A push still accepts such a route. |
| After the cut, `kv get` said only `context deadline exceeded`. | A request that times out now points to `keelson cluster status`. |
| The status showed the role `unproven`, which no page defined, and after the vouch terms of 16 digits. | The runbook names both. |
| The vouch printed 14 lines without a break. They spoke of a step's *home*, and of *tokens* that are not those of `keelson token`. The next thing to do was in the middle of the last three. | It prints paragraphs in plainer words, and the last begins with the command. |
| After the vouch no run was paused, so the release looked needless. The order was paused only when its signal came. | The runbook and the vouch say to release even so. |
| The runbook ended with two replicas of three, and `cluster remove` was refused for want of a spare node. | Its last step adds a node, and then removes the dead one. |
| The tutorial used *run*, *signal*, *partition* and `Compensate` before it explained them, and did not mention the note that `stream read` prints. | Each is explained where it first matters. |

Children did what their guide says: a cancel reached them, the parent's refund waited for their compensations, and a detached one
went on.
