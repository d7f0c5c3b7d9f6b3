// Package history is the record of what clients sent and got back, and the checks that hold such a
// record to Keelson's promises. It knows nothing of how Keelson works.
//
// Every value that is written is unique. So whatever is read names the one request that wrote it.
package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

// Op is one call with its answer, or one thing that a client was shown.
type Op struct {
	Kind Kind
	// Client is the session, or for a Change or a Record the reader.
	Client int
	// Name is the key, stream, job or run.
	Name string
	// Call is a Time before the request was sent, and Return one after its answer came.
	Call, Return Time
	Outcome      Outcome
	Code         string `json:",omitempty"` // of the error

	// Hurried means that the caller chose a deadline of a second or less.
	Hurried bool `json:",omitempty"`

	// Each Kind says what these mean to it.
	Value   string        `json:",omitempty"`
	Values  []string      `json:",omitempty"`
	Expect  string        `json:",omitempty"`
	Number  uint64        `json:",omitempty"`
	Attempt int           `json:",omitempty"`
	Span    time.Duration `json:",omitempty"`
}

func (op Op) String() string {
	text, _ := json.Marshal(op) // it has nothing that JSON cannot hold
	return string(text)
}

// DoneNow completes an op whose answer has just come, or that a client has just been shown.
func DoneNow(op Op) Op {
	op.Return, op.Outcome = Now(), Done
	return op
}

// Outcome is what the client was told.
type Outcome string

const (
	Done       Outcome = "done"
	NotApplied Outcome = "not applied"
	Unknown    Outcome = "unknown"
)

// Kind is what sort of thing an Op is.
type Kind string

// Keys. An empty Value is an absent key, and Number is a version if the client learned it.
const (
	Get      Kind = "get"
	StaleGet Kind = "stale get"
	Put      Kind = "put"    // of Value, or a delete
	Swap     Kind = "swap"   // a Put, if the key holds Expect
	Change   Kind = "change" // from a watch that lasted from before the first write until after the last

	Add Kind = "add" // of 1 under the idempotency key Value, which left Number
	Sum Kind = "sum" // the counter held Number in the end

	PutWithTTL Kind = "put with ttl" // the only put of a key, with the TTL Span
	Expiry     Kind = "expiry"       // a read that found that key gone
)

// Keys that are put once. Name is the prefix of the key Value.
const (
	PutOnce    Kind = "put once"
	DeleteOnce Kind = "delete once"
	Scan       Kind = "scan" // found the keys in Values
	StaleScan  Kind = "stale scan"
)

// A queue that nobody consumes.
const (
	PushIdle Kind = "push idle"
	Count    Kind = "count" // found Number jobs ready. Its other counts were Value, and should be Expect.
)

// Streams. Number is an offset.
const (
	Append  Kind = "append"  // of Values. Expect, unless empty, is the offset that the writer counted on.
	End     Kind = "end"     // a linearizable read of the next offset
	Record  Kind = "record"  // from a follower that read the stream from its start to its end
	Handled Kind = "handled" // by a member of the consumer group
	Kept    Kind = "kept"    // the stream's Values in the end
	Mirror  Kind = "mirror"  // each step that appended to the stream Expect sent the same record to this one
	Tally   Kind = "tally"   // one transaction saw the end Number, and Expect in the key that counts its records
)

// Queues. Name is the job's payload, and Number a fencing token.
const (
	Push    Kind = "push" // with the delay Span, the order key Value, and at most Attempt attempts
	Pop     Kind = "pop"  // of the job's Attempt, with the lease Span
	Extend  Kind = "extend"
	Release Kind = "release"
	Ack     Kind = "ack"  // Value, unless empty, was appended to a stream in the same transaction
	Dead    Kind = "dead" // the job was a dead letter in the end
)

// Workflows. Name is the run, or for a step the run and the step's name with a space between them.
const (
	Start    Kind = "start"    // Number is 1 if this request began the run
	Ended    Kind = "ended"    // with the status Value, where the statuses in Values were allowed
	Began    Kind = "began"    // the step's code ran, on a lease that was checked at Call
	Recorded Kind = "recorded" // a worker was told of the step's record, and Number is 1 if as the one who made it
	Outside  Kind = "outside"  // the step called out with the idempotency key Expect, and got Value
	Result   Kind = "result"   // the history has Value for an outside call
	Blocked  Kind = "blocked"  // a worker's code panicked or did not match a history, and Value is what the worker logged
	Slept    Kind = "slept"    // a timer of Span lay between the two steps in Values
	Effect   Kind = "effect"   // an Append that a history tells of. Without Expect its offset is not known.

	Booked   Kind = "booked"   // Number pallets on the trucks in Values, with the status Value
	Truck    Kind = "truck"    // had Number pallets taken in the end
	Charged  Kind = "charged"  // the gateway moved money for the booking
	Charging Kind = "charging" // a worker with the version Number was about to ask for that, with the idempotency key Expect
)

// Faults, and questions to the nodes that they hit.
const (
	Fault    Kind = "fault"    // Name hit the nodes in Values, at the moment Expect of a split or a move
	Deploy   Kind = "deploy"   // the worker Name was restarted with the version Number
	Calm     Kind = "calm"     // a partition was split, and nothing else happened
	Isolated Kind = "isolated" // a request to a node that could reach no other
	Comeback Kind = "comeback" // a node with a lost disk read Value from a key that held Expect
)

// Time is nanoseconds since 1970. It is monotonic in a process, and comparable on one machine.
type Time int64

var processStart = time.Now()

// At converts a reading of this process's clocks. It takes the later of the two: the wall clock may be set
// back, and the monotonic clock stands still while the machine is suspended. Nodes rightly count a suspension
// toward their leases and timers, so by the monotonic clock alone those would seem to end early.
func At(t time.Time) Time {
	return max(Time(t.UnixNano()), Time(processStart.UnixNano()).Add(t.Sub(processStart)))
}

// Now is the present.
func Now() Time { return At(time.Now()) }

// Add is the time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Write puts each op on a line, in one write.
func Write(w io.Writer, ops ...Op) error {
	var lines []byte
	for _, op := range ops {
		lines = append(append(lines, op.String()...), '\n')
	}
	_, err := w.Write(lines)
	return err
}

// Read undoes Write.
func Read(lines []byte) (ops []Op, err error) {
	for decoder := json.NewDecoder(bytes.NewReader(lines)); ; {
		var op Op
		if err := decoder.Decode(&op); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return ops, nil // a writer that was killed may have left half a line
		} else if err != nil {
			return nil, fmt.Errorf("op %d: %w", len(ops)+1, err)
		}
		ops = append(ops, op)
	}
}
