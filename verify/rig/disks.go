//go:build linux

package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/verify/record"
)

// Keelson assumes that fewer than half of a partition's replicas have lost their data at any time.
// So each fault here begins once the cluster's replicas have caught up, spoils one disk, and ends when that is rebuilt.
var errUnwell = errors.New("the cluster was not well enough to begin")

func wipe(h *hand, op *record.Op) error {
	n := h.nodes[h.victim(op)]
	if !h.catchUp() {
		return errUnwell
	}
	defer h.rebuild(n)
	return h.bounce(syscall.SIGKILL, func() error { return h.spoil(n, false) }, &n.process)
}

func rewind(h *hand, op *record.Op) error {
	n := h.nodes[h.victim(op)]
	if !h.catchUp() {
		return errUnwell
	} else if err := n.copyDisk(); err != nil {
		return err
	}
	h.linger(500*time.Millisecond, 4*time.Second)
	defer h.rebuild(n)
	return h.bounce(syscall.SIGKILL, func() error { return h.spoil(n, true) }, &n.process)
}

// corrupt changes a few bytes in one of the files of a node's replicas. The node gets no help: it must find
// the damage and mend it, or else the next fault's disk would be the second one lost.
func corrupt(h *hand, op *record.Op) error {
	n := h.nodes[h.victim(op)]
	if !h.catchUp() {
		return errUnwell
	}
	defer h.mend(n)
	return h.bounce(syscall.SIGKILL, func() (err error) {
		op.Value, err = h.flipBits(n)
		return err
	}, &n.process)
}

// flipBits damages some file of a stopped node's replicas, and names it.
func (h *hand) flipBits(n *node) (string, error) {
	files, _ := filepath.Glob(filepath.Join(n.disk, "partition-*", "*", "*", "*")) // the pattern is sound
	// The node's log has few of the files, and matters to all replicas, so it gets a fixed share.
	if shared, _ := filepath.Glob(filepath.Join(n.disk, "log", "*")); shared != nil && h.IntN(3) == 0 {
		files = shared
	}
	for _, i := range h.Perm(len(files)) {
		content, err := os.ReadFile(files[i])
		// A log's file may be mostly room that is yet to be used.
		if used := len(bytes.TrimRight(content, "\x00")); err == nil && used > 0 {
			for range 4 {
				content[h.IntN(used)] ^= 1 << h.IntN(8)
			}
			return files[i], os.WriteFile(files[i], content, 0o644)
		}
	}
	return "", errors.New("the node has no replica")
}

// Betray breaks what Keelson assumes: every disk goes back a few seconds. It is made only when
// asked for by name, to show that the check notices lost writes in a real cluster.
const Betray = "betray"

func betray(h *hand, _ *record.Op) (err error) {
	for _, n := range h.nodes {
		err = errors.Join(err, n.copyDisk())
	}
	h.linger(time.Second, 3*time.Second)
	return h.bounce(syscall.SIGKILL, func() error {
		for _, n := range h.nodes {
			err = errors.Join(err, h.spoil(n, true), os.RemoveAll(n.witness))
		}
		return err
	}, h.all()...)
}

func (n *node) oldDisk() string { return n.disk + ".old" }

func (n *node) copyDisk() error {
	n.signal(syscall.SIGSTOP)
	defer n.signal(syscall.SIGCONT)
	time.Sleep(50 * time.Millisecond) // for its system calls to end
	if err := os.RemoveAll(n.oldDisk()); err != nil {
		return err
	}
	return exec.Command("cp", "-a", n.disk, n.oldDisk()).Run()
}

// spoil gives a stopped node its old disk or none. Half of the time its machine has rebooted too.
func (h *hand) spoil(n *node, old bool) error {
	err := os.RemoveAll(n.disk)
	if old {
		err = errors.Join(err, os.Rename(n.oldDisk(), n.disk))
	}
	if h.IntN(2) == 0 {
		err = errors.Join(err, os.RemoveAll(n.witness))
	}
	return errors.Join(err, os.RemoveAll(n.oldDisk()))
}

const (
	baitNamespace = "verify-trap"
	baitKey       = "bait"
)

// trap is the case that the sixth promise is for. Of a key's three replicas, one is cut off while
// the other two take a write. Then one of those stays down, and one returns without the write.
// The two that are up are a majority, and neither knows what it lacks.
func trap(h *hand, op *record.Op) error {
	return h.trap(op, true, func(n *node) (func() error, error) {
		return func() error { return h.spoil(n, h.IntN(3) > 0) }, n.copyDisk()
	})
}

