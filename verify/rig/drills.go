//go:build linux

package rig

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/verify/record"
)

// A drill is a fault that needs a cluster of its own, since it gives up writes or changes a setting that the load relies on.
// It records what it reads together with the answers that would be right. If it fails, its promise counts as not checked.
type drill struct {
	shape Shape
	do    fault
}

var drills = map[string]drill{
	record.VouchForOldDisk: {Shape{Nodes: 3, Partitions: 1}, vouchForOldDisk},
	record.RaiseRetention:  {Shape{Nodes: 3, Partitions: 1}, raiseRetention},
	record.LiftRetention:   {Shape{Nodes: 5, Partitions: 5}, liftRetention},
}

// Drills names them, and the exercises.
func Drills() []string {
	return slices.Concat(slices.Sorted(maps.Keys(drills)), slices.Sorted(maps.Keys(exercises)))
}

// Drill carries out those of the names that are drills, three at a time, and adds them to this cluster's record.
func (c *Cluster) Drill(names []string, seed uint64) {
	var all errgroup.Group
	all.SetLimit(3)
	for _, name := range Drills() {
		d, found := drills[name]
		if !slices.Contains(names, name) {
			continue
		} else if !found {
			d = drill{exercises[name].shape, exercises[name].run}
		}
		h := &hand{Cluster: &Cluster{Program: c.Program, Dir: filepath.Join(c.Dir, name), Log: c.Log}, Rand: rand.New(rand.NewPCG(seed, 0))}
		all.Go(func() error {
			defer h.Stop(false)
			if d.shape.Nodes == 0 || h.Log.Expect("a cluster for a drill can be founded", func() error {
				if err := h.Start(d.shape); err != nil {
					return err
				}
				return h.Found("cluster", "init", "--partitions", fmt.Sprint(d.shape.Partitions))
			}) {
				h.inflict(name, d.do)
			}
			return nil
		})
	}
	_ = all.Wait() // failures are on record
}

const drillPatience = 30 * time.Second

var (
	texts = keelson.NewKeys[string]("")
	lines = keelson.NewStreams[string]("")
)

// look records one read through a node, and tells whether it was answered.
func (h *hand) look(drill *record.Op, what string, n *node, patience time.Duration, read func(context.Context, *keelson.Client) (string, error), right ...string) bool {
	op := record.Op{Kind: record.Look, Name: drill.Name, Key: what, Node: n.addr, Start: record.Now(), Outcome: record.OK}
	for _, answer := range right {
		op.Items = append(op.Items, record.Item{Value: answer})
	}
	if err := h.withClient(n.addr, patience, func(ctx context.Context, c *keelson.Client) (err error) {
		op.Value, err = read(ctx, c)
		return err
	}); err != nil {
		op.Outcome, op.Error = record.NotApplied, err.Error()
	}
	op.End = record.Now()
	h.Log.Add(op)
	return op.Outcome == record.OK
}

// mustLook is look for a cluster that has no reason not to answer.
func (h *hand) mustLook(drill *record.Op, what string, n *node, read func(context.Context, *keelson.Client) (string, error), right ...string) {
	h.expect("a drill's last read is answered", func() error {
		if !h.look(drill, what, n, drillPatience, read, right...) {
			return fmt.Errorf("%s got no answer about %s", drill.Name, what)
		}
		return nil
	})
}

func (h *hand) putText(n *node, patience time.Duration, value string, times int) error {
	return h.withClient(n.addr, patience, func(ctx context.Context, c *keelson.Client) (err error) {
		for ; times > 0 && err == nil; times-- {
			err = texts.Put(ctx, c, baitKey, value)
		}
		return err
	})
}

func getText(ctx context.Context, c *keelson.Client) (string, error) {
	entry, err := texts.Lookup(ctx, c, baitKey)
	return entry.Value, err
}

// giveUpWrites leaves the cluster running on an old disk and a lagging one. The silent node is down, with a longer log than theirs
// and, half of the time, a later term. What alsoLost does is given up too.
func (h *hand) giveUpWrites(silent, old, lagging *node, alsoLost func() error) error {
	id, err := h.idOf(silent)
	if err = errors.Join(err, h.putText(silent, drillPatience, "first", 1), h.AwaitReplicas(""), old.copyDisk()); err != nil {
		return err
	}
	lagging.stop(syscall.SIGKILL)
	for range 4 * h.IntN(2) {
		if err := errors.Join(h.bounce(syscall.SIGKILL, nil, &silent.process, &old.process), h.putText(silent, drillPatience, "given up", 1)); err != nil {
			return err
		}
	}
	if err := errors.Join(h.putText(silent, drillPatience, "given up", 100), alsoLost()); err != nil {
		return err
	}
	silent.stop(syscall.SIGKILL)
	old.stop(syscall.SIGKILL)
	if err := errors.Join(h.spoil(old, true), os.RemoveAll(h.witness), old.start(), lagging.start()); err != nil {
		return err
	}
	return h.vouchWithout(id)
}

