package partition

import (
	"container/heap"
	"container/list"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view/state"
)

// parkingLot parks requests until their topic is woken or their deadline comes. Each topic's line is
// first come, first served.
type parkingLot struct {
	lines      map[state.Topic]*list.List
	byTag      map[callerTag]*Request
	byDeadline deadlines
	// shares is nil unless the lot is for requests that wait as long as their clients like.
	shares *shares
	// walked counts the requests that moveToFront has gone past. Tests check with it that this work is not quadratic.
	walked int
}

type callerTag struct {
	caller Caller
	tag    uint64
}

func newParkingLot() *parkingLot {
	return &parkingLot{lines: map[state.Topic]*list.List{}, byTag: map[callerTag]*Request{}}
}

// newSharedLot makes a lot that counts what each client has in it.
func newSharedLot() *parkingLot {
	l := newParkingLot()
	l.shares = &shares{byClient: map[clientID]share{}}
	return l
}

func (l *parkingLot) len() int { return len(l.byDeadline) }

func (l *parkingLot) has(topic state.Topic) bool { return l.lines[topic] != nil }

func (l *parkingLot) park(r *Request) {
	line := l.lines[r.topic]
	if line == nil {
		line = list.New()
		l.lines[r.topic] = line
	}
	r.inLine = line.PushBack(r)
	l.byTag[callerTag{r.caller, r.tag}] = r
	heap.Push(&l.byDeadline, r)
	if l.shares != nil {
		l.shares.add(r)
	}
}

func (l *parkingLot) remove(r *Request) {
	line := l.lines[r.topic]
	line.Remove(r.inLine)
	if line.Len() == 0 {
		delete(l.lines, r.topic)
	}
	delete(l.byTag, callerTag{r.caller, r.tag})
	heap.Remove(&l.byDeadline, r.inHeap)
	if l.shares != nil {
		l.shares.remove(r)
	}
}

// take moves the requests of a topic that pick chooses to the end of taken.
func (l *parkingLot) take(taken []*Request, topic state.Topic, pick func(*Request) bool) []*Request {
	line := l.lines[topic]
	if line == nil {
		return taken
	}
	for next := line.Front(); next != nil; {
		r := next.Value.(*Request)
		next = next.Next()
		if pick(r) {
			l.remove(r)
			taken = append(taken, r)
		}
	}
	return taken
}

// each shows visit the requests of a topic, and leaves them parked.
func (l *parkingLot) each(topic state.Topic, visit func(*Request)) {
	if line := l.lines[topic]; line != nil {
		for e := line.Front(); e != nil; e = e.Next() {
			visit(e.Value.(*Request))
		}
	}
}

// moveToFront shows pick the requests of a topic, from the last to the first, and moves each that it chooses to the front.
func (l *parkingLot) moveToFront(topic state.Topic, pick func(*Request) bool) {
	line := l.lines[topic]
	if line == nil {
		return
	}
	l.walked += line.Len()
	next := line.Back()
	for range line.Len() {
		e := next
		if next = e.Prev(); pick(e.Value.(*Request)) {
			line.MoveToFront(e)
		}
	}
}

// takeFirst takes the first request of a topic, which must have one.
func (l *parkingLot) takeFirst(topic state.Topic) *Request {
	r := l.lines[topic].Front().Value.(*Request)
	l.remove(r)
	return r
}

// rotate moves the first n requests of a topic to the back of its line.
func (l *parkingLot) rotate(topic state.Topic, n int) {
	line := l.lines[topic]
	for range n {
		line.MoveToBack(line.Front())
	}
}

// takeAny is take for all topics.
func (l *parkingLot) takeAny(pick func(*Request) bool) (taken []*Request) {
	for _, r := range slices.Clone(l.byDeadline) {
		if pick(r) {
			l.remove(r)
			taken = append(taken, r)
		}
	}
	return taken
}

func every(*Request) bool { return true }

// takeOverdue takes a request whose deadline has come, or returns nil.
func (l *parkingLot) takeOverdue(now time.Duration) *Request {
	if l.len() == 0 || l.byDeadline[0].deadline > now {
		return nil
	}
	r := l.byDeadline[0]
	l.remove(r)
	return r
}

// patience is how long it is until the first deadline. That need not be met to better than a tick.
func (l *parkingLot) patience(now time.Duration) time.Duration {
	if l.len() == 0 {
		return api.MaxWait
	}
	return max(l.byDeadline[0].deadline-now, replica.TickInterval)
}

// withdraw reports whether the request was parked here.
func (l *parkingLot) withdraw(call callerTag) bool {
	r := l.byTag[call]
	if r != nil {
		l.remove(r)
	}
	return r != nil
}

// deadlines is a heap, with the earliest on top.
type deadlines []*Request

func (d deadlines) Len() int           { return len(d) }
func (d deadlines) Less(i, j int) bool { return d[i].deadline < d[j].deadline }

func (d deadlines) Swap(i, j int) {
	d[i], d[j] = d[j], d[i]
	d[i].inHeap, d[j].inHeap = i, j
}

func (d *deadlines) Push(x any) {
	r := x.(*Request)
	r.inHeap = len(*d)
	*d = append(*d, r)
}

func (d *deadlines) Pop() any {
	last := len(*d) - 1
	r := (*d)[last]
	(*d)[last] = nil
	*d = (*d)[:last]
	return r
}
