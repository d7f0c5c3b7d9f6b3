package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
)

// statusRows bounds each table of the status. Of a longer one, only the rows that need attention are shown.
const statusRows = 40

func (g *globals) clusterStatus() *cobra.Command {
	var all bool
	cmd := g.bareVerb("status", cobra.NoArgs, "Show the nodes, the replicas and the operations, and what each waits for",
		"  keelson cluster status\n  keelson cluster status --all\n  keelson cluster status --json",
		func(s *session, _ []string) error {
			status, err := s.fetchStatus()
			if err != nil {
				return err
			}
			return s.printStatus(status, all)
		})
	cmd.Flags().BoolVar(&all, "all", false, "show every row of a large cluster")
	return cmd
}

func (s *session) printStatus(status *api.ClusterStatus, all bool) error {
	if err := s.print(status, "%s, format %d", summary(status.Layout), status.Layout.Format); err != nil || s.json {
		return err
	}
	if status.Standstill != nil {
		fmt.Fprintln(s.out, describeStandstill(status.Standstill))
	}
	if full := partitionsWithoutRoom(status); full > 0 {
		fmt.Fprintf(s.out, "partitions that take no data, since their disks are nearly full: %d; delete data, grow the disks or add nodes\n", full)
	}
	if at := status.Layout.BackedUpMs; at != 0 {
		fmt.Fprintln(s.out, "last backup:", stamp(at))
	}
	if leaders := leadersByZone(status); leaders != "" {
		fmt.Fprintln(s.out, "leaders by zone:", leaders)
	}
	for _, list := range []listing{nodeListing(status), replicaListing(status), operationListing(status)} {
		if err := list.print(s, all); err != nil {
			return err
		}
	}
	return nil
}

// partitionsWithoutRoom counts those that have a nearly full disk, and no majority that answers and has room.
func partitionsWithoutRoom(status *api.ClusterStatus) (count int) {
	nodes := map[uint32]*api.NodeStatus{}
	for _, n := range status.Nodes {
		nodes[n.Node.Id] = n
	}
	isFull := func(id uint32) bool { return nodes[id].GetDiskSpareBytes() < 0 }
	for _, p := range status.Layout.DataPartitions() {
		voters := slices.DeleteFunc(slices.Clone(p.Hosts()), func(id uint32) bool { return slices.Contains(p.Arriving, id) })
		roomy := slices.DeleteFunc(slices.Clone(voters), func(id uint32) bool { return isFull(id) || nodes[id].GetError() != "" })
		if slices.ContainsFunc(voters, isFull) && 2*len(roomy) <= len(voters) {
			count++
		}
	}
	return count
}

// leadersByZone counts the leaders of data partitions, as in "a 3 (preferred), b 1, c 0". It is empty for a cluster without zones.
func leadersByZone(status *api.ClusterStatus) string {
	leads := map[string]int{}
	for _, n := range status.Nodes {
		for _, r := range n.Replicas {
			if r.Leads() && r.Partition != directory.ID {
				leads[n.Node.Zone]++
			}
		}
	}
	preferred := status.Layout.Settings.GetLeaderZones()
	zones := slices.Concat(status.Layout.Zones(), preferred) // A preferred zone may have lost all of its nodes.
	slices.Sort(zones)
	var counts []string
	for _, zone := range slices.Compact(zones) {
		counts = append(counts, fmt.Sprint(zone, " ", leads[zone], choose(slices.Contains(preferred, zone), " (preferred)", "")))
	}
	return strings.Join(counts, ", ")
}

// listing is one table of the status.
type listing struct {
	of     string
	header []any
	// notable are those of rows that need attention.
	rows, notable [][]any
}

func (l *listing) add(notable bool, cells ...any) {
	l.rows = append(l.rows, cells)
	if notable {
		l.notable = append(l.notable, cells)
	}
}

func (l *listing) print(s *session, all bool) error {
	if len(l.rows) == 0 {
		return nil
	}
	t, shown := newTable(s.out), l.rows
	t.row()
	if len(l.rows) > statusRows && !all {
		shown = l.notable[:min(len(l.notable), statusRows)]
		t.row(fmt.Sprintf("%d %s, of which %d need attention and %d are shown (--all shows all)", len(l.rows), l.of, len(l.notable), len(shown)))
	}
	if len(shown) > 0 {
		t.row(l.header...)
	}
	for _, cells := range shown {
		t.row(cells...)
	}
	return t.Flush()
}

