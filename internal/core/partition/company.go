package partition

import (
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

// A Window suits a leader that has a core of its own. A hundred leaders on three nodes would have a hundred of them, and their
// steps would wait for seconds: not in a leader's queue, but for a core, at each hop of each entry in flight.
//
// So where a leader has company and the cores are full, its window narrows in proportion as its entries are slow, and their steps take
// room in it. All of a node's leaders wait for the same cores, so their windows narrow alike, and bound the node's work without
// a word between them. A busy partition is cut before a quiet one.
//
// That is only a backstop. Full cores do more the larger their batches are, so it begins at a long delay.
// journal/design/crowded-nodes.md has the measurements.

const (
	// A window narrows to no less than one part in narrowest.
	narrowest = 8
	// delayMemory is about how long the delay of entries is averaged over. They are few when it matters.
	delayMemory = 200 * time.Millisecond
)

func countReplicas(layout *api.Layout, node uint32) (replicas int) {
	for _, p := range layout.Partitions {
		if slices.Contains(p.Nodes, node) {
			replicas++
		}
	}
	return replicas
}

// HasCompany is true if the node has so many replicas that it probably leads several.
func (p *Partition) HasCompany() bool {
	return p.window.Company > 0 && p.nodeReplicas >= p.window.Company
}

// SetCoresToSpare says that the node's cores are not full. A leader whose own loop is then has the usual window.
func (p *Partition) SetCoresToSpare(spare bool) { p.coresToSpare = spare }

// reviewDelay is for an entry that has just been applied. One stall must not pass for overload, so the delay rises by steps.
func (l *leader) reviewDelay(b *batch, now time.Duration) {
	delay := min(now-b.proposedAt-l.pacer.quickest, 2*max(l.entryDelay, l.window.NarrowsAfter))
	weight := float64(min(now-max(l.committedAt, b.proposedAt), delayMemory/2)) / float64(delayMemory)
	l.entryDelay += time.Duration(float64(delay-l.entryDelay) * weight)
}

// narrowing is by how many times the window is smaller than its usual size.
func (l *leader) narrowing() float64 {
	if !l.HasCompany() || l.coresToSpare {
		return 1
	}
	return min(max(float64(l.entryDelay)/float64(l.window.NarrowsAfter), 1), narrowest)
}

// addInFlight counts the steps of the entries in flight, and the runs that their claims should take.
func (l *leader) addInFlight(used *usage) {
	for _, b := range l.inFlight {
		b.steps.addTo(used)
		for _, r := range b.polls {
			used.add(r.command.Namespace, r.expectedRuns)
		}
	}
}
