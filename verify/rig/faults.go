//go:build linux

package rig

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"keelson.dev/keelson/verify/record"
)

// victim picks a node, and notes it in op.
func (h *hand) victim(op *record.Op) int {
	i := h.IntN(len(h.Addrs))
	op.Node = h.Addrs[i]
	return i
}

func kill(h *hand, op *record.Op) error {
	return h.bounce(syscall.SIGKILL, nil, &h.nodes[h.victim(op)].process)
}

func restart(h *hand, op *record.Op) error {
	return h.bounce(syscall.SIGTERM, nil, &h.nodes[h.victim(op)].process)
}

func pause(h *hand, op *record.Op) error {
	h.freeze(&h.nodes[h.victim(op)].process, 4*time.Second)
	return nil
}

func (h *hand) all() (processes []*process) {
	for _, i := range h.Perm(len(h.nodes)) {
		processes = append(processes, &h.nodes[i].process)
	}
	return processes
}

func killAll(h *hand, _ *record.Op) error { return h.bounce(syscall.SIGKILL, nil, h.all()...) }

// rebootAll loses the shared memory in which nodes note how far their disks have come. It loses no write.
func rebootAll(h *hand, _ *record.Op) error {
	return h.bounce(syscall.SIGKILL, func() error { return os.RemoveAll(h.witness) }, h.all()...)
}

// cut keeps a cut in force for a while, and makes that the time of op. First it leaves the network
// whole for a while, since other hands need that to finish their faults.
func (h *hand) cut(op *record.Op, most time.Duration, cut func(from, to int) bool) error {
	h.linger(2*time.Second, 5*time.Second)
	h.net.turn.Lock()
	defer h.net.turn.Unlock()
	h.net.sever(cut)
	op.Start = record.Now()
	h.linger(time.Second, most)
	op.End = record.Now()
	h.net.heal(h.IntN(2) == 0)
	return nil
}

func apart(side ...int) func(from, to int) bool {
	return func(from, to int) bool {
		return from != outside && to != outside && slices.Contains(side, from) != slices.Contains(side, to)
	}
}

func isolate(h *hand, op *record.Op) error { return h.cut(op, 5*time.Second, apart(h.victim(op))) }

func halve(h *hand, op *record.Op) error {
	return h.cut(op, 5*time.Second, apart(h.Perm(len(h.nodes))[:len(h.nodes)/2]...))
}

func oneWay(h *hand, op *record.Op) error {
	victim, deaf := h.victim(op), h.IntN(2) == 0
	return h.cut(op, 4*time.Second, func(from, to int) bool { return apart(victim)(from, to) && deaf == (to == victim) })
}

// bridge lasts long enough for calls to find their way through the third node, and often for a lead to move.
func bridge(h *hand, op *record.Op) error {
	victim := h.victim(op)
	spared := (victim + 1 + h.IntN(max(len(h.nodes)-1, 1))) % len(h.nodes)
	return h.cut(op, 7*time.Second, func(from, to int) bool { return apart(victim)(from, to) && from != spared && to != spared })
}

func dropReplies(h *hand, op *record.Op) error {
	return h.cut(op, 2*time.Second, func(_, to int) bool { return to == outside })
}

// cutClients often outlasts the workers' leases. Requests that it held back arrive long after their senders gave up.
func cutClients(h *hand, op *record.Op) error {
	side := h.Perm(len(h.nodes))[:1+h.IntN(len(h.nodes))]
	return h.cut(op, 6*time.Second, func(from, to int) bool { return from == outside && slices.Contains(side, to) })
}

// slowLinks delays each piece that goes to or from a node, by less than an election takes or by about as much.
func slowLinks(h *hand, op *record.Op) error {
	victim, delay := h.victim(op), time.Duration(20+h.IntN(400))*time.Millisecond
	return h.cut(op, 6*time.Second, func(from, to int) bool {
		if from == victim || to == victim {
			time.Sleep(delay)
		}
		return false
	})
}