func nodeListing(status *api.ClusterStatus) listing {
	l := listing{of: "nodes", header: []any{"NODE", "ADDRESS", "ZONE", "STATE", "REPLICAS", "LEADS", "BUILD", "PROBLEM"}}
	replicas := map[uint32]int{}
	for _, p := range status.Layout.Partitions {
		for _, id := range p.Hosts() {
			replicas[id]++
		}
	}
	for _, n := range status.Nodes {
		leads := 0
		for _, r := range n.Replicas {
			if r.Leads() {
				leads++
			}
		}
		state := nodeState(n, replicas[n.Node.Id])
		problem := cmp.Or(n.Error, n.DiskFailure, n.Divergence, choose(n.GetDiskSpareBytes() < 0, "its disk is nearly full", ""), cutLinks(n.Detours))
		l.add(state != "up" || problem != "", n.Node.Id, n.Node.Addr, cmp.Or(n.Node.Zone, "-"), state, replicas[n.Node.Id], leads, buildName(n.Build), problem)
	}
	return l
}

// cutLinks names the first few nodes that a node cannot reach directly.
func cutLinks(detours []*api.Detour) string {
	const most = 3
	if len(detours) == 0 {
		return ""
	}
	var links []string
	for _, d := range detours[:min(len(detours), most)] {
		links = append(links, fmt.Sprintf("node %d (goes through %d)", d.To, d.Via))
	}
	return "has no link to " + strings.Join(links, ", ") + choose(len(detours) > most, fmt.Sprintf(" and %d more", len(detours)-most), "")
}

func buildName(b *api.Build) string {
	if b == nil {
		return "-"
	}
	return fmt.Sprintf("%s (format %d)", b.Version, b.NewestFormat)
}

func nodeState(n *api.NodeStatus, replicas int) string {
	switch {
	case n.Error != "" && n.Divergence != "":
		return "diverged"
	case n.Node.Duty == api.Duty_DUTY_REMOVE:
		return "leaving"
	case n.Node.Duty == api.Duty_DUTY_DRAIN:
		return choose(replicas > 0, "draining", "drained")
	case n.Node.Lost:
		return "lost"
	case n.Error != "":
		return "silent"
	}
	return choose(n.Stopping, "stopping", "up")
}

func replicaListing(status *api.ClusterStatus) listing {
	l := listing{of: "replicas", header: []any{"PARTITION", "SLOTS", "NODE", "ROLE", "TERM", "APPLIED", "COMMANDS/S", "MIB", "PROBLEM"}}
	nodes := map[uint32]*api.NodeStatus{}
	for _, n := range status.Nodes {
		nodes[n.Node.Id] = n
	}
	for _, p := range status.Layout.Partitions {
		name, slots := fmt.Sprint(p.Id), fmt.Sprintf("%d-%d", p.Slot, p.SlotEnd-1)
		if p.Slot == api.DirectorySlot {
			name, slots = "directory", ""
		}
		for _, id := range slices.Sorted(slices.Values(p.Hosts())) {
			r := &api.ReplicaStatus{Role: choose(nodes[id].Error == "", "absent", "unreachable")}
			if i := slices.IndexFunc(nodes[id].Replicas, func(r *api.ReplicaStatus) bool { return r.Partition == p.Id }); i >= 0 {
				r = nodes[id].Replicas[i]
			}
			problem := choose(slices.Contains(p.Leaving, id), "leaving", cmp.Or(r.Problem, r.Ailment.GetDetail()))
			l.add(problem != "" || !r.TakesPart(),
				name, slots, id, r.Role, r.Term, r.AppliedIndex, r.CommandsPerS, r.Bytes>>20, problem)
		}
	}
	return l
}

func operationListing(status *api.ClusterStatus) listing {
	l := listing{of: "operations", header: []any{"OPERATION", "PROGRESS", "WAITING FOR"}}
	for _, op := range status.Operations {
		subject := fmt.Sprint("node ", op.Subject)
		switch op.Kind {
		case "move", "split":
			subject = choose(op.Subject == 0, "directory", fmt.Sprint("partition ", op.Subject))
		case "replicas":
			subject = fmt.Sprint(op.Subject)
		}
		l.add(true, op.Kind+" "+subject, op.Progress, op.Waiting)
	}
	return l
}

// leaderOf is nil if the partition has no leader.
func leaderOf(status *api.ClusterStatus, partition uint32) *api.ReplicaStatus {
	for _, n := range status.Nodes {
		for _, r := range n.Replicas {
			if r.Partition == partition && r.Leads() {
				return r
			}
		}
	}
	return nil
}
