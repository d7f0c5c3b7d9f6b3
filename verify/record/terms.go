package record

import (
	"strings"
	"time"
)

// The load and the check agree on these names. Each prefix is one experiment.
const (
	Auditor = "audit" // the client that reads everything once all is quiet

	Registers = "register/"           // keys that everybody writes, always with a new value
	Entries   = "entry/"              // keys that are written once
	Expiring  = "expiring/"           // keys with a TTL
	Overdue   = Expiring + "overdue/" // those of them that are read well after their time
	Counters  = "counter/"            // keys that are added to under idempotency keys
	Deleted   = "deleted/"            // keys that are written and then deleted
	Guard     = "guard"               // a number that must stay between 0 and Seats
	Stray     = "{stray}"             // keys that only requests which must be refused would write
	Heartbeat = "{tick}/up"           // a key that shows when the schedule's partition was serving

	Logs     = "log/"       // streams that are kept, and read by a consumer group
	Banks    = "bank/"      // streams that are appended to in transactions
	Trimmed  = "trimmed/"   // streams that keep their records for MaxAge
	Effects  = "effect/"    // streams that steps append their results to
	Sent     = "sent/"      // streams that the step Home sends its result to
	Receipts = "{receipts}" // a stream that transactions append to with an ack, or under an idempotency key
	Ticks    = "{tick}/runs"
	Schedule = "tick"

	PlainQueue   = "plain"
	OrderedQueue = "ordered"  // its keys are order keys
	NarrowQueue  = "narrow"   // QueueConcurrency at once, and one for each fairness key
	ReceiptQueue = "receipt"  // its jobs are acked in a transaction
	DoomedQueue  = "doomed"   // its jobs are never acked, and have Attempts
	SlowQueue    = "slow"     // QueueRate a second
	TxQueue      = "tx"       // its jobs are popped in a transaction, and acked at once
	Fragile      = "fragile-" // queues with one job each, whose pops are abandoned

	Order   = "order" // a workflow with every kind of step
	Child   = "child"
	Gated   = "gated"   // RunConcurrency at once
	Rounds  = "rounds"  // counts in parallel branches, and continues as new until it has done Generations
	Tick    = "tick"    // started each second
	Brief   = "brief"   // started once ended runs are kept only for MaxAge
	Cart    = "cart"    // reads a few signals and ends; its ids begin with this, and are used again
	Courier = "courier" // sends a signal to a cart from its outbox
	Echo    = "echo"    // ends with its input; likewise
	Sale    = "sale"    // makes calls, which differ from version to version
	Invoice = "invoice" // asks for its version in parallel branches, after a wait
	Trip    = "trip"    // its second leg fails, on another route than the run's
	Rush    = "rush"    // one of many on a busy key, with little time, few attempts and code that never fails
	Refund  = "refund"  // charges, fails and makes a slow call to compensate, which has this for its purpose
	Dawdler = "dawdler" // spends seconds between a step and a call
	Chime   = "chime"   // does nothing; the names of its schedules begin with this
	Killer  = "killer"  // its call ends the worker's process
	Roamer  = "roamer"  // nearly always has a step out on another route; its ids begin with this
)

// A Family starts runs of Relative, whose ids are their parents' with Bound or Detached at the end. The bound one starts one more.
const (
	Family   = "family"
	Relative = "relative"
	Bound    = "~bound"
	Detached = "~detached"
)

// FounderOf gives the id of a relative's Family, and any other id as it is.
func FounderOf(id string) string {
	founder, _, _ := strings.Cut(id, "~")
	return founder
}

// The inputs of an order, which say how it ends.
const (
	Plain     = "plain"
	WithChild = "child"
	Failing   = "fail"
)

// The steps of the workflows.
const (
	Home   = "home"   // a commit on the run's route
	Away   = "away"   // a commit on another
	Nap    = "nap"    // a sleep for NapTime
	Charge = "charge" // a call
	Answer = "answer" // a wait for WaitTime
	Last   = "last"   // a commit
	Undo   = "undo"   // the compensation of Away
	Count  = "count"  // begins the names of the commits of Rounds
	Enter  = "enter"  // Gated counts itself in, and returns the count
)

// The steps of a cart that read a signal, and that set it aside.
const (
	Added    = "added"
	SetAside = "set_aside"
)

// The purposes of a sale's calls. Each is also its step's name, except that Warn has the name Notify.
const (
	Pay    = "pay"
	Notify = "notify"
	Pack   = "pack"
	Label  = "label"
	Settle = "settle"
	Insure = "insure" // since version 1
	Weigh  = "weigh"  // since version 1
	Warn   = "warn"   // since version 2
	Fax    = "fax"    // until version 2

	NewestVersion = 2
)

// Purposes lists them.
var Purposes = []string{Pay, Notify, Pack, Label, Settle, Insure, Weigh, Warn, Fax}

// The policies for a run id that is taken, as HTTP names them. The default is "".
const (
	PolicyUseExisting     = "USE_EXISTING"
	PolicyFail            = "FAIL"
	PolicyReplace         = "REPLACE"
	PolicyReplaceIfFailed = "REPLACE_IF_FAILED"
)

// Meddling is the reason that clients give when they cancel, terminate or pause a run.
const Meddling = "meddling"

// The times and limits that the load asks for.
const (
	MaxAge           = 3 * time.Second
	RushTimeout      = time.Second
	NapTime          = 700 * time.Millisecond
	WaitTime         = time.Second
	QueueConcurrency = 3
	QueueRate        = 40
	QueueBurst       = 5
	Seats            = 3
	Attempts         = 2
	Generations      = 3
	RunConcurrency   = 2
)

// What a token is used for. It has the right to read in the load's namespace.
const (
	ToRead      = "read"
	ToWrite     = "write"
	ToReadOther = "read another namespace"
	Forged      = "read with a changed token"
)

// Listed makes a list in JSON of one plain word.
func Listed(word string) string { return `["` + word + `"]` }

// IsListed tells a payload that a cart can decode from one that it cannot.
func IsListed(payload string) bool { return strings.HasPrefix(payload, "[") }

// StepOf names the step that made a result.
func StepOf(result string) string {
	step, _, _ := strings.Cut(result, ":")
	return step
}

// KeyInDoubt is in the reason of a run that a restore, a recovery or a vouch has paused before a call.
const KeyInDoubt = "an idempotency key is in doubt"

// KeyMayBeNew is in the second such reason that one loss may give a run, as when that has continued as new.
const KeyMayBeNew = KeyInDoubt + ", and may be new"

// CallInDoubt is in the reason of a fork that is paused because its source may have made a call without a record.
const CallInDoubt = "a call is in doubt"