// vouch loses nothing, since every disk is current. The silent node may have to be rebuilt when it returns.
func vouch(h *hand, op *record.Op) error {
	silent := h.nodes[h.victim(op)]
	h.net.turn.Lock() // so that no other node is silent
	defer h.net.turn.Unlock()
	if !h.catchUp() {
		return errUnwell
	}
	id, err := h.idOf(silent)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(h.all(), func(p *process) bool { return p == &silent.process })
	defer h.catchUp()
	return h.bounce(syscall.SIGKILL, func() error {
		if err := h.bounce(syscall.SIGKILL, func() error { return os.RemoveAll(h.witness) }, others...); err != nil {
			return err
		}
		defer h.linger(time.Second, 3*time.Second)
		return h.vouchWithout(id)
	}, &silent.process)
}

// vouchWithout does as docs/recovery.md says after a power cut: it looks at the groups that wait, and then vouches for them.
func (c *Cluster) vouchWithout(silent uint32) (err error) {
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(300 * time.Millisecond) {
		if _, err = c.run(10*time.Second, "cluster", "vouch", "--all"); err != nil {
			continue
		} else if _, err = c.run(20*time.Second, "cluster", "vouch", "--all", "--without", fmt.Sprint(silent), "--force"); err == nil {
			break
		}
	}
	return err
}

// replace keeps a node down until the cluster has given it up.
func replace(h *hand, op *record.Op) error {
	if !h.catchUp() {
		return errUnwell
	}
	err := h.bounce(syscall.SIGKILL, func() error {
		err := h.Configure("--replace-after", "2s")
		h.linger(4*time.Second, 7*time.Second)
		return err
	}, &h.nodes[h.victim(op)].process)
	return errors.Join(err, h.Configure("--replace-after", "5m"))
}

// retire removes a node, and has its machine join as a new one.
func retire(h *hand, op *record.Op) error {
	n := h.nodes[h.victim(op)]
	if !h.catchUp() {
		return errUnwell
	}
	n.mayEnd.Store(true)
	if _, err := h.run(settleTime, "cluster", "remove", n.addr); err != nil {
		// It may have been taken on all the same, and then the node ends.
		select {
		case <-n.ended:
		case <-time.After(10 * time.Second):
			return err
		}
	}
	defer h.catchUp()
	return h.bounce(syscall.SIGKILL, func() error { return os.RemoveAll(n.disk) }, &n.process)
}

// resize has a node killed while there are five replicas, or on the way there.
func resize(h *hand, op *record.Op) error {
	if _, err := h.run(settleTime, "cluster", "replicas", "5", "--no-wait"); err != nil {
		return errors.Join(err, h.insist("cluster", "replicas", "3", "--force"))
	}
	h.linger(0, 3*time.Second)
	return errors.Join(kill(h, op), h.insist("cluster", "replicas", "3", "--force"))
}

// maxPartitions ends the splitting, which cannot be undone.
const maxPartitions = 12

func split(h *hand, _ *record.Op) error {
	status, err := h.status()
	l := status.GetLayout()
	if err != nil {
		return err
	} else if len(l.Partitions) > maxPartitions {
		return errors.New("there are enough partitions")
	}
	_, err = h.run(settleTime, "cluster", "split", fmt.Sprint(1+h.IntN(len(l.Partitions)-1)))
	return err
}

// move drains a node. The balancer fills it again, and meanwhile takes the leads to some zone, or spreads them over all.
func move(h *hand, op *record.Op) error {
	h.victim(op)
	if err := h.Configure("--balance-after", "2s"); err != nil {
		return err
	}
	if len(h.nodes) > 0 { // Somebody else's cluster has zones of its own.
		if err := h.Configure("--leader-zones", []string{"", zoneOf(h.IntN(len(h.nodes)))}[h.IntN(2)]); err != nil {
			return err
		}
	}
	_, err := h.run(settleTime, "cluster", "drain", op.Node)
	return errors.Join(err, h.insist("cluster", "undrain", op.Node))
}

func backup(h *hand, op *record.Op) error {
	op.Value = filepath.Join(h.Dir, "backups", fmt.Sprint(op.Start.Milliseconds()))
	if err := os.MkdirAll(filepath.Dir(op.Value), 0o755); err != nil {
		return err
	}
	_, err := h.run(settleTime, "backup", op.Value)
	return err
}
