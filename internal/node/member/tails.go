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
	"keelson.dev/keelson/internal/node/peers"
)

// A group whose replicas all answer after a reboot needs no vouch. But its best log may hold a step that a later
// leader has refused, so each node puts the same question to the steps' homes as a vouch does (recall.go).

const (
	// tailsAtOnce is small, since each question goes to all replicas of a node, and after a power cut every group has one.
	tailsAtOnce    = 4
	maxOthersAsked = 16
	askingHomes    = "waiting to learn whether the group has had a later leader"
)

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
		h.why = askingHomes
	}
	if h.why != "" {
		t.hearings[partition] = hearing{partition, tail, h.why, true}
		signal(t.wanted)
	}
	return h.why
}

// hearTails asks only the nodes that have the logs, and those of their homes.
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
				hosts = append(hosts, nodesToAsk(layout, ends[h.partition])...)
			}
		}
		maps.Copy(statuses, m.AskSome(ctx, layout, slices.DeleteFunc(hosts, func(id uint32) bool { return statuses[id] != nil })))
		for some := range slices.Chunk(open, tailsAtOnce) {
			m.tails.settle(peers.Survey(some, func(h hearing) hearing {
				if end, known := ends[h.partition]; known {
					h.why = m.objection(ctx, layout, statuses, end)
				} else if h.why = ""; !h.tail.Confirmed {
					h.why = fmt.Sprintf("waiting for node %d to describe the end of its log", h.tail.Node)
				}
				return h
			}))
		}
		receive(ctx, time.After(askAgain))
	}
}

// objection says why a log must not be elected yet, or is empty.
func (m *Member) objection(ctx context.Context, layout *api.Layout, statuses placement.Statuses, end placement.LogEnd) string {
	hosts := nodesToAsk(layout, end)
	nodes := slices.DeleteFunc(slices.Clone(layout.Nodes), func(n *api.Node) bool { return !slices.Contains(hosts, n.Id) || statuses[n.Id].GetError() != "" })
	answer := m.askAbout(ctx, nodes, end, time.Now())
	if answer.overtaken {
		return placement.Overtaken
	}
	if silent := end.SilentHomes(layout, statuses, answer.denials); len(silent) > 0 && !m.tails.isSalvaged(end) {
		return fmt.Sprintf("waiting for a majority of partitions %v, which may know of a later leader: start their nodes, or see `keelson cluster recover`", silent)
	}
	return ""
}

// nodesToAsk are the hosts of the homes that must answer. Any other partition may know of a later leader too, but is not waited for.
func nodesToAsk(layout *api.Layout, end placement.LogEnd) (hosts []uint32) {
	for i := range min(len(layout.Nodes), maxOthersAsked) { // Each partition has its own, or a few would be asked by all.
		hosts = append(hosts, layout.Nodes[(int(end.Partition)+i)%len(layout.Nodes)].Id)
	}
	for _, home := range end.Homes {
		hosts = append(hosts, layout.Partition(home).Hosts()...)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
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
