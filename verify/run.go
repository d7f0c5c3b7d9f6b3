//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/verify/load"
	"keelson.dev/keelson/verify/record"
	"keelson.dev/keelson/verify/rig"
)

// run makes one record: load under faults, an audit once they have ended, and then an audit of a
// cluster that is restored from one of the backups, beside the drills.
type run struct {
	program, dir, beside  string
	length, skew          time.Duration
	seed                  uint64
	shape                 rig.Shape
	addrs, faults, extras []string

	namespace string
}

// usual leaves out the faults and extras that must be asked for, and those that this program or cluster cannot have.
func (r *run) usual(names []string) []string {
	rigged := rig.IsRigged(r.program)
	return slices.DeleteFunc(names, func(name string) bool {
		return name == rig.Betray || rig.IsHeavy(name) || rig.NeedsRigging(name) && !rigged || name == record.SetClock && r.shape.Secure
	})
}

// begin checks the flags, and makes the record's folder.
func (r *run) begin() error {
	for _, name := range r.faults {
		if !slices.Contains(rig.Faults(r.addrs == nil), name) {
			return fmt.Errorf("the fault %q is not one of %v", name, rig.Faults(r.addrs == nil))
		}
	}
	for _, name := range r.extras {
		if !slices.Contains(extras(r.addrs == nil), name) {
			return fmt.Errorf("the extra %q is not one of %v", name, extras(r.addrs == nil))
		}
	}
	wrongClock := r.shape.WrongClock != 0 || slices.Contains(r.faults, record.SetClock)
	if wrongClock && (r.shape.Secure || r.addrs != nil) {
		return errors.New("a wrong clock goes with neither --secure nor --addr")
	}
	if (wrongClock || slices.ContainsFunc(slices.Concat(r.faults, r.extras), rig.NeedsRigging)) && !rig.IsRigged(r.program) {
		return fmt.Errorf(`the clock and the disk of %s cannot be made to fail: see "make verify-clock"`, r.program)
	}
	if err := os.Mkdir(r.dir, 0o755); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "recording in", r.dir)
	return nil
}

func (r *run) drillAndCheck() error {
	if err := r.begin(); err != nil {
		return err
	}
	cluster, err := r.newCluster(r.dir)
	if err != nil {
		return err
	}
	cluster.Drill(r.extras, r.seed)
	return judge([]string{r.dir}, nil)
}

func (r *run) recordAndCheck(ctx context.Context) error {
	if err := r.begin(); err != nil {
		return err
	}
	r.namespace, r.shape.Proxied = fmt.Sprint("verify-", time.Now().UnixMilli()), rig.NeedProxies(r.faults)
	cluster, err := r.newCluster(r.dir)
	if err != nil {
		return err
	}
	if cluster.Addrs = r.addrs; r.addrs == nil {
		if err = cluster.Start(r.shape); err == nil {
			err = cluster.Found("cluster", "init", "--partitions", fmt.Sprint(r.shape.Partitions))
		}
	}
	if err == nil {
		err = r.withClients(ctx, cluster, r.underFaults)
	}
	cluster.Stop(true)
	if err == nil {
		var drills sync.WaitGroup
		drills.Go(func() { cluster.Drill(r.extras, r.seed) })
		err = r.restore(ctx, cluster.Log)
		drills.Wait()
	}
	if err == nil {
		err = judge([]string{r.dir}, nil)
	}
	if err == nil { // otherwise they may be needed
		cluster.Stop(false)
		err = os.RemoveAll(filepath.Join(r.dir, "backups"))
	}
	return err
}

func (r *run) newCluster(dir string) (*rig.Cluster, error) {
	log, err := record.Create(dir)
	if err != nil {
		return nil, err
	}
	cluster := &rig.Cluster{Program: r.program, Dir: dir, Log: log}
	build, now := cluster.Build(), time.Now()
	log.Add(record.Op{Kind: record.Begin, Start: record.At(now), End: record.At(now), Number: now.UnixNano(), Span: r.skew, Value: build})
	return cluster, nil
}

type phase func(context.Context, *rig.Cluster, rig.Workers, *load.Load) error

func (r *run) withClients(ctx context.Context, c *rig.Cluster, do phase) error {
	workers, err := c.StartWorkers("worker", c.Dir, r.namespace)
	defer workers.Stop()
	if err != nil {
		return err
	}
	clients, err := load.Connect(ctx, load.Target{Nodes: c.Addrs, Namespace: r.namespace, CA: c.CA, Token: c.Token, Program: r.program}, c.Log, r.seed)
	if err != nil {
		return err
	}
	defer clients.Close()
	return do(ctx, c, workers, clients)
}

func (r *run) underFaults(ctx context.Context, c *rig.Cluster, workers rig.Workers, clients *load.Load) error {
	setUp, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := clients.Start(setUp, r.extras); err != nil {
		return err
	}
	if slices.Contains(r.faults, record.Vouch) {
		clients.ReleaseHeldRuns()
	}
	var beside sync.WaitGroup
	defer beside.Wait()
	if r.beside != "" {
		beside.Go(func() { c.Log.Expect(r.beside, func() error { return r.runBeside(c) }) })
	}
	harm, cancel := context.WithTimeout(ctx, r.length)
	defer cancel()
	c.Harm(harm, workers, r.faults, r.seed)
	clients.StopWriting()
	c.Settle()
	clients.Audit()
	if r.addrs == nil && r.beside == "" { // the setting is the whole cluster's, so nobody else may be using it
		if err := c.Configure("--run-retention", record.MaxAge.String()); err != nil {
			return err
		}
		time.Sleep(time.Second) // for every partition to hear of it
		clients.WatchRunsGo()
	}
	return nil
}

func (r *run) runBeside(c *rig.Cluster) error {
	cmd := exec.Command("sh", "-c", r.beside)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), c.Env()...), os.Stderr, os.Stderr
	return cmd.Run()
}

// restore founds a cluster on this machine from one of the run's backups, if it has any, and audits that.
func (r *run) restore(ctx context.Context, log *record.Log) error {
	ops, err := record.Load(r.dir)
	ops = slices.DeleteFunc(ops, func(op *record.Op) bool {
		return op.Kind != record.Fault || op.Name != record.Backup || op.Outcome != record.OK
	})
	if err != nil || len(ops) == 0 {
		return err
	}
	folder := ops[rand.New(rand.NewPCG(r.seed, 0)).IntN(len(ops))].Value
	cluster, err := r.newCluster(filepath.Join(r.dir, record.RestoredDir))
	if err != nil {
		return err
	}
	defer cluster.Stop(false)
	if !log.Expect("a backup can be restored", func() error {
		return errors.Join(cluster.Start(rig.Shape{Nodes: 3}), cluster.Found("restore", folder))
	}) {
		return nil
	}
	log.Note(record.Op{Kind: record.Fault, Name: record.Restore, Value: folder, Outcome: record.OK})
	return r.withClients(ctx, cluster, func(_ context.Context, _ *rig.Cluster, _ rig.Workers, clients *load.Load) error {
		clients.Audit()
		return nil
	})
}
