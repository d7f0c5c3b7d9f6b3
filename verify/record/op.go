// Package record is what passes from a run to its check: everything that clients and workers sent
// and got back, and every fault, each with its times on one machine's monotonic clock.
package record

import (
	"fmt"
	"time"
)

// Kind says what an Op is, and so what its fields mean.
type Kind string

// What clients do. An arrow leads to the fields that the answer fills in.
const (
	Get        Kind = "get"        // key Name → Value, version Number, which is 0 if it is absent
	StaleGet   Kind = "stale-get"  // likewise
	Put        Kind = "put"        // key Name, Value, TTL Span
	Swap       Kind = "swap"       // key Name, from the value Key to Value
	Add        Kind = "add"        // one to the key Name, under the idempotency key Key → sum Number
	Delete     Kind = "delete"     // key Name
	Guarded    Kind = "guarded"    // add Value to the key Name, unless that leaves 0 to Seats → sum Number
	Once       Kind = "once"       // a transaction appends Value to the stream Name, with that as its idempotency key → Number 1 if it applied
	Misuse     Kind = "misuse"     // the request Name, which must be refused with the code Key
	Scan       Kind = "scan"       // prefix Name → Items
	Watch      Kind = "watch"      // → Items, the changes after those of the client's last Watch
	Balance    Kind = "balance"    // one transaction on the bank Name → Items: its two accounts and its log's end
	Append     Kind = "append"     // stream Name, Items → first offset Number
	Read       Kind = "read"       // stream Name, offset Number, and perhaps its epoch Key and provenance Value → Items
	Handle     Kind = "handle"     // a consumer group's member was given offset Number of the stream Name, with Value
	FirstKept  Kind = "first-kept" // stream Name → Number
	Push       Kind = "push"       // queue Name, Value, order or fairness key Key, delay Span
	Pop        Kind = "pop"        // queue Name, lease Span → Value, lease Key, fencing token Number
	Ack        Kind = "ack"        // lease Key
	Extend     Kind = "extend"     // lease Key, Span
	Release    Kind = "release"    // lease Key
	Dead       Kind = "dead"       // queue Name → Items, its dead letters
	Start      Kind = "start"      // run Name, workflow Key, input Value → Number 1 if this began it
	Signal     Kind = "signal"     // run Name, Value → Number 1 if it was accepted
	Control    Kind = "control"    // run Name, action Value
	Fork       Kind = "fork"       // new run Name, source Key, from step Number
	History    Kind = "history"    // run Name → workflow Key, status Value, steps Items
	Describe   Kind = "describe"   // run Name → status Value
	Unschedule Kind = "unschedule" // the schedule Name
	UseToken   Kind = "use-token"  // token Name, for what Value says
	Revoke     Kind = "revoke"     // token Name → Number of nodes that did not confirm
)

// What clients do with run ids that are used more than once, and with pops that they abandon.
const (
	Launch      Kind = "launch"      // run Name, Workflow, input Value, IfRunning, IfEnded, idempotency key Key → UID, Number 1 if this began it
	Await       Kind = "await"       // run Name, UID → Result, which is the error's text if it failed, or "terminated"
	Execute     Kind = "execute"     // both of these in one call of the SDK → Result
	Send        Kind = "send"        // a signal or a job for the run Name, with the payload Value, and a start if Workflow is set → Number 1 if it was accepted
	Holder      Kind = "holder"      // run Name, UID, which Number later runs have replaced → input Value, status Result, steps Items
	Undelivered Kind = "undelivered" // → Items: the run, payload and reason of each signal or job for a cart that is listed
	Paused      Kind = "paused"      // an operator found the run Name paused, for the reason Value; it began at the Unix nanosecond Number
	Offer       Kind = "offer"       // a push of Value to the queue Name, with one attempt
	Poll        Kind = "poll"        // a pop from the queue Name that soon gives up → Value, lease Key
	HangUp      Kind = "hang-up"     // a pop from the queue Name, whose connection is closed while it waits
	PopAll      Kind = "pop-all"     // a transaction pops each of the ready jobs of the queue Name → Number of pops that found none
	Napping     Kind = "napping"     // is the run Name in its first sleep? → Number 1 if so
	Plan        Kind = "plan"        // the schedule Name is made or replaced, to start a chime every Span
	Unplan      Kind = "unplan"      // it is removed
	Reach       Kind = "reach"       // a read on the route of the queue Name, by the way that its pops take
)

