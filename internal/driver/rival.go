package driver

import "os"

// Rival names a design that is being measured against the usual one:
//
//   - "retry": busy keys get no turns, and a lost swap is simply tried again.
//   - "combine": a Driver's readers of a key hand its value on, but the leader gives no turns.
//   - "direct": a step goes straight to its site, and home hears of it afterwards.
var Rival = os.Getenv("KEELSON_RIVAL")
