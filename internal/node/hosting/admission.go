package hosting

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/node/collector"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/node/resources"
)

// The budgets in bytes are stated for resources.StandardMemory.
const (
	// nodeWritingBytes is for what is on its way to the disk: entries that are proposed and not applied, and running flushes.
	nodeWritingBytes = 64 << 20
	// One replica counts for at most replicaWritingBytes. So a few never wait, and one that is stuck does not stop the others.
	replicaWritingBytes = nodeWritingBytes / 8
	// An entry is held so many times: in Raft, in the log's write, and as rows.
	entryCopies = 3
	// Once replicas have waited for stallTime and no flush has ended, one entry is admitted in every admitAtLeastEvery, room or not.
	// Leaders then still come to the point at which they notice the stall, and hand over.
	stallTime         = 2 * time.Second
	admitAtLeastEvery = 100 * time.Millisecond
	// Whatever flushes end, a turn comes longestStall after the last.
	longestStall = 2 * stallTime
	// namespaceQueuedBytes is for the heavy commands of one namespace in all queues. It is more than one queue takes.
	namespaceQueuedBytes = 80 << 20
	// A namespace with up to modestBytes of those does not wait behind all the others.
	modestBytes = 8 << 20
	// longCommandBytes is more than a renewal or a poll has.
	longCommandBytes = 64 << 10
	// countStep spares small entries the lock.
	countStep = 64 << 10
)

// admission has a node's replicas take turns at large entries, while too much is on its way to the disk: leaders at making
// them, and followers at applying them. A flush needs only the disk, and a commit only the followers' logs. A follower with a
// full backlog logs no more, so nodes could come to wait for each other, but stallTime ends that.
type admission struct {
	memory resources.Memory

	mu    sync.Mutex
	bytes int
	line  []*writer
	// overdueAt is when an entry is admitted without room.
	overdueAt time.Duration
	// turnAt is when a writer last took its turn.
	turnAt time.Duration
	// modestNext says that the next turn is for a modest writer, if one waits. Every other one is.
	modestNext bool
	// queued is the sum of the writers'.
	queued map[string]int
}

// writer is one replica's part in an admission.
type writer struct {
	wake func()
	// counted is what it has of admission.bytes. It changes only under the lock.
	counted atomic.Int64

	// queued has its heavy commands, by namespace. Only its own loop changes it, under the lock.
	queued map[string]int
	// hung says that those are left out of admission.queued. It changes only under the lock.
	hung atomic.Bool

	wants                     int
	waiting, admitted, modest bool
}

// Admit is for partition.Admission.
func (l *loop) Admit(bytes int) bool {
	a := &l.cfg.Waiting.writes
	a.countQueued(&l.writer, l.partition.HeavyQueued())
	return a.admit(&l.writer, bytes, l.Mono())
}

// admitApply sets the most aside, since an entry's size does not tell what its rows will take.
func (l *loop) admitApply() bool {
	a := &l.cfg.Waiting.writes
	return a.admit(&l.writer, a.memory.Scale(replicaWritingBytes), l.Mono())
}

// MayQueue is for partition.Admission.
func (l *loop) MayQueue(namespace string) bool { return l.cfg.Waiting.writes.mayQueue(namespace) }

var errNamespaceQueued = api.Errorf(api.Code_CODE_OVERLOADED,
	"the namespace has more large commands waiting on this node than it can queue: try again")

// decoding has a token for each long command that is being decoded. Otherwise all links could do so before any has been counted.
var decoding = make(chan struct{}, runtime.GOMAXPROCS(0))

// decode refuses a long command unread if its namespace has no room, since a flood of those would take all of the CPU to decode.
func (l *loop) decode(decoder *partition.Decoder, link gateway.ReplicaEnd, call *api.Call) *partition.Request {
	if len(call.Command) <= longCommandBytes {
		return decoder.Decode(link, call)
	}
	decoding <- struct{}{}
	defer func() { <-decoding }()
	if l.MayQueue(gateway.NamespaceOf(call)) {
		return decoder.Decode(link, call)
	}
	r := decoder.Decode(link, &api.Call{Tag: call.Tag, Client: call.Client})
	r.Refuse(errNamespaceQueued)
	return r
}

