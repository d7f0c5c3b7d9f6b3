package member

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/peers"
)

// After a reboot, a replica that is its group's only voter has no peer to ask whether its disk is a copy from
// before the group grew. The node's layout would show that, unless it is part of the same copy. So such a replica
// waits until the node knows that its layout is current:
//
//   - A partition waits for an answer from the directory.
//   - The directory waits for every other node that the layout or --join names. A cluster of one grows only by a
//     node that its --join names (admission.go), so one of those has a newer layout if there is any.
//   - If the directory starts without having heard from them, because there are none or on an operator's word, it
//     first begins a new timeline. Should the disk be old after all, the two histories can then be told apart.
//
// journal/design/two-histories.md has the argument.

// askAgain separates two rounds of calls to the nodes that have yet to answer.
const askAgain = 250 * time.Millisecond

// loneVoters is what a node knows about whether its layout is current. It asks nobody until a replica waits.
type loneVoters struct {
	// directoryWaits and anyWaits are signalled by replicas that wait.
	directoryWaits, anyWaits chan struct{}
	// heard has the addresses that have shown no newer layout, and no other history, since the process started.
	heard sync.Map
	// vouched is set if the directory goes on without that evidence, on an operator's word.
	vouched atomic.Bool
	// current is set once the directory has answered, or if the cluster was founded in this process.
	current atomic.Bool
	// vouching counts the vouches that are being passed on. No partition may go on before its own has reached it.
	vouching atomic.Int32
}

func signal(to chan<- struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

// holdLoneVoter is replica.Config.HoldLoneVoter.
func (m *Member) holdLoneVoter(partition uint32, known *replica.Placement) string {
	l := &m.lone
	if !l.current.Load() {
		signal(l.anyWaits)
		if partition != directory.ID {
			return "waiting for the directory to confirm that the group has not grown since"
		}
		signal(l.directoryWaits)
		switch layout, unheard := m.unheard(); {
		case len(unheard) > 0:
			return fmt.Sprintf("waiting to hear from %s, which may know that the group has grown since, or for `keelson cluster vouch`", nameSome(unheard))
		case len(layout.Nodes) == 1 && layout.Removals() > 0:
			return "the cluster has had other nodes, and may have again; waiting for one of them to call, or for `keelson cluster vouch`"
		}
	}
	if l.vouching.Load() > 0 && partition != directory.ID {
		return "waiting for a vouch that is under way"
	}
	// The layout is read last, since it may have changed with the answer that ended the wait.
	if known.GetVersion() < m.Layout().Partition(partition).GetPlaced() {
		return "waiting to be told of a newer layout"
	}
	return ""
}

// unheard lists the other nodes of the layout, and the seeds, that have yet to answer.
func (m *Member) unheard() (*api.Layout, []string) {
	layout, addrs := m.Layout(), slices.Clone(m.cfg.Seeds)
	for _, n := range layout.Nodes {
		if n.Id != m.ID {
			addrs = append(addrs, n.Addr)
		}
	}
	slices.Sort(addrs)
	return layout, slices.DeleteFunc(slices.Compact(addrs), func(addr string) bool {
		_, heard := m.lone.heard.Load(addr)
		return heard || addr == m.cfg.Addr
	})
}

// callUnheard compares layouts with the nodes that the directory waits for, for as long as it does.
func (m *Member) callUnheard(ctx context.Context) {
	for receive(ctx, m.lone.directoryWaits) {
		_, addrs := m.unheard()
		peers.Survey(addrs, func(addr string) bool {
			agrees := m.Gossip.Call(ctx, addr)
			if agrees {
				m.lone.heard.Store(addr, true)
			}
			return agrees
		})
		receive(ctx, time.After(askAgain))
	}
}

// confirmLayout asks the directory for its layout, once a replica waits for that.
func (m *Member) confirmLayout(ctx context.Context) {
	if receive(ctx, m.lone.anyWaits) {
		_ = m.confirm(ctx) // fails only when ctx ends
	}
}

func (m *Member) confirm(ctx context.Context) error {
	for pause := (driver.Backoff{}); !m.lone.current.Load(); {
		if err := m.tryToConfirm(ctx); err == nil {
			m.lone.current.Store(true)
		} else if pause.Wait(ctx) != nil {
			return err
		}
	}
	return nil
}

func (m *Member) tryToConfirm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
	defer cancel()
	// A lone node's own directory is no evidence. It may have started in a process that was killed before it came this far.
	if layout, err := m.FetchLayout(ctx); err != nil || len(layout.Nodes) > 1 && !m.lone.vouched.Load() {
		return err
	}
	return m.branch(ctx)
}

// branchAfterVouch begins a timeline once a directory that was vouched for has a leader. If the vouch has given up changes of
// the layout, those are then another history. Otherwise the silent nodes would bring them back, and undo what was written since.
func (m *Member) branchAfterVouch(ctx context.Context) {
	for receive(ctx, m.vouches) {
		for pause := (driver.Backoff{}); ; {
			asking, cancel := context.WithTimeout(ctx, peers.AskTime)
			err := m.branch(asking)
			cancel()
			if err == nil || pause.Wait(ctx) != nil {
				break
			}
		}
	}
}

func (m *Member) branch(ctx context.Context) error {
	layout, err := m.writer.Branch(ctx, m.mustBranch.Load())
	if err != nil {
		return err
	}
	m.SetLayout(layout)
	m.mustBranch.Store(false)
	return m.SaveLayout() // Otherwise, after a kill, the node would believe the other history.
}

// receive reports whether something came before ctx ended.
func receive[T any](ctx context.Context, from <-chan T) bool {
	select {
	case <-from:
		return true
	case <-ctx.Done():
		return false
	}
}