// vouchForOldDisk harms no disk after the vouch, so whatever is acknowledged from then on must be kept.
func vouchForOldDisk(h *hand, op *record.Op) error {
	silent, leader, follower := h.nodes[0], h.nodes[1], h.nodes[2]
	if err := h.giveUpWrites(silent, leader, follower, func() error { return nil }); err != nil {
		return err
	}
	right := []string{"after the vouch"}
	if err := h.putText(leader, drillPatience, right[0], 1); err != nil {
		return err
	}
	status, err := h.status()
	if err != nil {
		return err
	} else if id, _ := h.idOf(follower); replicaIn(status, replicaID{1, id}).Leads() {
		leader, follower = follower, leader
	}
	if err := silent.start(); err != nil {
		return err
	}
	watch := func(nodes ...*node) {
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			for _, n := range nodes {
				h.look(op, "the key", n, time.Second, getText, right...)
			}
		}
	}
	watch(h.nodes...)

	// The leader must not count the returned node's own entries as copies of this write.
	follower.stop(syscall.SIGKILL)
	if right = append(right, "while the follower is away"); h.putText(leader, 5*time.Second, right[1], 1) == nil {
		right = right[1:]
	}
	leader.stop(syscall.SIGKILL)
	if err := follower.start(); err != nil {
		return err
	}
	watch(follower, silent)
	if err := leader.start(); err != nil {
		return err
	}
	h.Settle()
	for _, n := range h.nodes {
		h.mustLook(op, "the key", n, getText, right...)
	}
	return nil
}

// What a drill keeps is due to go after shortRetention, and a change has hearingTime to reach the partitions.
const (
	shortRetention = 12 * time.Second
	hearingTime    = 3 * time.Second
)

var errTooSlow = errors.New("the machine was too slow to change the retention in time")

func raiseRetention(h *hand, op *record.Op) error {
	retain := func(span time.Duration) error {
		return errors.Join(h.Configure("--run-retention", span.String()), h.Configure("--idempotency-retention", span.String()))
	}
	add := func(ctx context.Context, c *keelson.Client) (string, error) {
		sum, err := bait.Add(ctx, c, baitKey, 1, keelson.WriteOptions{IdempotencyKey: "once"})
		return fmt.Sprint(sum), err
	}
	transact := func(ctx context.Context, c *keelson.Client) (string, error) {
		applied, err := c.TransactOnce(ctx, "{once}", func(tx *keelson.Tx) error { return texts.PutTx(tx, "{once}", "") })
		return fmt.Sprint("applied: ", applied), err
	}
	if err := retain(shortRetention); err != nil {
		return err
	}
	time.Sleep(hearingTime)
	n, began := h.nodes[0], time.Now()
	if err := h.withClient(n.addr, drillPatience, func(ctx context.Context, c *keelson.Client) error {
		_, notAdded := add(ctx, c)
		_, notCommitted := transact(ctx, c)
		_, notStarted := keelson.NewWorkflow[string, string](record.Brief).Start(ctx, c, record.Brief, "")
		return errors.Join(notAdded, notCommitted, notStarted, c.TerminateRun(ctx, record.Brief, record.Meddling), retain(time.Hour))
	}); err != nil {
		return err
	} else if time.Since(began) > shortRetention-hearingTime {
		return errTooSlow
	}
	time.Sleep(shortRetention + hearingTime)
	h.mustLook(op, "a repeated add", n, add, "1")
	h.mustLook(op, "a repeated transaction", n, transact, "applied: false")
	h.mustLook(op, "the run", n, func(ctx context.Context, c *keelson.Client) (string, error) {
		info, err := c.DescribeRun(ctx, record.Brief)
		if errors.Is(err, keelson.ErrNotFound) {
			return "gone", nil
		}
		return string(info.Status), err
	}, string(keelson.RunTerminated))
	return nil
}

// streamApart finds a stream whose partition loses its majority with two nodes that the directory does not need.
func (h *hand) streamApart() (stream string, nodes []*process, err error) {
	status, err := h.status()
	if err != nil {
		return "", nil, err
	}
	for i := range 1000 {
		stream, nodes = fmt.Sprint("lines-", i), nil
		for _, id := range status.Layout.Owner(api.NameSlot(baitNamespace, stream)).GetNodes() {
			if !status.Layout.Partition(0).IsOn(id) {
				nodes = append(nodes, &h.nodes[slices.Index(h.Addrs, status.Layout.Addr(id))].process)
			}
		}
		if len(nodes) == 2 {
			return stream, nodes, nil
		}
	}
	return "", nil, errors.New("no partition has two nodes that the directory lacks")
}

func liftRetention(h *hand, op *record.Op) error {
	stream, nodes, err := h.streamApart()
	if err = errors.Join(err, h.Configure("--stream-retention", shortRetention.String())); err != nil {
		return err
	}
	time.Sleep(hearingTime)
	n, began := h.nodes[0], time.Now()
	appendOne := func(ctx context.Context, c *keelson.Client) error {
		_, err := lines.Append(ctx, c, stream, []string{""})
		return err
	}
	if err := h.withClient(n.addr, drillPatience, appendOne); err != nil {
		return err
	}
	if err := h.bounce(syscall.SIGKILL, func() error {
		time.Sleep(4 * time.Second) // for any leader to step down
		if err := h.Configure("--stream-retention", "0"); err != nil {
			return err
		} else if time.Since(began) > shortRetention-hearingTime {
			return errTooSlow
		}
		time.Sleep(time.Until(began.Add(shortRetention + 2*time.Second)))
		return nil
	}, nodes...); err != nil {
		return err
	}
	h.mustLook(op, "the first offset that is kept", n, func(ctx context.Context, c *keelson.Client) (string, error) {
		if err := appendOne(ctx, c); err != nil {
			return "", err
		}
		info, err := lines.Describe(ctx, c, stream)
		return fmt.Sprint(info.First), err
	}, "0")
	return nil
}