func (a *admission) mayQueue(namespace string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.queued[namespace] < a.memory.Scale(namespaceQueuedBytes)
}

// countQueued notes which heavy commands w has in its queue.
func (a *admission) countQueued(w *writer, queued map[string]int) {
	if !w.hung.Load() && maps.Equal(w.queued, queued) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.queued == nil {
		a.queued = map[string]int{}
	}
	a.discount(w)
	w.hung.Store(false)
	w.queued, w.modest = maps.Clone(queued), false
	for namespace, bytes := range queued {
		a.queued[namespace] += bytes
		w.modest = w.modest || a.queued[namespace] <= a.memory.Scale(modestBytes)
	}
}

// noteHung stops counting w's queue until its loop turns again. That queue cannot drain, and would shut its namespaces out
// of the node's other partitions. It still counts against nodeQueuedBytes.
func (a *admission) noteHung(w *writer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.discount(w)
	w.hung.Store(true)
}

func (a *admission) discount(w *writer) {
	if w.hung.Load() {
		return
	}
	for namespace, bytes := range w.queued {
		if a.queued[namespace] -= bytes; a.queued[namespace] == 0 {
			delete(a.queued, namespace)
		}
	}
}

// admit tells whether w may make or apply an entry of that size now. If not, w is woken when it may.
func (a *admission) admit(w *writer, bytes int, now time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !w.waiting && !w.admitted {
		if len(a.line) == 0 && a.hasRoom() {
			a.overdueAt = now + stallTime
		}
		w.wants, w.waiting = entryCopies*bytes, true
		a.line = append(a.line, w)
	}
	if len(a.line) > 0 && (a.hasRoom() || now >= a.overdueAt) {
		a.admitNext(w)
		a.overdueAt = max(a.overdueAt, now+admitAtLeastEvery)
	}
	if !w.admitted {
		collector.Tighten()
		return false
	}
	w.admitted, a.turnAt = false, now
	return true
}

// admitNext sets room aside for the next in line, until that one counts again.
func (a *admission) admitNext(awake *writer) {
	i := 0
	if a.modestNext {
		i = max(slices.IndexFunc(a.line, func(w *writer) bool { return w.modest }), 0)
	}
	w := a.line[i]
	a.line, a.modestNext = slices.Delete(a.line, i, i+1), !a.modestNext
	w.waiting, w.admitted = false, true
	a.set(w, int(w.counted.Load())+w.wants)
	if w != awake {
		w.wake()
	}
}

// count notes how much w has on its way to the disk.
func (a *admission) count(w *writer, bytes int) {
	bytes = min(bytes, a.memory.Scale(replicaWritingBytes)) / countStep * countStep
	if int64(bytes) == w.counted.Load() {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.set(w, bytes)
	a.fill()
}

// noteFlushEnd puts off the overdue turn, but not for ever: the flushes of light writes go on, and make no room.
func (a *admission) noteFlushEnd(now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.overdueAt = min(now+stallTime, a.turnAt+longestStall)
}

// leave is for a replica that has stopped.
func (a *admission) leave(w *writer) {
	a.countQueued(w, nil)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.line = slices.DeleteFunc(a.line, func(other *writer) bool { return other == w })
	a.set(w, 0)
	a.fill()
}

func (a *admission) hasRoom() bool { return a.bytes < a.memory.Scale(nodeWritingBytes) }

func (a *admission) fill() {
	for len(a.line) > 0 && a.hasRoom() {
		a.admitNext(nil)
	}
}

func (a *admission) set(w *writer, bytes int) {
	bytes = min(bytes, a.memory.Scale(replicaWritingBytes))
	a.bytes += bytes - int(w.counted.Swap(int64(bytes)))
}