// leaveBehind is the trap for a node that moves to another machine with a copy of its folder, and later returns to the
// first, which was not rebooted. Until it meets a peer it is like a follower that is cut off, so its stale reads are not judged.
func leaveBehind(h *hand, op *record.Op) error {
	return h.trap(op, false, func(n *node) (func() error, error) {
		memory := n.witness + ".left"
		goBack := func() error {
			return errors.Join(os.RemoveAll(n.disk), os.RemoveAll(n.witness), os.Rename(n.oldDisk(), n.disk), os.Rename(memory, n.witness))
		}
		err := h.bounce(syscall.SIGKILL, func() error {
			return errors.Join(os.RemoveAll(n.oldDisk()), os.RemoveAll(memory), os.Rename(n.disk, n.oldDisk()), os.Rename(n.witness, memory),
				exec.Command("cp", "-a", n.oldDisk(), n.disk).Run())
		}, &n.process)
		h.rebuild(n)
		return goBack, err
	})
}

// trap has remember keep a node's present state, and return a function that puts it back while the node is down.
func (h *hand) trap(op *record.Op, staleReads bool, remember func(*node) (forget func() error, err error)) error {
	h.net.turn.Lock()
	defer h.net.turn.Unlock()
	if !h.catchUp() {
		return errUnwell
	}
	places, err := h.replicasOf(api.NameSlot(baitNamespace, baitKey))
	if err != nil || len(places) != 3 {
		return errors.Join(err, fmt.Errorf("the key is on the nodes %v", places))
	}
	h.Shuffle(len(places), func(i, j int) { places[i], places[j] = places[j], places[i] })
	knowing, forgetful := h.nodes[places[0]], h.nodes[places[1]]
	op.Node = forgetful.addr
	forget, err := remember(forgetful)
	if err != nil {
		return err
	}
	everywhere, err := h.raiseBait()
	if err != nil || !h.catchUp() {
		return errors.Join(err, errUnwell)
	}
	h.net.sever(apart(places[2]))
	latest, err := h.raiseBait()
	if err != nil {
		h.net.heal(false)
		return err
	}
	defer h.catchUp()
	return h.bounce(syscall.SIGKILL, func() error {
		err := h.bounce(syscall.SIGKILL, forget, &forgetful.process)
		h.net.heal(true)
		var probes sync.WaitGroup
		if staleReads {
			probes.Go(func() { h.probe(forgetful.addr, true, everywhere) })
		}
		probes.Go(func() { h.probe(forgetful.addr, false, latest) })
		probes.Go(func() { h.probe(h.Addrs[places[2]], false, latest) })
		probes.Wait()
		return err
	}, &knowing.process)
}

var bait = keelson.NewCounters("")

// withClient makes a new one each time, so that no session keeps a stale read from being old.
func (h *hand) withClient(addr string, patience time.Duration, use func(context.Context, *keelson.Client) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	client, err := keelson.Connect(ctx, keelson.Options{Addr: addr, Namespace: baitNamespace, CA: h.CA, Token: h.Token})
	if err != nil {
		return err
	}
	defer client.Close()
	return use(ctx, client)
}

func (h *hand) raiseBait() (number int64, err error) {
	for _, addr := range h.Addrs {
		if err = h.withClient(addr, 5*time.Second, func(ctx context.Context, c *keelson.Client) (err error) {
			number, err = bait.Add(ctx, c, baitKey, 1)
			return err
		}); err == nil {
			break
		}
	}
	return number, err
}

// probe reads the key for long enough that an election could be held.
func (h *hand) probe(addr string, stale bool, least int64) {
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		op := record.Op{Kind: record.Probe, Node: addr, Value: fmt.Sprint("stale: ", stale), Start: record.Now(), Outcome: record.OK, Items: []record.Item{{Number: least}}}
		if err := h.withClient(addr, 300*time.Millisecond, func(ctx context.Context, c *keelson.Client) error {
			entry, err := bait.Lookup(ctx, c, baitKey, keelson.GetOptions{Stale: stale})
			op.Number = entry.Value // an absent key counts as 0
			return err
		}); err != nil {
			op.Outcome, op.Error = record.NotApplied, err.Error()
		}
		op.End = record.Now()
		h.Log.Add(op)
	}
}
