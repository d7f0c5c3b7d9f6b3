package partition

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view/state"
)

// parkingLot parks requests until their topic is woken or their deadline comes. Each topic's line is
// first come, first served.
type parkingLot struct {
	lines map[state.Topic]*parkedLine
	// byTag lacks the replies that are held back, which leave too soon to be worth withdrawing.
	byTag      map[callerTag]*Request
	byDeadline deadlines
	// shares is nil unless the lot is for requests that wait as long as their clients like.
	shares *shares
	crowd  crowd
	// placed is memory for sort.
	placed []placedRequest
	// walked counts the requests that moveToFront and sort have gone past, and judged those that takeWhile has. Tests check with it that this work is not quadratic.
	walked, judged int
}

type callerTag struct {
	caller Caller
	tag    uint64
}

func newParkingLot() *parkingLot {
	return &parkingLot{lines: map[state.Topic]*parkedLine{}, byTag: map[callerTag]*Request{}}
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
	r.parkedIn = l.lines[r.topic]
	if r.parkedIn == nil {
		r.parkedIn = new(parkedLine)
		l.lines[r.topic] = r.parkedIn
	}
	r.parkedIn.pushBack(r)
	if r.reply == nil {
		l.byTag[callerTag{r.caller, r.tag}] = r
	}
	heap.Push(&l.byDeadline, r)
	if l.shares != nil {
		l.shares.add(r)
	}
	if r.isPoll() {
		l.crowd.add(r)
	}
}

func (l *parkingLot) remove(r *Request) {
	if r.isPoll() {
		l.crowd.remove(r)
	}
	if o := r.parkedIn.offer; o != nil {
		o.leave(r)
	}
	r.parkedIn.remove(r)
	if r.parkedIn.len == 0 {
		delete(l.lines, r.topic)
	}
	r.parkedIn = nil
	delete(l.byTag, callerTag{r.caller, r.tag})
	heap.Remove(&l.byDeadline, r.inHeap)
	if l.shares != nil {
		l.shares.remove(r)
	}
}

// take moves the requests of a topic that pick chooses to the end of taken.
func (l *parkingLot) take(taken []*Request, topic state.Topic, pick func(*Request) bool) []*Request {
	return l.takeWhile(taken, topic, func() bool { return true }, pick)
}

// takeWhile is take, but leaves the rest of the line alone once more is false.
func (l *parkingLot) takeWhile(taken []*Request, topic state.Topic, more func() bool, pick func(*Request) bool) []*Request {
	for next := l.lines[topic].first(); next != nil && more(); l.judged++ {
		r := next
		next = r.behind
		if pick(r) {
			l.remove(r)
			taken = append(taken, r)
		}
	}
	return taken
}

// each shows visit the requests of a topic, and leaves them parked.
func (l *parkingLot) each(topic state.Topic, visit func(*Request)) {
	for r := l.lines[topic].first(); r != nil; r = r.behind {
		visit(r)
	}
}

// moveToFront shows pick the requests of a topic, from the last to the first, and moves each that it chooses to the front.
func (l *parkingLot) moveToFront(topic state.Topic, pick func(*Request) bool) {
	line := l.lines[topic]
	if line == nil {
		return
	}
	l.walked += line.len
	next := line.back
	for range line.len {
		r := next
		if next = r.ahead; pick(r) {
			line.remove(r)
			line.pushFront(r)
		}
	}
}

// sort puts the requests of a topic, which must have some, in the order of their places. Equals keep their order.
func (l *parkingLot) sort(topic state.Topic, placeOf func(*Request) uint64) {
	line, placed := l.lines[topic], l.placed[:0]
	l.walked += line.len
	for r := line.front; r != nil; r = r.behind {
		placed = append(placed, placedRequest{placeOf(r), r})
	}
	slices.SortStableFunc(placed, func(a, b placedRequest) int { return cmp.Compare(a.place, b.place) })
	var ahead *Request
	for _, p := range placed {
		line.link(ahead, p.request)
		ahead = p.request
	}
	line.link(ahead, nil)
	clear(placed)
	l.placed = placed
}

type placedRequest struct {
	place   uint64
	request *Request
}

// takeFirst takes the first request of a topic, which must have one.
func (l *parkingLot) takeFirst(topic state.Topic) *Request {
	r := l.lines[topic].front
	l.remove(r)
	return r
}

// rotate moves the first n requests of a topic to the back of its line.
func (l *parkingLot) rotate(topic state.Topic, n int) {
	line := l.lines[topic]
	for range n {
		r := line.front
		line.remove(r)
		line.pushBack(r)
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

// parkedLine is a list whose links are in its requests.
type parkedLine struct {
	front, back *Request
	len         int
	// For polls: how many supplies they are after, and when they were last put in order. See crowd.go.
	supplies  int
	orderedAt time.Duration
	// offer is for counts. See offers.go.
	offer *offer
}

func (l *parkedLine) first() *Request {
	if l == nil {
		return nil
	}
	return l.front
}

func (l *parkedLine) pushBack(r *Request)  { l.insert(l.back, r, nil) }
func (l *parkedLine) pushFront(r *Request) { l.insert(nil, r, l.front) }

func (l *parkedLine) insert(ahead, r, behind *Request) {
	l.link(ahead, r)
	l.link(r, behind)
	l.len++
}

func (l *parkedLine) remove(r *Request) {
	l.link(r.ahead, r.behind)
	r.ahead, r.behind = nil, nil
	l.len--
}

// link makes neighbours of two requests. A nil stands for an end of the line.
func (l *parkedLine) link(ahead, behind *Request) {
	if ahead == nil {
		l.front = behind
	} else {
		ahead.behind = behind
	}
	if behind == nil {
		l.back = ahead
	} else {
		behind.ahead = ahead
	}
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
