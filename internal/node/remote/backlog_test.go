package remote

import (
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func TestAProcessBehindABacklogGetsNoRunAndIsNotTimed(t *testing.T) {
	w := New(t.Context(), Link{Silence: func() time.Duration { return 0 }})
	main, claim := &branch{port: &port{worker: w, tag: 1}, main: 1}, &api.Effect{Kind: &api.Effect_Claim{Claim: new(api.Claim)}}
	if w.notePing(new(api.RemotePing)); w.maySend(claim, 0) {
		t.Error("a run may get ahead of the first echo")
	}
	w.echoed.Store(true)
	const now = time.Minute
	for heard, backlog := range map[time.Duration]bool{0: false, now - quietTime: false, now - 10*time.Second: true} {
		jam := *w.jam.Load()
		w.notePing(&api.RemotePing{ClockUs: now.Microseconds(), HeardUs: heard.Microseconds()})
		if told := jam != *w.jam.Load(); w.maySend(claim, 0) == backlog || main.isKeptWaiting() != backlog || told != backlog {
			t.Errorf("with the echo of %v at %v, whether there is a backlog must be %v", heard, now, backlog)
		}
	}
}
