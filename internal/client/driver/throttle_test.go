package driver

import (
	"context"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

var busy = &api.Error{Code: api.Code_CODE_OVERLOADED, Message: "busy", LeaderCommits: true}

// paceAt plays a leader that lets one command in for each gap, and refuses those that it has held for 400 ms.
func (n *scriptedNodes) paceAt(gap time.Duration, copies *int) {
	var next time.Time
	n.set(func() {
		n.instead = func(conn *transport.Conn, call *api.Call) {
			*copies++
			wait, answer := max(time.Until(next), 0)+gap, &api.Answer{Tag: call.Tag, Partition: 1, Leader: 1}
			if hold := 400 * time.Millisecond; wait > hold {
				wait, answer.Reply = hold, busy.Encoded()
			} else {
				next, answer.Index, answer.Reply = time.Now().Add(wait), 1, api.Encode(&api.Reply{Results: []*api.Result{{}}})
			}
			time.AfterFunc(wait, func() { _ = conn.Send(answer) })
		}
	})
}

func TestABacklogWaitsInTheClientAndLeavesItAtTheLeadersPace(t *testing.T) {
	t.Parallel()
	for _, shared := range []bool{false, true} {
		withNodes(t, 1, Options{Shared: shared}, func(n *scriptedNodes) {
			const commands, gap = 2000, 10 * time.Millisecond
			copies, began := 0, time.Now()
			n.paceAt(gap, &copies)
			var callers sync.WaitGroup
			for range commands {
				callers.Go(func() {
					if _, err := n.Do(n.t.Context(), pushOne()); err != nil {
						t.Error(err)
					}
				})
			}
			callers.Wait()
			n.set(func() {
				if took := time.Since(began); copies > 3*commands || took > commands*gap*11/10 {
					t.Errorf("%d commands were sent %d times, in %v", commands, copies, took)
				}
			})
			if left := len(n.lane(0).throttles.byBacklog) + len(n.lane(api.Slots-1).throttles.byBacklog); left > 0 {
				t.Errorf("%d throttles are left", left)
			}
		})
	}
}

func TestACommandThatIsGivenUpInLineWasOverloadedAndNotApplied(t *testing.T) {
	t.Parallel()
	withNodes(t, 1, Options{}, func(n *scriptedNodes) {
		n.paceAt(time.Hour, new(int))
		ctx, cancel := context.WithCancel(n.t.Context())
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() { _, _ = n.Do(ctx, pushOne()) })
		}
		time.Sleep(time.Second)
		brief, stop := context.WithTimeout(ctx, time.Second)
		defer stop()
		if _, err := n.Do(brief, pushOne()); Refusal(err).GetCode() != api.Code_CODE_OVERLOADED || Refusal(err).OutcomeUnknown {
			t.Errorf("got %v", Refusal(err))
		}
		cancel()
		callers.Wait()
		time.Sleep(time.Second) // for the last refusals
	})
}
