package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/fault"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

const (
	// slowSync is what slow_disk adds to every sync.
	slowSync = 250 * time.Millisecond
	// rewindBy is the age of the copy that rewind restores.
	rewindBy = 30 * time.Second
	// aimTimeout is how long a fault may wait for an election, to learn who its target is.
	aimTimeout = 10 * time.Second
	// busiestSample is how many of the latest bookings decide which partition is the busiest.
	busiestSample = 20_000
)

func needsFaultyNodes(w *workload.Workload) bool {
	return slices.ContainsFunc(w.Faults, func(f workload.Fault) bool {
		return f.OnNodes() && !slices.Contains([]string{"split", "kill", "pause", "corrupt", "wipe", "rewind", "rolling_restart"}, f.Do)
	})
}

func (r *run) checkFaults() error {
	for i, f := range r.Workload.Faults {
		if f.OnNodes() && r.Addr != "" || !f.OnNodes() && r.Listen != "" {
			return fmt.Errorf("fault %d, %s %s: the benchmark can harm only processes that it starts itself", i+1, f.Do, f.Who)
		}
	}
	return nil
}

// injection is one of the workload's faults.
type injection struct {
	*run
	workload.Fault
	number  int
	backups sync.Map // *cluster.Node -> path
}

// undo ends a fault.
type undo = func(context.Context) error

func (r *run) injectFaults(ctx context.Context) error {
	return parallel.Count(len(r.Workload.Faults), len(r.Workload.Faults), func(i int) error {
		f := &injection{run: r, Fault: r.Workload.Faults[i], number: i}
		if err := f.play(ctx); err != nil {
			err = fmt.Errorf("fault %d, %s %s at %v s: %w", i+1, f.Do, f.Who, f.At, err)
			r.abort(err)
			return err
		}
		return nil
	})
}

func (f *injection) play(ctx context.Context) error {
	if err := f.prepare(ctx); err != nil {
		return err
	}
	if err := f.sleepUntil(ctx, f.At.Duration()); err != nil {
		return err
	}
	record := figures.Fault{Do: f.Do}
	targets, err := f.aim(ctx)
	if err != nil {
		return err
	}
	record.At = f.now().Seconds()
	for _, t := range targets {
		record.On = append(record.On, t.name)
	}
	f.say("   >>> %s: %s%s", f.Do, strings.Join(record.On, ", "), f.explain())
	inflict := f.atOnce
	if f.Do == "rolling_restart" {
		inflict = f.restartInTurn
	}
	if record.Undone, err = inflict(ctx, targets); err != nil {
		return err
	}
	f.say("   <<< back from %s: %s", f.Do, strings.Join(record.On, ", "))
	record.CaughtUp = f.awaitCatchUp(ctx, targets)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.faults = append(f.faults, record)
	return nil
}

// atOnce harms all targets together, and returns the second at which it began to undo that.
func (f *injection) atOnce(ctx context.Context, targets []target) (undone float64, err error) {
	undos := make([]undo, len(targets))
	err = parallel.Count(len(targets), len(targets), func(i int) (err error) {
		undos[i], err = targets[i].harm(ctx)
		return err
	})
	if err := errors.Join(err, f.sleepUntil(ctx, (f.At+f.For).Duration())); err != nil {
		return 0, err
	}
	undone = f.now().Seconds()
	return undone, f.undoAll(ctx, undos)
}

// restartInTurn does as an operator should: SIGTERM, start, and wait until all have caught up. It
// returns the second at which it started the last node.
func (f *injection) restartInTurn(ctx context.Context, targets []target) (undone float64, err error) {
	for _, t := range targets {
		began := f.now()
		if began > f.Workload.Length() {
			return 0, fmt.Errorf("%w: the phases ended before the turn of %s", cluster.ErrMissed, t.name)
		}
		if err := t.node.Terminate(); err != nil {
			return 0, err
		}
		stopped := f.now()
		if err := f.sleepUntil(ctx, stopped+f.For.Duration()); err != nil {
			return 0, err
		}
		undone = f.now().Seconds()
		waiting, cancel := context.WithTimeout(ctx, startTimeout)
		if err = t.node.Start(waiting); err == nil {
			err = f.cluster.AwaitCaughtUp(waiting)
		}
		cancel()
		if err != nil {
			return 0, err
		}
		f.say("       %s stopped in %.2f s, and caught up in %.2f s", t.name, (stopped - began).Seconds(), f.now().Seconds()-undone)
	}
	return undone, nil
}

// awaitCatchUp returns the time at which the targets had caught up, if they are nodes and did.
func (f *injection) awaitCatchUp(ctx context.Context, targets []target) *float64 {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if !f.OnNodes() || parallel.Each(targets, func(t target) error { return t.node.AwaitCaughtUp(ctx) }) != nil {
		return nil
	}
	return new(f.now().Seconds())
}

// undoAll counts a fault as missed only if it harmed none of its targets.
func (f *injection) undoAll(ctx context.Context, undos []undo) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	missed := make([]bool, len(undos))
	err := parallel.Count(len(undos), len(undos), func(i int) error {
		err := undos[i](ctx)
		missed[i] = errors.Is(err, cluster.ErrMissed)
		if missed[i] {
			return nil
		}
		return err
	})
	if !slices.Contains(missed, false) {
		return cluster.ErrMissed
	}
	return err
}

func (f *injection) explain() string {
	if f.Who != "leader" && f.Who != "follower" {
		return ""
	}
	return fmt.Sprintf(", %s of partition %d", f.Who, f.busiest())
}

// prepare copies, for a rewind, the disk of every node that may turn out to be the target.
func (f *injection) prepare(ctx context.Context) error {
	if f.Do != "rewind" {
		return nil
	}
	if err := f.sleepUntil(ctx, f.At.Duration()-rewindBy); err != nil {
		return err
	}
	candidates := f.cluster.Nodes
	if f.explain() != "" {
		candidates = f.cluster.Hosts(f.busiest())
	}
	for _, n := range candidates { // in turn, since each pauses briefly
		backup, err := n.Backup()
		if err != nil {
			return err
		}
		f.backups.Store(n, backup)
	}
	return nil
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
		return targets[f.Workload.Victim(f.number, len(targets)):][:1], nil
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
			if n, err := f.cluster.Leader(ctx, p.Id); err != nil {
				return nil, err
			} else if !slices.Contains(nodes, n) {
				nodes = append(nodes, n)
			}
		}
		return nodes, nil
	}
	return slices.DeleteFunc(slices.Clone(f.cluster.Nodes), func(n *cluster.Node) bool { return !n.Up() }), nil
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
