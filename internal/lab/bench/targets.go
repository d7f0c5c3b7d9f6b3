package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/fault"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// target is a process that a fault is aimed at.
type target struct {
	name string
	node *cluster.Node // nil for a part
	harm func(context.Context) (undo, error)
}

// aim resolves who. It chooses only among processes that are running.
func (f *injection) aim(ctx context.Context) (targets []target, err error) {
	if f.OnNodes() {
		nodes, err := f.findNodes(ctx)
		if err != nil {
			return nil, err
		}
		for _, n := range nodes {
			targets = append(targets, target{n.Name, n, func(ctx context.Context) (undo, error) { return f.harmNode(ctx, n, nodes) }})
		}
	} else {
		parts := f.crew.workers
		if !f.OnWorkers() {
			parts = []*local{f.crew.gateway}
		}
		for _, l := range parts {
			if l.Up() {
				targets = append(targets, target{l.Name, nil, func(context.Context) (undo, error) { return f.harmPart(l) }})
			}
		}
	}
	if len(targets) == 0 {
		return nil, fmt.Errorf("%w: none is running", cluster.ErrMissed)
	}
	if f.Who == "any_node" || f.Who == "worker_node" || f.Who == "worker" {
		victim := f.Workload.Victim(f.number, len(targets))
		return []target{targets[victim]}, nil
	}
	return targets, nil
}

func (f *injection) findNodes(ctx context.Context) (nodes []*cluster.Node, err error) {
	ctx, cancel := context.WithTimeout(ctx, aimTimeout)
	defer cancel()
	switch f.Who {
	case "leader":
		n, err := f.cluster.Leader(ctx, f.busiest())
		return []*cluster.Node{n}, err
	case "follower":
		n, err := f.cluster.Follower(ctx, f.busiest())
		return []*cluster.Node{n}, err
	case "all_leaders":
		for _, p := range f.cluster.Layout.DataPartitions() {
			n, err := f.cluster.Leader(ctx, p.Id)
			if err != nil {
				return nil, err
			}
			if !slices.Contains(nodes, n) {
				nodes = append(nodes, n)
			}
		}
		return nodes, nil
	case "two_leaders":
		return f.findTwoLeaders(ctx)
	case "gateway_and_leader":
		return f.findGatewayAndLeader(ctx)
	case "worker_node":
		return running(f.firstNodes(f.Workload.Workers)), nil
	case "zone":
		leader, err := f.cluster.Leader(ctx, f.busiest())
		if err != nil {
			return nil, err
		}
		return slices.DeleteFunc(running(f.cluster.Nodes), func(n *cluster.Node) bool { return n.Zone != leader.Zone }), nil
	}
	return running(f.cluster.Nodes), nil
}

func running(nodes []*cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *cluster.Node) bool { return !n.Up() })
}

// findTwoLeaders takes the leaders of the two busiest partitions. If one node leads both, it goes on down the list.
func (f *injection) findTwoLeaders(ctx context.Context) (nodes []*cluster.Node, err error) {
	for _, partition := range f.byLoad(f.At.Duration()) {
		n, err := f.cluster.Leader(ctx, partition)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(nodes, n) {
			nodes = append(nodes, n)
		}
		if len(nodes) == 2 {
			return nodes, nil
		}
	}
	return nil, fmt.Errorf("%w: one node leads every partition", cluster.ErrMissed)
}

// awaitTwoLeaders is for a workload that needs them. On a crowded machine, one node can win all the first elections.
func (r *run) awaitTwoLeaders(ctx context.Context) error {
	partitions := r.cluster.Layout.DataPartitions()
	if !slices.ContainsFunc(r.Workload.Faults, func(f workload.Fault) bool { return f.Who == "two_leaders" }) ||
		!slices.ContainsFunc(partitions, func(p *api.Partition) bool { return p.Nodes[0] != partitions[0].Nodes[0] }) {
		return nil
	}
	return wait.Until(ctx, func() error {
		leaders := map[*cluster.Node]bool{}
		for _, p := range partitions {
			n, err := r.cluster.Leader(ctx, p.Id)
			if leaders[n] = true; err != nil || len(leaders) > 1 {
				return err
			}
		}
		return errors.New("one node leads every partition")
	})
}

// findGatewayAndLeader draws the gateway from the nodes that reservations pass through: those of the workers
// and of the generator's shippers. It prefers one outside the leader's group, so that Raft is left alone.
func (f *injection) findGatewayAndLeader(ctx context.Context) ([]*cluster.Node, error) {
	leader, err := f.cluster.Leader(ctx, f.busiest())
	if err != nil {
		return nil, err
	}
	const shippers = 1 // the first of the generator's clients
	for _, excluded := range [][]*cluster.Node{f.cluster.Hosts(f.busiest()), {leader}} {
		gateways := slices.DeleteFunc(running(f.firstNodes(f.Workload.Workers+shippers)), func(n *cluster.Node) bool {
			return slices.Contains(excluded, n)
		})
		if len(gateways) > 0 {
			return []*cluster.Node{gateways[f.Workload.Victim(f.number, len(gateways))], leader}, nil
		}
	}
	return nil, fmt.Errorf("%w: the leader is the only node that the clients were given", cluster.ErrMissed)
}

