//go:build linux

package rig

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"keelson.dev/keelson/verify/record"
)

// A fault is done and undone by one call. It narrows op's time to when it was surely in force, if
// a check depends on that. If it fails, it counts for nothing.
type fault func(h *hand, op *record.Op) error

// hand deals out faults, one at a time.
type hand struct {
	*Cluster
	*rand.Rand
	workers Workers
}

var (
	nodeFaults = map[string]fault{
		"kill": kill, "kill-all": killAll, "reboot-all": rebootAll, "restart": restart, "pause": pause,
		record.Wipe: wipe, record.Rewind: rewind, record.Replace: replace, record.Retire: retire, record.Corrupt: corrupt, record.Resize: resize,
		record.Trap: trap, record.LeftBehind: leaveBehind, record.Vouch: vouch, Betray: betray,
		record.DamagedLog: damagedLog, record.RottenLog: rottenLog, record.OldLog: oldLog, record.OldFolder: oldFolder, record.LogTrap: logTrap,
		record.FailingReads: failReads, record.FullDisk: fillDisk, record.FailingSyncs: failSyncs,
	}
	networkFaults = map[string]fault{
		record.Isolate: isolate, record.Halve: halve, record.OneWay: oneWay, record.DropReplies: dropReplies, record.CutClients: cutClients,
		record.Bridge: bridge, record.SlowLinks: slowLinks,
	}
	workerFaults   = map[string]fault{record.KillWorker: killWorker, record.RestartWorker: restartWorker, record.PauseWorker: pauseWorker}
	operatorFaults = map[string]fault{record.Split: split, record.Move: move, record.Backup: backup}
	clockFaults    = map[string]fault{record.SetClock: setClock}
)

// Faults names those that can be made: all, or those that need no hold on the nodes' processes.
func Faults(local bool) (names []string) {
	kinds := []map[string]fault{workerFaults, operatorFaults}
	if local {
		kinds = append(kinds, nodeFaults, networkFaults, clockFaults)
	}
	for _, faults := range kinds {
		names = append(names, slices.Sorted(maps.Keys(faults))...)
	}
	return names
}

// NeedProxies tells whether any of the faults is in the network.
func NeedProxies(faults []string) bool {
	return slices.ContainsFunc(faults, func(name string) bool { return slices.Contains(record.Cuts, name) })
}

// Workers are some processes of this program.
type Workers []*worker

// worker is a process whose last argument is the version of its code.
type worker struct {
	process
	version int
}

func (w *worker) setVersion(version int) {
	w.version, w.words[len(w.words)-1] = version, strconv.Itoa(version)
}

// StartWorkers runs this program with the given arguments, once for each version.
func (c *Cluster) StartWorkers(args ...string) (workers Workers, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	for i := range record.NewestVersion + 1 {
		w := &worker{process: process{env: append(c.Env(), "KEELSON_ZONE="+zoneOf(i)), log: c.Log, output: filepath.Join(c.Dir, fmt.Sprintf("worker%d.log", i+1))}}
		w.words = slices.Concat([]string{self}, args, []string{""})
		w.setVersion(i)
		workers = append(workers, w)
		if err := w.start(); err != nil {
			return workers, err
		}
	}
	return workers, nil
}

// Stop kills them.
func (workers Workers) Stop() {
	for _, w := range workers {
		w.stop(syscall.SIGKILL)
	}
}

// Harm deals the named faults until ctx ends, and returns once the last is undone. Five hands work
// side by side: on the nodes, on their network, on the workers, as an operator, and on the clocks.
func (c *Cluster) Harm(ctx context.Context, workers Workers, names []string, seed uint64) {
	var hands sync.WaitGroup
	for i, faults := range []map[string]fault{nodeFaults, networkFaults, workerFaults, operatorFaults, clockFaults} {
		h := &hand{Cluster: c, Rand: rand.New(rand.NewPCG(seed, uint64(i))), workers: workers}
		deck := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return faults[name] == nil })
		hands.Go(func() { h.deal(ctx, deck, faults) })
	}
	hands.Wait()
	<-ctx.Done()
	// Runs that have taken the newest version's path rightly wait for it. Older workers stay beside it.
	if w := workers[0]; !slices.ContainsFunc(workers, func(w *worker) bool { return w.version == record.NewestVersion }) {
		w.stop(syscall.SIGTERM)
		w.setVersion(record.NewestVersion)
		c.Log.Expect("the newest version is deployed", w.start)
	}
}

// deal goes through a shuffled deck, so that a short run has every kind of fault.
func (h *hand) deal(ctx context.Context, deck []string, faults map[string]fault) {
	for len(deck) > 0 {
		h.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		for _, name := range deck {
			if h.linger(500*time.Millisecond, 2500*time.Millisecond); ctx.Err() != nil {
				return
			}
			h.inflict(name, faults[name])
		}
	}
}

func (h *hand) inflict(name string, do fault) {
	op := record.Op{Kind: record.Fault, Name: name, Start: record.Now(), Outcome: record.OK}
	if err := do(h, &op); err != nil {
		op.Outcome, op.Error = record.Unknown, err.Error()
	}
	if op.End == 0 {
		op.End = record.Now()
	}
	h.Log.Add(op)
}

func (h *hand) linger(least, most time.Duration) {
	time.Sleep(least + time.Duration(h.Int64N(int64(most-least))))
}

func (h *hand) worker() *worker { return h.workers[h.IntN(len(h.workers))] }

func killWorker(h *hand, _ *record.Op) error    { return h.deploy(syscall.SIGKILL) }
func restartWorker(h *hand, _ *record.Op) error { return h.deploy(syscall.SIGTERM) }

// deploy stops a worker, and starts it with any other version. So versions roll forward and back, and at times no worker has the newest.
func (h *hand) deploy(sig syscall.Signal) error {
	w := h.worker()
	w.setVersion((w.version + 1 + h.IntN(record.NewestVersion)) % (record.NewestVersion + 1))
	return h.bounce(sig, nil, &w.process)
}

// pauseWorker often outlasts the worker's leases.
func pauseWorker(h *hand, _ *record.Op) error {
	h.freeze(&h.worker().process, 7*time.Second)
	return nil
}

func (h *hand) freeze(p *process, most time.Duration) {
	p.signal(syscall.SIGSTOP)
	h.linger(300*time.Millisecond, most)
	p.signal(syscall.SIGCONT)
}

// bounce stops processes together, does something while they are down, and starts them again.
func (h *hand) bounce(sig syscall.Signal, meanwhile func() error, processes ...*process) (err error) {
	var stopping sync.WaitGroup
	for _, p := range processes {
		stopping.Go(func() { p.stop(sig) })
	}
	stopping.Wait()
	if meanwhile != nil {
		err = meanwhile()
	}
	for _, p := range processes {
		h.linger(0, 2*time.Second/time.Duration(len(processes)))
		if failed := p.start(); failed != nil {
			err = failed
		}
	}
	return err
}
