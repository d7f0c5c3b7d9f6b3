package scale

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keelson.dev/keelson/internal/lab/cluster/process"
)

// Idle is what a cluster costs that is left alone.
type Idle struct {
	Cores float64
	// PSS shares out the pages of the program, which RSS counts for each node.
	RSS, PSS Memory
}

// Memory is in bytes for one node.
type Memory struct{ Median, Most int64 }

func (m Memory) String() string {
	return fmt.Sprintf("%.1f MiB at the median and %.1f at most", float64(m.Median)/(1<<20), float64(m.Most)/(1<<20))
}

func (c *devCluster) memory(of func(pid int) int64) Memory {
	var all []int64
	for _, pid := range c.pids {
		all = append(all, of(pid))
	}
	slices.Sort(all)
	return Memory{all[len(all)/2], all[len(all)-1]}
}

func (r *run) watchIdle(ctx context.Context) (idle Idle, err error) {
	if err := sleep(ctx, r.Settle); err != nil {
		return idle, err
	}
	cores, err := r.cores(ctx, r.cluster.cpu)
	if err != nil {
		return idle, err
	}
	idle.Cores = cores[0]
	idle.RSS = r.cluster.memory(func(pid int) int64 { return process.ReadUsage(pid).RSSBytes })
	idle.PSS = r.cluster.memory(process.ProportionalBytes)
	r.say("Idle, the cluster took %.2f cores. A node's RSS was %v, and its PSS %v.", idle.Cores, idle.RSS, idle.PSS)
	return idle, nil
}

// cores watches some counters of CPU time, and gives the rate of each.
func (r *run) cores(ctx context.Context, counters ...func() time.Duration) ([]float64, error) {
	began, cores := time.Now(), make([]float64, len(counters))
	for i, cpu := range counters {
		cores[i] = cpu().Seconds()
	}
	err := sleep(ctx, r.Watch)
	watched := time.Since(began) // Each reading takes as long as the other.
	for i, cpu := range counters {
		cores[i] = (cpu().Seconds() - cores[i]) / watched.Seconds()
	}
	return cores, err
}

func (r *run) watchFresh(ctx context.Context) (err error) {
	r.Fresh, err = r.watchIdle(ctx)
	return err
}

func (r *run) watchUsed(ctx context.Context) (err error) {
	r.Used, err = r.watchIdle(ctx)
	return err
}
