package driver

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

func pushOne() *api.Command {
	return &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Push{Push: &api.Push{Queue: "q", Route: "r"}}}}}
}

func TestOnlyALeaderThatCommitsKeepsItsLinkWhileItRefuses(t *testing.T) {
	t.Parallel()
	for _, commits := range []bool{true, false} {
		withNodes(t, 3, Options{}, func(n *scriptedNodes) {
			refusal := &api.Error{Code: api.Code_CODE_OVERLOADED, LeaderCommits: commits}
			var refusing sync.WaitGroup
			defer refusing.Wait()
			n.set(func() {
				n.instead = func(conn *transport.Conn, call *api.Call) {
					refusing.Go(func() {
						time.Sleep(400 * time.Millisecond)
						_ = conn.Send(&api.Answer{Tag: call.Tag, Reply: refusal.Encoded()})
					})
				}
			})
			ctx, cancel := context.WithTimeout(n.t.Context(), 20*time.Second)
			defer cancel()
			_, _ = n.Do(ctx, pushOne())
			n.set(func() {
				if stayed := n.dials == 1; stayed != commits {
					t.Errorf("%d dials, where the leader commits: %v", n.dials, commits)
				}
			})
		})
	}
}

func TestCommandsInALineThatMovesAreSentOnce(t *testing.T) {
	t.Parallel()
	withNodes(t, 1, Options{}, func(n *scriptedNodes) {
		const commands = 100
		copies := 0
		n.set(func() {
			n.instead = func(conn *transport.Conn, call *api.Call) {
				copies++
				time.AfterFunc(time.Duration(copies)*100*time.Millisecond, func() {
					_ = conn.Send(&api.Answer{Tag: call.Tag, Partition: 1, Leader: 1, Index: 1})
				})
			}
		})
		var callers sync.WaitGroup
		for range commands {
			callers.Go(func() { _, _ = n.Do(n.t.Context(), pushOne()) })
		}
		callers.Wait()
		n.set(func() {
			if copies != commands {
				t.Errorf("%d commands were sent %d times", commands, copies)
			}
		})
	})
}

func TestPushesThatWaitKeepOutNoOtherRequestOfTheirClient(t *testing.T) {
	t.Parallel()
	withNodes(t, 1, Options{}, func(n *scriptedNodes) {
		n.set(func() { n.mute[1] = true })
		for range laneBytes / requestBytes {
			go func() { _, _ = n.Do(n.t.Context(), pushOne()) }()
		}
		time.Sleep(time.Second / 2)
		synctest.Wait()
		n.set(func() { n.mute[1] = false })
		if _, took := n.ask(1, api.Consistency_CONSISTENCY_LINEARIZABLE); took > sweepEvery {
			t.Errorf("a read took %v", took)
		}
	})
}
