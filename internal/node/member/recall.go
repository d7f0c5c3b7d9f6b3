package member

import (
	"context"
	"maps"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/peers"
)

// Before a group goes on from a log that may be old, all nodes are asked whether it has had a later leader than that log knows of.
// Such a leader may have replaced the log's last entries, and other partitions may have acted on what it did in their place.
// journal/bugs/L32-a-vouched-site-repeats-a-request.md has the argument.

// recallTimeout is how long an heir or a vouch waits for replicas that are still opening or applying their logs. They then count as silent.
const recallTimeout = 30 * time.Second

// errOutOfTime is for silence that is only the end of a request, which must not be taken for a node's.
var errOutOfTime = api.Errorf(api.Code_CODE_UNAVAILABLE,
	"the nodes could not be asked in time, as when replicas are still opening: try again with a longer --timeout")

// recollections are the nodes' answers about one log.
type recollections struct {
	overtaken bool
	denials   placement.Denials
}

// askAbout asks nodes that may soon know more again, until the deadline.
func (m *Member) askAbout(ctx context.Context, nodes []*api.Node, end placement.LogEnd, deadline time.Time) recollections {
	at := &nodepb.Standpoint{ClusterId: m.Layout().ClusterId, Partition: end.Partition, Term: end.Term, Counter: end.Counter}
	for denials := (placement.Denials{}); ; {
		answers := peers.Survey(nodes, func(node *api.Node) *nodepb.Recollection {
			ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
			defer cancel()
			recalled, _ := m.cfg.Peers.Only(m.Layout(), node.Id).Succession(node.Addr).Recall(ctx, at) // A node that fails denies nothing.
			return recalled
		})
		var pending []*api.Node
		for i, answer := range answers {
			switch {
			case answer == nil:
			case answer.Overtaken:
				return recollections{overtaken: true}
			case answer.Pending:
				pending = append(pending, nodes[i])
				if len(answer.Silent) > 0 { // The last release does not say which replicas are pending.
					denials[nodes[i].Id] = answer.Silent
				}
			default:
				denials[nodes[i].Id] = answer.Silent
			}
		}
		if nodes = pending; len(nodes) == 0 || !time.Now().Before(deadline) || !receive(ctx, time.After(refoundEvery)) {
			return recollections{denials: denials}
		}
	}
}

// Findings are the nodes' statuses, and what is known of the groups that a vouch might let go on.
type Findings struct {
	// The disks of overtaken groups are marked as old, so that they need a recovery.
	Statuses  placement.Statuses
	overtaken []uint32
	// silentHomes has those that each group must wait for.
	silentHomes map[uint32][]uint32
}

// Standstill is placement.Standstill, with each group's silent homes.
func (f Findings) Standstill(layout *api.Layout) *api.Standstill {
	standstill := placement.Standstill(layout, f.Statuses)
	for _, g := range standstill.GetGroups() {
		g.SilentHomes = f.silentHomes[g.Partition]
	}
	return standstill
}

// AskAllAndRecall is AskAll, and also asks about the best log of each group that a vouch might let go on.
// If a vouch is to follow, it waits for replicas that are opening, and allows for better logs that are out of reach.
func (m *Member) AskAllAndRecall(ctx context.Context, layout *api.Layout, toVouch bool) Findings {
	statuses := m.AskAll(ctx, layout)
	answering := slices.DeleteFunc(slices.Clone(layout.Nodes), func(n *api.Node) bool { return statuses[n.Id].Error != "" })
	deadline := time.Now()
	if toVouch {
		deadline = deadline.Add(recallTimeout)
	}
	type question struct {
		partition uint32
		term      uint64
	}
	answers := map[question]recollections{}
	for again := true; again; {
		ends := slices.DeleteFunc(placement.UnprovenEnds(layout, statuses, toVouch), func(end placement.LogEnd) bool {
			_, asked := answers[question{end.Partition, end.Term}]
			return asked
		})
		again = false
		for i, answer := range peers.Survey(ends, func(end placement.LogEnd) recollections { return m.askAbout(ctx, answering, end, deadline) }) {
			answers[question{ends[i].Partition, ends[i].Term}] = answer
			again = again || answer.overtaken || len(ends[i].SilentHomes(layout, statuses, answer.denials)) > 0
		}
		// Meanwhile these very replicas may have elected the later leader, and a home's may have opened. Only what is lacking after the answer counts.
		if again {
			maps.Copy(statuses, m.survey(ctx, answering))
		}
	}

	findings := Findings{Statuses: statuses, silentHomes: map[uint32][]uint32{}}
	ends := placement.UnprovenEnds(layout, statuses, toVouch)
	for _, end := range ends {
		if answers[question{end.Partition, end.Term}].overtaken {
			statuses.MarkOvertaken(end.Partition)
			findings.overtaken = append(findings.overtaken, end.Partition)
		}
	}
	for _, end := range ends { // This comes second, since the disks of an overtaken home are no majority.
		if answer := answers[question{end.Partition, end.Term}]; !answer.overtaken {
			findings.silentHomes[end.Partition] = end.SilentHomes(layout, statuses, answer.denials)
		}
	}
	return findings
}

// Recall answers for this node's replicas. One that is stuck is left out in time for the answer to arrive.
func (m *Member) Recall(ctx context.Context, at *nodepb.Standpoint) *nodepb.Recollection {
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime/2)
	defer cancel()
	recollection, all := new(nodepb.Recollection), m.Replicas.All()
	for i, answer := range peers.Survey(all, func(h *hosting.Hosted) partition.Recollection {
		return h.HeardAfter(ctx, view.Standpoint{Partition: at.Partition, Term: at.Term, Counter: at.Counter})
	}) {
		switch answer {
		case partition.Heard:
			recollection.Overtaken = true
		case partition.CannotTellYet:
			recollection.Pending = true
			fallthrough
		case partition.CannotTell:
			recollection.Silent = append(recollection.Silent, all[i].Partition())
		case partition.NotHeard:
		}
	}
	return recollection
}
