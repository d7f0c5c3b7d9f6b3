package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/fault"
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
			targets = append(targets, target{n.Name, n, func(ctx context.Context) (undo, error) { return f.harmNode(ctx, n) }})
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
	if f.Who == "any_node" || f.Who == "worker" {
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
	}
	return slices.DeleteFunc(slices.Clone(f.cluster.Nodes), func(n *cluster.Node) bool { return !n.Up() }), nil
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
func (f *injection) busiest() uint32 {
	end := min(max(f.schedule.ArrivedBy(f.At.Duration()), busiestSample), f.schedule.Len())
	bookings := map[uint32]int{}
	for i := max(end-busiestSample, 0); i < end; i++ {
		b := f.schedule.Booking(i)
		bookings[f.homes[b.Trucks()[0]]]++
	}
	return slices.MaxFunc(f.cluster.Layout.DataPartitions(), func(a, b *api.Partition) int { return bookings[a.Id] - bookings[b.Id] }).Id
}

// harmPart kills for a power loss too, since a worker has no disk.
func (f *injection) harmPart(l *local) (undo, error) {
	if f.Do == "pause" {
		return func(context.Context) error { return l.Resume() }, l.Pause()
	}
	return func(ctx context.Context) error { return f.crew.restart(ctx, l) }, l.Kill()
}

func (f *injection) harmNode(ctx context.Context, n *cluster.Node) (undo, error) {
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
	case "drop_replies":
		return n.Impose(ctx, fault.Conditions{DropReplies: true})
	case "slow_disk":
		return n.Impose(ctx, fault.Conditions{SyncDelay: slowSync})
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