// What workers do, each for the step Key of the run Name.
const (
	Leased   Kind = "leased"   // the worker checked its lease in order to start the step's code
	Executed Kind = "executed" // the code ran, and made Value or was given it as its idempotency key
	Recorded Kind = "recorded" // the worker knew that the step has a record
	Blocked  Kind = "blocked"  // the worker logged the error Value, such as that its code does not match a history
	Called   Kind = "called"   // code of the version Number made the call whose purpose is Key, with the idempotency key Value
	Acted    Kind = "acted"    // the workflow's code came to a call at Start, and the call's code began at End
)

// What happens around them.
const (
	Begin  Kind = "begin"  // at the Unix nanosecond Number, with clocks that agree within Span, to check the build Value
	Fault  Kind = "fault"  // Name, on Node
	Probe  Kind = "probe"  // a read beside an old disk → Number, which must be at least the one in Items
	Look   Kind = "look"   // the drill Name reads what Key says → Value, which must be that of one of Items
	Expect Kind = "expect" // something that must succeed once faults have ended, as Name says

	Suspended Kind = "suspended" // the machine stood still for Span
	clock     Kind = "clock"     // the wall clock read the Unix nanosecond Number; Load returns none of these
)

// Outcome is what the caller was told.
type Outcome string

// The outcomes of docs/errors.md.
const (
	OK         Outcome = "ok"
	NotApplied Outcome = "not-applied"
	Unknown    Outcome = "unknown"
)

// Unclassified is the Code of an error that does not say clearly which outcome it has.
const Unclassified = "unclassified"

// Op is one request with its answer, or one event.
type Op struct {
	Kind       Kind
	Client     string `json:",omitempty"`
	Start, End time.Duration
	Outcome    Outcome `json:",omitempty"`
	Code       string  `json:",omitempty"`
	Error      string  `json:",omitempty"`
	// Node is the address of the node that an HTTP request went to, or that a fault hit.
	Node   string        `json:",omitempty"`
	Name   string        `json:",omitempty"`
	Key    string        `json:",omitempty"`
	Value  string        `json:",omitempty"`
	Number int64         `json:",omitempty"`
	Span   time.Duration `json:",omitempty"`
	Items  []Item        `json:",omitempty"`

	Workflow, IfRunning, IfEnded, UID, Result string `json:",omitempty"`
	// Generation is how often a paused run had continued as new.
	Generation int `json:",omitempty"`
}

// Item is a key with its version, a record with its offset, or a step with its result.
type Item struct {
	Name   string `json:",omitempty"`
	Value  string `json:",omitempty"`
	Number int64  `json:",omitempty"`
	Error  string `json:",omitempty"`
}

// Within tells whether all of the Op lies in the time of another.
func (op *Op) Within(other *Op) bool { return other.Start <= op.Start && op.End <= other.End }

// Overlaps tells whether the two share any time.
func (op *Op) Overlaps(other *Op) bool { return op.Start <= other.End && other.Start <= op.End }

// String has Start and End as in the record's files, so that they can be searched for.
func (op *Op) String() string {
	run := ""
	if op.Workflow != "" || op.UID != "" {
		run = fmt.Sprintf(" workflow=%q policies=%q,%q uid=%q result=%q", op.Workflow, op.IfRunning, op.IfEnded, op.UID, op.Result)
	}
	return fmt.Sprintf("[%s %s name=%q key=%q value=%q number=%d%s via=%q %d..%d %s %s]",
		op.Client, op.Kind, op.Name, op.Key, op.Value, op.Number, run, op.Node, op.Start, op.End, op.Outcome, op.Error)
}
