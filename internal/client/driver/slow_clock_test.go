package driver_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A client that learned of its slow clock only from the refusal of a write could not begin again once a copy had gone unanswered.
func TestAClientWithASlowClockLearnsTheOutcomeOfItsFirstWrite(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) {
		cfg.Now = func() time.Time { return time.Now().Add(time.Hour) }
	}})
	lost := false
	c := connect(t, &tap{onAnswer: func(r *request, _ *api.Answer) bool {
		if lost {
			return true
		}
		lost = true
		r.hangUp()
		return false
	}}, cluster.Addrs...)
	if _, err := c.Do(c.ctx, increment("n")); err != nil {
		t.Fatal(err)
	}
}

// Its clock leaves it ten seconds of the retry window.
func TestAClientWithASlowClockHasTheWholeRetryWindow(t *testing.T) {
	const slow = api.RetryWindow - 10*time.Second
	cluster := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) {
		cfg.Now = func() time.Time { return time.Now().Add(slow) }
	}})
	var applied *api.RequestId
	c := connect(t, &tap{onAnswer: func(r *request, _ *api.Answer) bool {
		applied = cmp.Or(r.command.Id, applied)
		return true
	}}, cluster.Addrs...)
	began := time.Now().Add(slow)
	if n := c.do(increment("n")).GetAdd().Number; n != 1 {
		t.Fatalf("the number is %d", n)
	}
	if sent := time.UnixMilli(applied.FirstSentMs); began.Sub(sent) > time.Minute {
		t.Fatalf("it was sent at %v, and says %v", began, sent)
	}
}

// The greeting agrees with its clock, which shows nothing, since it is the same one.
func TestANodesOwnClientChecksItsClockBeforeItsFirstWrite(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{})
	var sent []int64
	p := &tap{onCall: func(r *request) *api.Error {
		if id := r.command.Id; id != nil {
			sent = append(sent, id.FirstSentMs)
		}
		return nil
	}}
	d, err := driver.Connect(t.Context(), driver.Options{Addrs: cluster.Addrs, Dial: p.dial, DoubtClock: true})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	for range 2 {
		client{d, t, t.Context()}.do(increment("n"))
	}
	p.locked(func() {
		if sent = slices.Compact(sent); sent[0] != 1 || slices.Contains(sent[1:], 1) {
			t.Errorf("only the first command should ask for the time, and they were sent at %v", sent)
		}
	})
}

// The partition's time may yet jump to the true one, and a client that had followed it back would then have a slow clock.
func TestAClientDoesNotFollowATimeThatTrails(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) {
		cfg.Now = func() time.Time { return time.Now().Add(-api.RetryWindow) }
	}})
	var sentMs int64
	p := &tap{onCall: func(r *request) *api.Error {
		sentMs = max(sentMs, r.command.Id.GetFirstSentMs())
		return nil
	}}
	began := time.Now()
	connect(t, p, cluster.Addrs...).do(increment("n"))
	p.locked(func() {
		if sent := time.UnixMilli(sentMs); began.Sub(sent) > time.Minute {
			t.Errorf("it was sent at %v, and says %v", began, sent)
		}
	})
}

// After a loss, a command that says it is from the future counts as a repeat, and its run is paused.
func TestAClientTakesOffASmallLeadOfItsClock(t *testing.T) {
	nodeTime := func() time.Time { return time.Now().Add(-5 * time.Second) }
	cluster := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) { cfg.Now = nodeTime }})
	var lead time.Duration
	p := &tap{onCall: func(r *request) *api.Error {
		lead = time.UnixMilli(r.command.Id.GetFirstSentMs()).Sub(nodeTime())
		return nil
	}}
	began := time.Now()
	c := connect(t, p, cluster.Addrs...)
	unsure := time.Since(began) + 10*time.Millisecond
	c.do(increment("n"))
	p.locked(func() {
		if lead > unsure {
			t.Errorf("the command is %v ahead, and the greeting can have been only %v late", lead, unsure)
		}
	})
}
