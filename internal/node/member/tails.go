package member

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
)

// A group whose replicas all answer after a reboot needs no vouch. But its best log may hold a step that a later
// leader has refused, so each node puts the same question to the steps' homes as a vouch does (recall.go).

const askingHomes = "waiting to learn whether the group has had a later leader"

// tails has a hearing for each partition whose replica has asked for one.
type tails struct {
	wanted chan struct{}

	mu       sync.Mutex
	hearings map[uint32]hearing
	// salvaged has the term up to which each partition's logs need not wait for silent homes, on an operator's word.
	salvaged map[uint32]uint64
}

type hearing struct {
	partition uint32
	tail      replica.Tail
	// why is what the replica waits for, and asked says that it has done so since the last round.
	why   string
	asked bool
	began time.Time
}

func (h hearing) isOf(tail replica.Tail) bool {
	return h.tail.Term == tail.Term && h.tail.Index == tail.Index
}

// holdTail is replica.Config.HoldTail.
func (m *Member) holdTail(partition uint32, tail replica.Tail) string {
	if partition == directory.ID {
		return ""
	}
	t := &m.tails
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.hearings[partition]
	if !h.isOf(tail) {
		h.why, h.began = askingHomes, time.Now()
	}
	if h.why != "" {
		t.hearings[partition] = hearing{partition, tail, h.why, true, h.began}
		signal(t.wanted)
	}
	return h.why
}

// hearTails asks each node once about all logs. It needs statuses only of the nodes that have the logs, and of their homes.
func (m *Member) hearTails(ctx context.Context) {
	for receive(ctx, m.tails.wanted) {
		layout, open := m.Layout(), m.tails.open()
		var holders, hosts []uint32
		for _, h := range open {
			holders = append(holders, h.tail.Node)
		}
		statuses, ends := m.AskSome(ctx, layout, holders), map[uint32]placement.LogEnd{}
		for _, h := range open {
			held := statuses.Replica(h.tail.Node, h.partition).GetHolding()
			if h.isOf(replica.Tail{Term: held.GetLastTerm(), Index: held.GetLastIndex()}) {
				end := placement.EndOf(layout, h.partition, held)
				if h.tail.Confirmed {
					end.Homes = nil
				}
				ends[h.partition] = end
				for _, home := range end.Homes {
					hosts = append(hosts, layout.Partition(home).Hosts()...)
				}
			}
		}
		maps.Copy(statuses, m.AskSome(ctx, layout, slices.DeleteFunc(hosts, func(id uint32) bool { return statuses[id] != nil })))
		answering := slices.DeleteFunc(slices.Clone(layout.Nodes), func(n *api.Node) bool { return statuses[n.Id].GetError() != "" })
		answer := m.askAbout(ctx, answering, slices.Collect(maps.Values(ends)), time.Now())
		silentAmong, opening := answer.denials.SilentAmong(layout, statuses), answer.mostlyOpening(layout)
		for i, h := range open {
			if end, known := ends[h.partition]; known {
				open[i].why = m.tails.objection(h, end, answer, silentAmong(end.Homes), opening)
			} else if open[i].why = ""; !h.tail.Confirmed {
				open[i].why = fmt.Sprintf("waiting for node %d to describe the end of its log", h.tail.Node)
			}
		}
		m.tails.settle(open)
		receive(ctx, time.After(askAgain))
	}
}

// objection says why a log must not be elected yet, or is empty. Any partition may know of a later leader. But one that is down
// is waited for only if it is a home, or its loss would stop all others.
func (t *tails) objection(h hearing, end placement.LogEnd, answer recollections, silentHomes, opening []uint32) string {
	switch {
	case answer.overtakes(end):
		return placement.Overtaken
	case len(silentHomes) > 0 && !t.isSalvaged(end):
		return fmt.Sprintf("waiting for a majority of partitions %v, which may know of a later leader: start their nodes, or see `keelson cluster recover`", silentHomes)
	case time.Since(h.began) < recallTimeout && slices.ContainsFunc(opening, func(id uint32) bool { return id != end.Partition }):
		return askingHomes
	}
	return ""
}

// mostlyOpening lists the partitions for which no majority has answered yet, but soon may.
func (r recollections) mostlyOpening(layout *api.Layout) []uint32 {
	return slices.DeleteFunc(slices.Clone(r.opening), func(id uint32) bool {
		hosts, denied := layout.Partition(id).Hosts(), 0
		for _, host := range hosts {
			if silent, answered := r.denials[host]; answered && !slices.Contains(silent, id) {
				denied++
			}
		}
		return id == directory.ID || 2*denied > len(hosts)
	})
}

func (t *tails) open() []hearing {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(t.hearings)), func(h hearing) bool { return !h.asked })
}

func (t *tails) settle(heard []hearing) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range heard {
		if h.asked = false; t.hearings[h.partition].isOf(h.tail) {
			t.hearings[h.partition] = h
		}
	}
}

func (t *tails) salvage(end placement.LogEnd) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.salvaged == nil {
		t.salvaged = map[uint32]uint64{}
	}
	t.salvaged[end.Partition] = end.Term
}

func (t *tails) isSalvaged(end placement.LogEnd) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return end.Term <= t.salvaged[end.Partition]
}
