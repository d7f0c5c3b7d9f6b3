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

// recollections are the nodes' answers about some logs. The denials hold for all that are not overtaken.
type recollections struct {
	overtaken view.Overtaken
	denials   placement.Denials
	// opening has the partitions of which a replica may soon know more.
	opening []uint32
}

func standpointOf(end placement.LogEnd) view.Standpoint {
	return view.Standpoint{Partition: end.Partition, Term: end.Term, Counter: end.Counter}
}

func (r recollections) overtakes(end placement.LogEnd) bool { return r.overtaken[standpointOf(end)] }

// askAbout asks nodes that may soon know more again, until the deadline.
func (m *Member) askAbout(ctx context.Context, nodes []*api.Node, ends []placement.LogEnd, deadline time.Time) recollections {
	all := recollections{overtaken: view.Overtaken{}, denials: placement.Denials{}}
	for len(ends) > 0 {
		var pending []*api.Node
		all.opening = nil
		for i, answer := range peers.Survey(nodes, func(node *api.Node) *nodepb.Recollection { return m.recallAt(ctx, node, ends) }) {
			if answer == nil { // A node that fails denies nothing.
				continue
			}
			for j, overtaken := range append([]bool{answer.Overtaken}, answer.MoreOvertaken[:len(ends)-1]...) {
				if overtaken {
					all.overtaken[standpointOf(ends[j])] = true
				}
			}
			if answer.Pending {
				pending, all.opening = append(pending, nodes[i]), append(all.opening, answer.Silent...)
			}
			if !answer.Pending || len(answer.Silent) > 0 { // The last release does not say which replicas are pending.
				all.denials[nodes[i].Id] = answer.Silent
			}
		}
		nodes, ends = pending, slices.DeleteFunc(slices.Clone(ends), all.overtakes)
		if len(nodes) == 0 || !time.Now().Before(deadline) || !receive(ctx, time.After(refoundEvery)) {
			break
		}
	}
	return all
}

// recallAt has an answer for each log, or is nil. A node of format 9 answers only for the first of a call.
func (m *Member) recallAt(ctx context.Context, node *api.Node, ends []placement.LogEnd) *nodepb.Recollection {
	var all []*nodepb.Standpoint
	for _, end := range ends {
		all = append(all, &nodepb.Standpoint{Partition: end.Partition, Term: end.Term, Counter: end.Counter})
	}
	layout := m.Layout()
	all[0].ClusterId, all[0].More = layout.ClusterId, all[1:]
	asking, cancel := context.WithTimeout(ctx, peers.AskTime)
	defer cancel()
	var answer *nodepb.Recollection
	if m.CallByAnyWay(asking, layout, node.Id, func(ctx context.Context, client peers.Client) (err error) {
		answer, err = client.Succession(node.Addr).Recall(ctx, all[0])
		return err
	}) != nil {
		return nil
	}
	unanswered := ends[min(1+len(answer.MoreOvertaken), len(ends)):]
	for _, one := range peers.Survey(unanswered, func(end placement.LogEnd) *nodepb.Recollection { return m.recallAt(ctx, node, []placement.LogEnd{end}) }) {
		if one == nil {
			return nil
		}
		answer.MoreOvertaken, answer.Pending = append(answer.MoreOvertaken, one.Overtaken), answer.Pending || one.Pending
		answer.Silent = slices.Compact(slices.Sorted(slices.Values(append(answer.Silent, one.Silent...))))
	}
	return answer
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
	type outcome struct {
		overtaken bool
		round     int
	}
	var (
		answers = map[question]outcome{}
		denials = []placement.Denials{nil} // by round
	)
	for again := true; again; {
		ends := slices.DeleteFunc(placement.UnprovenEnds(layout, statuses, toVouch), func(end placement.LogEnd) bool {
			_, asked := answers[question{end.Partition, end.Term}]
			return asked
		})
		again = false
		answer := m.askAbout(ctx, answering, ends, deadline)
		silentAmong := answer.denials.SilentAmong(layout, statuses)
		for _, end := range ends {
			answers[question{end.Partition, end.Term}] = outcome{answer.overtakes(end), len(denials)}
			again = again || answer.overtakes(end) || len(silentAmong(end.Homes)) > 0
		}
		denials = append(denials, answer.denials)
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
	var silentAmong []func([]uint32) []uint32
	for _, d := range denials { // This comes second, since the disks of an overtaken home are no majority.
		silentAmong = append(silentAmong, d.SilentAmong(layout, statuses))
	}
	for _, end := range ends {
		if answer := answers[question{end.Partition, end.Term}]; !answer.overtaken {
			findings.silentHomes[end.Partition] = silentAmong[answer.round](end.Homes)
		}
	}
	return findings
}

// Recall answers for this node's replicas. One that is stuck is left out in time for the answer to arrive.
func (m *Member) Recall(ctx context.Context, at *nodepb.Standpoint) *nodepb.Recollection {
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime/2)
	defer cancel()
	var list []view.Standpoint
	asked := view.Standpoints{}
	for _, at := range append([]*nodepb.Standpoint{at}, at.More...) {
		one := view.Standpoint{Partition: at.Partition, Term: at.Term, Counter: at.Counter}
		list, asked[at.Partition] = append(list, one), append(asked[at.Partition], one)
	}
	type answer struct {
		found view.Overtaken
		told  partition.Recollection
	}
	recollection, all, found := new(nodepb.Recollection), m.Replicas.All(), view.Overtaken{}
	for i, a := range peers.Survey(all, func(h *hosting.Hosted) (a answer) {
		a.found, a.told = h.HeardAfter(ctx, asked)
		return a
	}) {
		maps.Copy(found, a.found)
		recollection.Pending = recollection.Pending || a.told == partition.CannotTellYet
		if a.told != partition.ToldAll {
			recollection.Silent = append(recollection.Silent, all[i].Partition())
		}
	}
	recollection.Overtaken = found[list[0]]
	for _, at := range list[1:] {
		recollection.MoreOvertaken = append(recollection.MoreOvertaken, found[at])
	}
	return recollection
}
