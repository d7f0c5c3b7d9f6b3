package remote_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// Attempts that cannot begin would keep each other going, and their run with them.
func TestAJammedProcessGetsNoAttemptUntilItsRunHasLeftOrTheJamHasEnded(t *testing.T) {
	t.Parallel()
	for name, siblingHasBegun := range map[string]bool{"the run leaves": false, "it goes on beside a call": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startProcess(t, 1<<30)
			p.start("r")
			var main uint64
			var attempts []uint64
			evicted := false
			serve := func(done func() bool) {
				p.serveUntil(done, func(tag uint64, message *api.ToWorker) {
					switch begin := message.GetBegin(); {
					case begin != nil && main == 0:
						main = tag
						p.say(tag, step(&api.RemoteStep{Kind: api.StepKind_STEP_KIND_JOIN, Arms: 2}))
					case begin.GetParent() != 0:
						p.say(tag, step(&api.RemoteStep{Kind: api.StepKind_STEP_KIND_CALL, Movable: true}))
					case message.GetAttempt() != nil:
						attempts = append(attempts, tag)
					case message.GetEvict() && tag == main:
						evicted = true
					}
				})
			}
			late := &api.FromWorker{Kind: &api.FromWorker_Result{Result: &api.RemoteResult{Late: true}}}
			serve(func() bool { return len(attempts) == 2 })
			p.say(0, &api.FromWorker{Kind: &api.FromWorker_Ping{Ping: &api.RemotePing{BlockedMs: 60_000}}})
			p.say(attempts[0], late)
			pauses := 0
			if serve(func() bool { pauses++; return pauses > 10 }); len(attempts) > 2 || evicted {
				t.Fatalf("during the jam there have been the attempts %v, and whether the run has left is %v", attempts, evicted)
			}
			if siblingHasBegun {
				p.say(0, &api.FromWorker{Kind: &api.FromWorker_Ping{Ping: new(api.RemotePing)}})
				serve(func() bool { return len(attempts) > 2 })
				return
			}
			p.say(attempts[1], late)
			serve(func() bool {
				p.say(0, &api.FromWorker{Kind: &api.FromWorker_Ping{Ping: &api.RemotePing{BlockedMs: 60_000}}})
				return evicted
			})
		})
	}
}
