package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

const (
	// defaultSlowness is what slow_disk and slow_link add, unless they have a by_s.
	defaultSlowness = 250 * time.Millisecond
	// defaultLoss is the share of packets that lossy_link loses, unless it has one.
	defaultLoss = 0.05
	// rewindBy is the age of the copy that rewind restores.
	rewindBy = 30 * time.Second
	// aimTimeout is how long a fault may wait for an election, to learn who its target is.
	aimTimeout = 10 * time.Second
	// busiestSample is how many of the latest bookings decide which partition is the busiest.
	busiestSample = 20_000
)

// faultsFromOutside can be done to the keelson program itself.
var faultsFromOutside = []string{"split", "kill", "pause", "corrupt", "wipe", "rewind", "rolling_restart"}

// faultsThatDestroy leave a node without some of what it has acknowledged.
var faultsThatDestroy = []string{"corrupt", "wipe", "rewind"}

// errLoadEnded says that a fault had to wait for the cluster until the phases were over.
var errLoadEnded = fmt.Errorf("%w: the phases ended", cluster.ErrMissed)

func needsFaultyNodes(w *workload.Workload) bool {
	return slices.ContainsFunc(w.Faults, func(f workload.Fault) bool {
		return f.OnNodes() && !slices.Contains(faultsFromOutside, f.Do)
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
	// over is closed when the fault has been undone, and its targets have had their time to catch up.
	over     chan struct{}
	caughtUp bool
}

// undo ends a fault.
type undo = func(context.Context) error

func (r *run) injectFaults(ctx context.Context) error {
	var all []*injection
	for i, f := range r.Workload.Faults {
		all = append(all, &injection{run: r, Fault: f, number: i, over: make(chan struct{})})
	}
	return parallel.Count(len(all), len(all), func(i int) error {
		f := all[i]
		defer close(f.over)
		if err := f.play(ctx, all); err != nil {
			err = fmt.Errorf("fault %d, %s %s at %v s: %w", i+1, f.Do, f.Who, f.At, err)
			r.abort(err)
			return err
		}
		return nil
	})
}

func (f *injection) play(ctx context.Context, all []*injection) error {
	if err := f.prepare(ctx); err != nil {
		return err
	}
	if err := f.sleepUntil(ctx, f.At.Duration()); err != nil {
		return err
	}
	delay, err := f.awaitRepairs(ctx, all)
	if err != nil {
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
	if f.Do == "rolling_restart" {
		record.Undone, err = f.restartInTurn(ctx, targets)
	} else {
		record.Undone, err = f.atOnce(ctx, targets, (f.At+f.For).Duration()+delay)
	}
	if err != nil {
		return err
	}
	f.say("   <<< back from %s: %s", f.Do, strings.Join(record.On, ", "))
	record.CaughtUp = f.awaitCatchUp(ctx, targets)
	f.caughtUp = record.CaughtUp != nil
	f.mu.Lock()
	defer f.mu.Unlock()
	f.faults = append(f.faults, record)
	return nil
}

// awaitRepairs keeps a fault from destroying a disk until those are repaired that the workload had destroyed and
// given back before. On a slow machine, the clock alone would destroy a majority. It returns how long it waited.
func (f *injection) awaitRepairs(ctx context.Context, all []*injection) (delay time.Duration, err error) {
	if !slices.Contains(faultsThatDestroy, f.Do) {
		return 0, nil
	}
	for _, earlier := range all {
		if !slices.Contains(faultsThatDestroy, earlier.Do) || earlier.At+earlier.For >= f.At {
			continue
		}
		select {
		case <-earlier.over:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
		if !earlier.caughtUp {
			return 0, fmt.Errorf("the target of fault %d has not caught up", earlier.number+1)
		}
		delay = f.now() - f.At.Duration()
		f.checkLoad("fault " + strconv.Itoa(f.number+1))
	}
	return delay, nil
}

// checkLoad notes that something comes too late to meet any load. The run goes on, so that it is still audited.
func (f *injection) checkLoad(what string) {
	if f.now() > f.Workload.Length() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.late = fmt.Errorf("%w before the turn of %s", errLoadEnded, what)
	}
}

// atOnce harms all targets together, and returns the second at which it began to undo that.
func (f *injection) atOnce(ctx context.Context, targets []target, until time.Duration) (undone float64, err error) {
	undos := make([]undo, len(targets))
	err = parallel.Count(len(targets), len(targets), func(i int) (err error) {
		undos[i], err = targets[i].harm(ctx)
		return err
	})
	if err := errors.Join(err, f.sleepUntil(ctx, until)); err != nil {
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
		f.checkLoad(t.name)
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

// prepare copies, for a rewind, the disk of every node that may turn out to be the target.
func (f *injection) prepare(ctx context.Context) error {
	if f.Do != "rewind" {
		return nil
	}
	if err := f.sleepUntil(ctx, f.At.Duration()-rewindBy); err != nil {
		return err
	}
	candidates := f.cluster.Nodes
	if f.inBusiest() {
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
