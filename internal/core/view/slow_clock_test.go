package view_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// After a reboot, only two clocks answer. One shows an outage of a minute, and the other none. Either may be right.
func TestAKeyIsNotGoneByWhileOnlyOneOfTwoClocksShowsItsEnd(t *testing.T) {
	for name, end := range map[string]struct {
		jump, apart, wait int64
		exists            bool
	}{
		"the earlier clock was slow": {jump: 60_000, wait: 1},
		"the later clock was fast":   {wait: 1, exists: true},
		"no third clock answers":     {apart: 60_000, wait: 5000},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPartition(t)
			get := func(key string) *api.Reply {
				reply, _ := p.ask(query(&api.Get{Key: key}))
				return reply
			}
			p.do(effect(&api.Put{Key: "k", TtlMs: 5000}))
			p.do(effect(&api.Put{Key: "long", TtlMs: 600_000}))
			p.elect()
			p.at.Ceiling = p.at.Now + 60_000
			p.do(effect(&api.Put{Key: "new", TtlMs: 5000}))
			p.settle()
			try := func(e ...*api.Effect) *api.Reply { return p.send(&api.Command{Effects: e}) }
			scan, _ := p.ask(query(&api.Scan{}))
			create := effect(&api.Put{Key: "k", IfVersion: new(uint64)})
			absent := &api.Condition{Kind: &api.Condition_Key{Key: &api.KeyCondition{Key: "k", Version: new(uint64)}}}
			for _, got := range []*api.Reply{
				get("k"), scan, try(create), try(effect(&api.Put{Key: "k"}), create), try(effect(&api.Add{Key: "k", Delta: 1})),
				try(effect(&api.Delete{Key: "k"})), p.send(&api.Command{Conditions: []*api.Condition{absent}}),
			} {
				if got.Error.GetCode() != api.Code_CODE_UNAVAILABLE || !got.Error.ClocksDisagree {
					t.Errorf("the TTL may have ended 55 s ago, and the answer is %v", got)
				}
			}
			for _, key := range []string{"long", "new"} {
				if got := get(key); got.GetKey().GetVersion() == 0 {
					t.Errorf("the key %q lives by both clocks, and the answer is %v", key, got)
				}
			}

			p.at.Now += end.jump
			p.pass(end.wait)
			p.at.Ceiling = p.at.Now + end.apart
			p.do(effect(&api.Put{Key: "other"}))
			if got := get("k"); got.Error != nil || (got.GetKey().GetVersion() != 0) != end.exists {
				t.Errorf("in the end the answer is %v", got)
			}
		})
	}
}

// reboot begins a term whose leader has not seen the last one, and hears a clock that shows an outage.
func (p *partition) reboot(outageMs int64) {
	p.elect()
	p.at.Ceiling = p.at.Now + outageMs
	p.apply(new(viewpb.Entry))
}

func (p *partition) isUnsureOf(key string) bool {
	reply, _ := p.ask(query(&api.Get{Key: key}))
	return reply.Error.GetClocksDisagree()
}

func TestAnAddDoesNotHideThatItsKeysTTLIsFromBeforeAnOutage(t *testing.T) {
	p := newPartition(t)
	p.do(effect(&api.Add{Key: "k", Delta: 1, TtlMs: 90_000}))
	p.reboot(60_000)
	p.do(effect(&api.Add{Key: "k", Delta: 1}), effect(&api.Add{Key: "k", Delta: 1}))
	for end := p.at.Now + 30_000; p.at.Now < end; p.apply(new(viewpb.Entry)) { // A leader logs only the entries that are due.
		due, _ := p.NextDue()
		if due > p.at.Now+1000 {
			t.Fatalf("reads would go by one stamp for %d ms", due-p.at.Now)
		}
		p.pass(due - p.at.Now)
		p.at.Ceiling = p.at.Now + 60_000
	}
	p.flush()
	p.crash()
	if !p.isUnsureOf("k") {
		t.Error("the key is read after its TTL may have ended")
	}
}

func TestAFastClockHoldsUpNoKeyIfAllTimeWasCounted(t *testing.T) {
	for name, elect := range map[string]func(*partition){
		"the new leader saw the last entry": func(p *partition) {
			p.elect()
			p.at.Ceiling = p.at.Now + 60_000
			p.apply(&viewpb.Entry{CountedSinceTerm: p.term - 1})
		},
		"the clocks agreed on the outage": func(p *partition) { p.reboot(0) },
	} {
		p := newPartition(t)
		p.do(effect(&api.Put{Key: "k", TtlMs: 5000}))
		elect(p)
		p.at.Ceiling = p.at.Now + 60_000
		if p.settle(); p.isUnsureOf("k") {
			t.Errorf("the key is held up, though %s", name)
		}
		p.term += 2
		if p.apply(&viewpb.Entry{CountedSinceTerm: p.term - 1}); !p.isUnsureOf("k") {
			t.Errorf("after %s, a term that reached no view hides an outage", name)
		}
	}
}

func TestACommandThatTheClocksHeldUpIsJudgedAfresh(t *testing.T) {
	p := newPartition(t)
	p.do(effect(&api.Add{Key: "k", Delta: 1, TtlMs: 5000}))
	p.reboot(60_000)
	cmd := &api.Command{IdempotencyKey: "once", Effects: []*api.Effect{effect(&api.Add{Key: "k", Delta: 1})}}
	if got := p.send(cmd); !got.Error.GetClocksDisagree() {
		t.Fatalf("the first answer is %v", got)
	}
	p.at.Ceiling = 0
	for range 2 {
		if got := p.send(cmd); got.Error != nil || got.Results[0].GetAdd().Number != 2 {
			t.Errorf("a later answer is %v", got)
		}
	}
}

func TestAClaimBringsNoKeyThatMayHaveExpired(t *testing.T) {
	p := newPartition(t)
	p.do(effect(&api.Put{Key: "k", TtlMs: 5000}))
	p.reboot(60_000)
	lease := p.do(effect(&api.Renew{LeaseMs: 5000})).GetRenew().Lease
	claim := &api.Command{Effects: []*api.Effect{effect(&api.Claim{Lease: lease, Sources: []*api.Claim_Source{{Workflow: "w"}}})}}
	got := new(api.KeyValue)
	p.CompleteReplyWith(claim, api.Encode(p.send(claim)), func(_ *api.ClaimResult, keys view.KeyReader) { got = keys.Get("k") })
	if got != nil {
		t.Errorf("it brings %v", got)
	}
}