// firstNodes are those that so many clients, counted as by addrsFor, were told to try first.
func (f *injection) firstNodes(clients int) (nodes []*cluster.Node) {
	for client := range clients {
		first, _, _ := strings.Cut(f.crew.addrsFor(client), ",")
		nodes = append(nodes, f.cluster.Nodes[slices.IndexFunc(f.cluster.Nodes, func(n *cluster.Node) bool { return n.Addr == first })])
	}
	return nodes
}

// inBusiest tells whether the target is a replica of the busiest partition.
func (f *injection) inBusiest() bool { return f.Who == "leader" || f.Who == "follower" }

// explain gives the target's role, for the progress line.
func (f *injection) explain() string {
	if !f.inBusiest() {
		return ""
	}
	return fmt.Sprintf(", %s of partition %d", f.Who, f.busiest())
}

// busiest is the partition that is home to the most bookings around the time of the fault.
func (f *injection) busiest() uint32 { return f.byLoad(f.At.Duration())[0] }

// byLoad orders the partitions by how many bookings they are home to around a time, with the most first.
func (r *run) byLoad(at time.Duration) (partitions []uint32) {
	end := min(max(r.schedule.ArrivedBy(at), r.Workload.Sleeping.Count+busiestSample), r.schedule.Len())
	bookings := map[uint32]int{}
	for i := max(end-busiestSample, 0); i < end; i++ {
		b := r.schedule.Booking(i)
		bookings[r.homes[b.Trucks()[0]]]++
	}
	for _, p := range r.cluster.Layout.DataPartitions() {
		partitions = append(partitions, p.Id)
	}
	slices.SortStableFunc(partitions, func(a, b uint32) int { return bookings[b] - bookings[a] })
	return partitions
}

// harmPart kills for a power loss too, since a worker has no disk.
func (f *injection) harmPart(l *local) (undo, error) {
	if f.Do == "pause" {
		return func(context.Context) error { return l.Resume() }, l.Pause()
	}
	return func(ctx context.Context) error { return f.crew.restart(ctx, l) }, l.Kill()
}

// harmNode harms one of the fault's nodes, which are all given too.
func (f *injection) harmNode(ctx context.Context, n *cluster.Node, all []*cluster.Node) (undo, error) {
	switch f.Do {
	case "pause":
		return func(context.Context) error { return n.Resume() }, n.Pause()
	case "split":
		_, err := n.Admin.Split(ctx, &api.Split{Partition: f.busiest()})
		return func(context.Context) error { return nil }, err
	case "power_loss":
		_, err := n.PowerOff(ctx)
		return n.Start, err
	case "isolate":
		return f.cluster.Partition(ctx, []*cluster.Node{n}, f.cluster.Nodes)
	case "isolate_one_way":
		return f.cluster.Cut(ctx, f.cluster.Nodes, []*cluster.Node{n})
	case "isolate_from_outsiders":
		return f.cluster.Seclude(ctx, n, f.cluster.Hosts(f.busiest()))
	case "cut_link": // Each end loses what it sends to the other.
		heal, err := f.cluster.Cut(ctx, []*cluster.Node{n}, all)
		if f.Who == "gateway_and_leader" {
			heal = tryLinksBefore(heal, n)
		}
		return heal, err
	case "slow_link":
		return n.Impose(ctx, fault.Conditions{SendDelay: cmp.Or(f.By.Duration(), defaultSlowness)})
	case "lossy_link":
		return n.Impose(ctx, fault.Conditions{Loss: cmp.Or(f.Share, defaultLoss)})
	case "drop_replies":
		return n.Impose(ctx, fault.Conditions{DropReplies: true})
	case "slow_disk":
		return n.Impose(ctx, fault.Conditions{SyncDelay: cmp.Or(f.By.Duration(), defaultSlowness)})
	case "disk_full":
		return n.Impose(ctx, fault.Conditions{DiskFull: true})
	case "skew_clock":
		return n.Impose(ctx, fault.Conditions{Skew: f.By.Duration()})
	}
	if err := n.Kill(); err != nil {
		return nil, err
	}
	return n.Start, f.changeFiles(n)
}

func (f *injection) changeFiles(n *cluster.Node) (err error) {
	switch f.Do {
	case "wipe":
		err = n.Wipe()
	case "corrupt":
		_, err = n.Corrupt(rand.New(rand.NewPCG(f.Workload.Seed, uint64(f.number))))
	case "rewind":
		backup, _ := f.backups.Load(n)
		err = n.Rewind(backup.(string))
	}
	return err
}

// tryLinksBefore has a node call all others just before a cut is healed. A gateway sends nothing to a leader
// while its clients have direct links, and a cut that was in force would then look as if it had been aimed wrongly.
func tryLinksBefore(heal cluster.Heal, n *cluster.Node) cluster.Heal {
	return func(ctx context.Context) error {
		trying, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
		_, _ = n.Admin.Status(trying, &api.Empty{}) // The cut keeps the answer from coming in time.
		return heal(ctx)
	}
}
