// Package part holds the processes that a benchmark is made of: workers, the generator and the
// gateway. Each dials the benchmark, from any machine, learns the workload from it, and reports what
// it observes. They reach Keelson only through the public SDK.
//
// A part sends a Hello, and gets an Assignment. From then on it sends Reports and gets Orders. All are in gob,
// or else, for a worker in another language, lines of JSON.
package part

import (
	"bufio"
	"encoding/gob"
	"encoding/json"
	"net"
	"time"

	"keelson.dev/keelson/internal/lab/bench/clocks"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// Role is what a part does.
type Role string

const (
	Worker    Role = "worker"
	Generator Role = "generator"
	Gateway   Role = "gateway"
)

// Hello introduces a part. One that was killed comes back under the same name.
type Hello struct {
	Role Role
	Name string
	Port int // the gateway's
	PID  int // by which the nodes know its connections, if they are on its machine
}

// Assignment is all that a part needs to get ready.
type Assignment struct {
	Workload  *workload.Workload
	Namespace string
	// Addrs has a list of nodes for each client that the part opens.
	Addrs   []string
	Gateway string
	// Sparing has a worker report less often. It is for one that nothing will kill.
	Sparing bool `json:"-"`
	// Homes tell the generator each truck's partition at the start, of so many Partitions.
	Homes      []uint32 `json:"-"`
	Partitions int      `json:"-"`
}

// Order has one field set.
type Order struct {
	Start   time.Time // of the first phase
	Profile time.Duration
	Finish  bool
	// Clock asks for a Report's Clock, and is its Asked.
	Clock int64
}

// Stage is how far a part has come.
type Stage int

const (
	Preparing Stage = iota
	Ready
	// Idle means that all of the generator's pushes and signals have been answered.
	Idle
	Finished
)

// Report is what a part has to tell since its last.
type Report struct {
	Stage        Stage
	CPU          time.Duration // since the process started
	Observations Observations
	// Findings are wrong answers. Each fails the audit.
	Findings []string
	Readings []timeline.Reading
	Profile  []byte
	// Clock answers the last Order that asked for it. The benchmark fills in its Answered.
	Clock clocks.Reading
	// Error is why the part cannot go on.
	Error string
}

// Encoder and Decoder are of gob or of JSON.
type (
	Encoder interface{ Encode(any) error }
	Decoder interface{ Decode(any) error }
)

// Accept is for the benchmark's end of a connection. It speaks as the part does.
func Accept(conn net.Conn) (Decoder, Encoder) {
	in := bufio.NewReader(conn)
	if first, _ := in.Peek(2); string(first) == `{"` { // an error shows at the first Decode
		return json.NewDecoder(in), json.NewEncoder(conn)
	}
	return gob.NewDecoder(in), gob.NewEncoder(conn)
}
