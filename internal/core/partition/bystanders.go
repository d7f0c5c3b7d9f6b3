package partition

import "strings"

const (
	// Beside a bystander, an entry takes at most so much, and so many are in flight.
	shortEntryRequests   = (entryRequests + 3) / 4
	shortEntryBytes      = entryBytes / 4
	shortEntriesInFlight = 2
	// A namespace floods a queue if it has more than a short entry there, and floodRatio times as much as all others.
	floodRatio = 8
	// bystanderMemory is for how many entries a leader expects another bystander.
	bystanderMemory = 256
)

// bystanders keeps one namespace's flood from holding up the others. Namespaces get equal turns, however many clients
// each has. And while one floods and another is there too, entries are kept short, since each command waits for all those in flight.
type bystanders struct {
	// byNamespace counts the clients' lines. It is empty unless the queue was long at the last entry.
	byNamespace map[string]namespaceLoad
	// mostLines is the most that one namespace has.
	mostLines int
	// until is the count of entries at which they are forgotten.
	until uint64
	// distant says that entries mostly wait for the network or the disks. Short ones would then cost much, and gain little.
	distant bool
}

type namespaceLoad struct{ lines, load int }

// surveyNamespaces comes before each entry is taken.
func (q *queue) surveyNamespaces() {
	b := &q.bystanders
	if len(b.byNamespace) > 0 {
		clear(b.byNamespace)
	}
	if b.mostLines = 0; q.len <= shortEntryRequests && q.bytes <= shortEntryBytes {
		return
	}
	if b.byNamespace == nil {
		b.byNamespace = map[string]namespaceLoad{}
	}
	sum, most := 0, 0
	for _, l := range q.order {
		if !l.name.isShared() {
			load := len(l.requests)*lightBytes + l.bytes
			own := b.byNamespace[l.namespace()]
			own.lines, own.load, sum = own.lines+1, own.load+load, sum+load
			// The name lies in its command's buffer, and the map is kept until the next entry.
			b.byNamespace[strings.Clone(l.namespace())], b.mostLines, most = own, max(b.mostLines, own.lines), max(most, own.load)
		}
	}
	if most > shortEntryBytes && most < sum && most >= floodRatio*(sum-most) {
		b.until = q.entries + bystanderMemory
	}
}

func (l *line) namespace() string { return l.requests[0].command.GetNamespace() }

func (n lineName) isShared() bool { return n == runsLine || n == renewalsLine || n == relayLine }

// turnOf is how many requests a client's line may put into a crowded entry at a time.
func (b *bystanders) turnOf(l *line) int {
	return max(b.mostLines/max(b.byNamespace[l.namespace()].lines, 1), 1)
}

// turns is about the sum of turnOf for all lines.
func (b *bystanders) turns() int { return max(b.mostLines*len(b.byNamespace), 1) }

func (q *queue) wantsShortEntries() bool {
	return q.entries < q.bystanders.until && !q.bystanders.distant
}

// entrySize is what closes the next entry.
func (q *queue) entrySize() (requests, bytes int) {
	if q.wantsShortEntries() {
		return shortEntryRequests, shortEntryBytes
	}
	return entryRequests, entryBytes
}

// holdsBackForBystanders tells whether the next entry must wait until one has been applied.
func (l *leader) holdsBackForBystanders() bool {
	l.queue.bystanders.distant = l.pacer.quickest > EntryInterval
	return l.queue.wantsShortEntries() && len(l.inFlight) >= shortEntriesInFlight
}
