package driver

import (
	"context"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

// Each request is the last on its link, so no later success speaks for that.
func TestASoundLinkIsNotLeftOverARequestThatEndedWithoutItsAnswer(t *testing.T) {
	for name, request := range map[string]func(context.Context, *Driver){
		"its caller has left": func(ctx context.Context, d *Driver) {
			ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
			defer cancel()
			_, _ = d.Ask(ctx, keyName{api.DefaultNamespace, "k"}.hintQuery())
		},
		"it has moved to the lease link": func(ctx context.Context, d *Driver) {
			d.ExtendEach(ctx, "", []*api.Job{{Lease: api.Lease(1, api.JobID(1, "r"))}}, 1000)
		},
	} {
		withNodes(t, 3, Options{}, func(n *scriptedNodes) {
			n.set(func() {
				n.instead = func(conn *transport.Conn, call *api.Call) {
					reply := api.Encode(&api.Reply{Results: []*api.Result{{}}})
					time.AfterFunc(400*time.Millisecond, func() { _ = conn.Send(&api.Answer{Tag: call.Tag, Partition: 3, Leader: 1, Index: 1, Reply: reply}) })
				}
			})
			main := n.paths.Load().main
			request(n.t.Context(), n.Driver)
			if time.Sleep(30 * time.Second); n.paths.Load().main != main {
				n.t.Errorf("%s: the link was left", name)
			}
		})
	}
}

func TestAnAnswerThatComesDuringASweepLeavesNoTrouble(t *testing.T) {
	near, far := transport.Pipe()
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	sound, lanes := &link{conn: near}, map[uint32]*lane{1: newLane(1, nil, false)}
	s, lane := &supervisor{Driver: new(Driver), main: sound, links: []*link{sound}, directLinks: newDirectLinks()}, lanes[1]
	s.routes.Store(&routes{layout: new(api.Layout), lanes: lanes})
	s.publish()
	for id := range uint32(500) { // These make the sweep long.
		lanes[id+2] = newLane(id+2, nil, false)
	}
	for range 100 {
		c, swept := &call{ended: make(chan answer, 1), patience: time.Hour}, make(chan bool)
		lane.beginAttempt(c, sound)
		go func() { swept <- s.sweep(1) }()
		for len(c.ended) == 0 {
			lane.abortAttempts(func(c *call) bool { return c.swept > 0 })
		}
		sound.noteOutcome(lane, true)
		if <-swept; sound.trouble.tick() > 0 {
			t.Fatal("a link that has answered all is in trouble")
		}
	}
}
