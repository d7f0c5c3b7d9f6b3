package hosting

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/beat"
	"keelson.dev/keelson/internal/node/gateway"
)

func TestABusyLeaderFollowsTheClockAnswersReadsAtOnceAndLeavesWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const beats, burstsPerBeat = 16, 4
		g := startGroup(t, 3, 0)
		leader := g.leader()
		clock := &leader.cfg.Gateway.Clock
		front := gateway.New(1, leader.layout.Load(), func(ctx context.Context, _ uint32, to gateway.Target) (gateway.Link, error) {
			link := leader.cfg.Gateway.NewLocal()
			return link, leader.Link(ctx, to, func() (gateway.ReplicaEnd, error) { return link, nil })
		})
		defer front.Close()
		put := func(keys int) {
			for range keys {
				g.commands++
				cmd := &api.Command{
					Namespace: "test",
					Id:        &api.RequestId{Session: make([]byte, api.SessionBytes), Number: g.commands, FirstSentMs: time.Now().UnixMilli()},
					Effects:   []*api.Effect{{Kind: &api.Effect_Put{Put: &api.Put{Key: fmt.Sprint(g.commands)}}}},
				}
				if err := cmd.Address(nil); err != nil {
					t.Fatal(err)
				}
				front.Forward(g, []*api.Call{{Tag: g.commands, Slot: cmd.Slot, Command: api.Encode(cmd), Direct: true}})
			}
		}

		before, random := leader.Vitals(t.Context()).Applied, rand.New(rand.NewPCG(1, 2))
		put(1)
		put(90) // There are more callers than any later entry has.
		for range beats * burstsPerBeat {
			time.Sleep(beat.Interval / burstsPerBeat)
			put(5 + random.IntN(3))
		}
		if entries := leader.Vitals(t.Context()).Applied - before; !clock.IsFollowedBy(1) || entries > beats+beats/2 {
			t.Errorf("it made %d entries in %d beats, and follows the clock: %v", entries, beats, clock.IsFollowedBy(1))
		}

		synctest.Wait()
		answered := len(g.answers)
		get := &api.Query{Namespace: "test", Consistency: api.Consistency_CONSISTENCY_HINT, Kind: &api.Query_Get{Get: &api.Get{Key: "1"}}}
		front.Forward(g, []*api.Call{{Tag: 1, Query: api.Encode(get), Direct: true}})
		if synctest.Wait(); len(g.answers) != answered+1 {
			t.Errorf("a read has brought %d answers before the next beat", len(g.answers)-answered)
		}

		if time.Sleep(8 * beat.Interval); clock.IsFollowedBy(1) || len(g.answers) != int(g.commands)+1 {
			t.Errorf("%d of %d calls are answered, and it follows the clock: %v", len(g.answers), g.commands+1, clock.IsFollowedBy(1))
		}
	})
}
