// Package fault gives a node a disk, a network and a clock that fail on order. Only
// internal/lab/cmd/faultynode puts them to use: the keelson program does not contain them.
package fault

import (
	"slices"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/internal/lab/cluster/delay"
)

// Conditions are what is wrong with one node. The zero value is health.
type Conditions struct {
	// DropTo and DropFrom are peers' addresses. On the connections that this node opens to them,
	// what it sends, or what it would receive, is lost.
	DropTo, DropFrom []string
	// SlowTo are more such addresses. Each write to them takes slowWriteTime.
	SlowTo []string
	// DropReplies loses all that the node sends to clients, and its receipts for relay batches. The requests still arrive and apply.
	DropReplies bool
	// DropClients loses all traffic, both ways, with the processes that delay.Clients lists.
	DropClients bool
	// DropSDKs loses all traffic, both ways, on the connections of SDKs, whichever process they are in. Other nodes'
	// gateways still get through, so a client that has lost its direct link to this node can go round.
	DropSDKs bool
	// SendDelay is added to all that the node sends, to peers and to clients.
	SendDelay time.Duration
	// Loss is the share of the packets that the node sends and that TCP must send again: see lossDelay.
	Loss float64

	SyncDelay time.Duration // added to every sync
	DiskFull  bool          // no file can be created or written
	FailSync  bool          // syncs fail, and lose the writes that they should have saved
	FailRead  bool          // reads of files that were opened only to be read fail

	Skew time.Duration // added to the wall clock
}

// And is both at once.
func (c Conditions) And(d Conditions) Conditions {
	return Conditions{
		DropTo:      slices.Concat(c.DropTo, d.DropTo),
		DropFrom:    slices.Concat(c.DropFrom, d.DropFrom),
		SlowTo:      slices.Concat(c.SlowTo, d.SlowTo),
		DropReplies: c.DropReplies || d.DropReplies,
		DropClients: c.DropClients || d.DropClients,
		DropSDKs:    c.DropSDKs || d.DropSDKs,
		SendDelay:   c.SendDelay + d.SendDelay,
		Loss:        max(c.Loss, d.Loss),
		SyncDelay:   c.SyncDelay + d.SyncDelay,
		DiskFull:    c.DiskFull || d.DiskFull,
		FailSync:    c.FailSync || d.FailSync,
		FailRead:    c.FailRead || d.FailRead,
		Skew:        c.Skew + d.Skew,
	}
}

// A kind is one of the ways in which Conditions harm an operation.
type kind int

const (
	droppedMessage kind = iota
	slowWrite
	droppedReply
	droppedClient
	delayedWrite
	lostPacket
	slowSync
	refusedWrite
	failedSync
	failedRead
	skewedReading
	kinds
)

// Hits count the operations that were harmed, so that a fault which touched nothing is noticed.
type Hits [kinds]int64

// Plus adds two counts.
func (h Hits) Plus(more Hits) Hits {
	for k := range h {
		h[k] += more[k]
	}
	return h
}

// Of counts the hits of the kinds that c can cause.
func (h Hits) Of(c Conditions) (sum int64) {
	causes := [kinds]bool{
		droppedMessage: len(c.DropTo)+len(c.DropFrom) > 0,
		slowWrite:      len(c.SlowTo) > 0,
		droppedReply:   c.DropReplies,
		droppedClient:  c.DropClients || c.DropSDKs,
		delayedWrite:   c.SendDelay > 0,
		lostPacket:     c.Loss > 0,
		slowSync:       c.SyncDelay > 0,
		refusedWrite:   c.DiskFull,
		failedSync:     c.FailSync,
		failedRead:     c.FailRead,
		skewedReading:  c.Skew != 0,
	}
	for k, caused := range causes {
		if caused {
			sum += h[k]
		}
	}
	return sum
}

// Injector holds one node's present Conditions. The zero value is healthy.
type Injector struct {
	// Host is the network that the faults come on top of. It must be set before any use.
	Host delay.Host

	conditions atomic.Pointer[Conditions]
	hits       [kinds]atomic.Int64
	wire       atomic.Pointer[tripwire]
}

// Set replaces the Conditions, and returns the hits since the last call.
func (in *Injector) Set(c Conditions) (hits Hits) {
	in.conditions.Store(&c)
	for k := range hits {
		hits[k] = in.hits[k].Swap(0)
	}
	return hits
}

var health Conditions

func (in *Injector) present() *Conditions {
	if c := in.conditions.Load(); c != nil {
		return c
	}
	return &health
}

// hit counts an operation if it is harmed, and tells whether it is.
func (in *Injector) hit(k kind, harmed bool) bool {
	if harmed {
		in.hits[k].Add(1)
	}
	return harmed
}

// Now is the node's wall clock.
func (in *Injector) Now() time.Time {
	skew := in.present().Skew
	in.hit(skewedReading, skew != 0)
	return time.Now().Round(0).Add(skew)
}
