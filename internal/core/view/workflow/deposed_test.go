package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// The site's deposed leader logs a request, which succeeds there. The majority logs a rival's write first, and refuses it.
// Then the majority is lost, and the deposed leader is the heir.
func refusedButInDeposedLog(t *testing.T) (c *cluster, h *held, key string, attempt func() *api.Command, recoverSite func()) {
	return deposeSite(t, false)
}

// If asks is true, the heir asks home what it has heard, and may go on from before its last entry.
func deposeSite(t *testing.T, asks bool) (c *cluster, h *held, key string, attempt func() *api.Command, recoverSite func()) {
	c, _, h = story(t)
	gate, key := in(site, "gate"), in(site, "n")
	attempt = func() *api.Command {
		cmd := commit("remote", add(key))
		cmd.Conditions = []*api.Condition{wrap(new(api.Condition), &api.KeyCondition{Key: gate, Value: []byte("open")})}
		return cmd
	}
	c.do(&api.Put{Key: gate, Value: []byte("open")})
	h.step("0", attempt())
	request, majority := c.unsent(home, site), c.copyOf(site)
	confirmed, counter := c.copyOf(site), c.partitions[site].machine.Counter()
	c.receive(request)
	deposed, term := c.copyOf(site), c.term
	want(t, "overtaken too soon", c.heardAfter(term, counter), false)

	c.partitions[site].store, c.partitions[site].machine = majority, view.New(majority)
	c.term++
	c.do(&api.Put{Key: gate, Value: []byte("shut")})
	c.settle()
	c.pass(2 * second)
	c.settle()
	want(t, "refusal", c.ok(h.await("0")).GetStep().GetRefusal().GetCode(), api.Code_CODE_CONFLICT)

	return c, h, key, attempt, func() {
		if asks && c.heardAfter(term, counter) {
			deposed = confirmed
		}
		c.recoverFrom(site, deposed)
	}
}

// The heir's messages to home are slower than home's to it.
func TestAStepThatSucceededOnlyInADeposedLeadersLogIsNotAppliedTwice(t *testing.T) {
	for name, play := range map[string]func(c *cluster, again func()){
		"the next attempt arrives first":  func(c *cluster, again func()) { c.hearOfRecovery(); again(); c.carry(home, site) },
		"the two cross":                   func(c *cluster, again func()) { c.hearOfRecovery(); again(); c.carry(site, home) },
		"it was sent before the recovery": func(c *cluster, again func()) { again(); c.hearOfRecovery(); c.carry(home, site) },
	} {
		t.Run(name, func(t *testing.T) {
			c, h, key, attempt, recoverSite := refusedButInDeposedLog(t)
			recoverSite()
			play(c, func() { h.try("0", attempt()) })
			c.settle()
			want(t, "effect", c.value(key), "1")
			c.wantHistory(h.id(), "0:remote")
			c.wantStatus(h.id(), running)
		})
	}
}

func TestARunIsToldThatTheEffectsOfAStepWhichIsRecordedAsFailedAreBack(t *testing.T) {
	c, h, _, _, recoverSite := refusedButInDeposedLog(t)
	failed := commit("remote")
	failed.Step.Failure = &api.Failure{Message: "the gate is shut"}
	h.step("0", failed)
	recoverSite()
	c.hearOfRecovery()
	c.settle()
	c.wantPausedOver(h.id(), "go on past the step")
}

// The second attempt is applied and recorded before the recovery. Home's marks then tell the heir to drop its last entry.
func TestAStepThatIsTriedAgainAtAnotherSiteIsNotAppliedTwice(t *testing.T) {
	c, h, first, _, recoverSite := deposeSite(t, true)
	second := in(third, "n")
	h.step("0", commit("remote", add(second)))
	c.settle()
	recoverSite()
	c.hearOfRecovery()
	c.settle()
	want(t, "the effects of both attempts", c.value(first)+c.value(second), "1")
	c.wantStatus(h.id(), running)
	// The lost majority's terms say nothing at a later recovery, even to an heir whose own are lower.
	want(t, "overtaken again", c.heardAfter(0, c.partitions[site].machine.Counter()), false)
}

func (c *cluster) heardAfter(term, counter uint64) bool {
	return isOvertakenAt(c.partitions[home].machine, view.Standpoint{Partition: c.partitions[site].config.Partition, Term: term, Counter: counter})
}

// If no survivor has heard from the majority, as when home has lost entries too, both attempts have effects. At least nobody must miss that.
func TestARunIsPausedIfItsStepHasEffectsAtTwoSites(t *testing.T) {
	c, h, _, _, recoverSite := refusedButInDeposedLog(t)
	h.try("0", commit("remote", add(in(third, "n"))))
	c.settle()
	recoverSite()
	c.hearOfRecovery()
	c.settle()
	c.wantPausedOver(h.id(), "go on past the step")
}

func TestAStepThatGoesElsewhereAfterARecoveryWaitsForItsFormerSite(t *testing.T) {
	for name, p := range map[string]int{"to a third partition": third, "to its home": home} {
		second := in(p, "n")
		t.Run(name+", and the first attempt is back", func(t *testing.T) {
			c, h, first, _, recoverSite := refusedButInDeposedLog(t)
			recoverSite()
			c.hearOfRecovery()
			h.try("0", commit("remote", add(second)))
			c.carry(home, third)
			c.settle()
			want(t, "the effects of both attempts", c.value(first)+"/"+c.value(second), "1/")
			c.wantHistory(h.id(), "0:remote")
			c.wantStatus(h.id(), running)
		})
		t.Run(name+", and the refusal stands", func(t *testing.T) {
			c, h, first, _, _ := refusedButInDeposedLog(t)
			c.survivor(site)()
			h.step("0", commit("remote", add(second)))
			c.settle()
			want(t, "refusal", c.ok(h.await("0")).GetStep().GetRefusal().GetCode(), api.Code_CODE_CONFLICT)
			h.step("0", commit("remote", add(second)))
			c.settle()
			want(t, "the effects of both attempts", c.value(first)+"/"+c.value(second), "/1")
			c.wantHistory(h.id(), "0:remote")
			c.wantStatus(h.id(), running)
		})
	}
}

// The majority's refusal comes under the id of a half that was split off in the lost time. The split cannot be of an earlier term
// than the heir's last entry: see TestALeaderLogsNoProposalWhileAnEarlierLeadersEntryCanStillBeCommitted.
func TestAStepThatALostHalfHasRefusedIsNotAppliedTwice(t *testing.T) {
	c, _, h := story(t)
	gate, first, again := in(site, "gate"), in(site, "n"), in(third, "n")
	attempt := commit("remote", add(first))
	attempt.Conditions = []*api.Condition{wrap(new(api.Condition), &api.KeyCondition{Key: gate, Value: []byte("open")})}
	c.do(&api.Put{Key: gate, Value: []byte("open")})
	h.step("0", attempt)
	majority, confirmed, counter := c.copyOf(site), c.copyOf(site), c.partitions[site].machine.Counter()
	c.term += 2
	c.receive(c.unsent(home, site))
	heir, term := c.copyOf(site), c.term

	c.partitions[site].store, c.partitions[site].machine = majority, view.New(majority)
	c.term = term + 1
	whole := c.partitions[site].config
	whole.Slot++ // The lower half keeps one slot, which nobody uses.
	c.apply(site, &viewpb.Entry{Split: &viewpb.Split{Partition: 99, Slot: whole.Slot, SlotEnd: whole.SlotEnd}})
	c.term = term + 2
	c.apply(site, &viewpb.Entry{Config: &viewpb.Config{LayoutVersion: 1, Partition: 99, ClusterId: whole.ClusterId}}) // It goes on as the new half.
	c.do(&api.Put{Key: gate, Value: []byte("shut")})
	c.carry(home, site)
	c.pass(2 * second)
	c.receive(c.unsent(site, home))
	want(t, "refusal", c.ok(h.await("0")).GetStep().GetRefusal().GetCode(), api.Code_CODE_CONFLICT)
	h.step("0", commit("remote", add(again)))
	c.carry(home, third)
	c.carry(third, home)

	if c.heardAfter(term, counter) {
		heir = confirmed
	}
	c.recoverFrom(site, heir)
	c.hearOfRecovery()
	c.settle()
	want(t, "the effects of both attempts", c.value(first)+c.value(again), "1")
}

// An heir whose log ends in the term of the split has only lagged, and all of its entries may have been acknowledged.
func TestTheTermsOfANewHalfDoNotOvertakeTheOldOnesHeir(t *testing.T) {
	c, _, h := story(t)
	c.do(&api.Put{Key: in(site, "k")})
	c.term++
	h.step("0", commit("remote", add(in(site, "n"))))
	whole, term, counter := c.partitions[site].config, c.term, c.partitions[site].machine.Counter()
	whole.Slot++
	c.apply(site, &viewpb.Entry{Split: &viewpb.Split{Partition: 99, Slot: whole.Slot, SlotEnd: whole.SlotEnd}})
	c.term += 2
	c.apply(site, &viewpb.Entry{Config: &viewpb.Config{LayoutVersion: 1, Partition: 99, ClusterId: whole.ClusterId}})
	c.carry(home, site)
	c.pass(2 * second)
	c.receive(c.unsent(site, home))
	want(t, "the new half was heard", isOvertakenAt(c.partitions[home].machine, view.Standpoint{Partition: 99, Term: term, Counter: counter}), true)
	want(t, "overtaken in the split's term", c.heardAfter(term, counter), false)
	want(t, "overtaken in the term before", c.heardAfter(term-1, counter), true)
	want(t, "overtaken with a counter past the split's", c.heardAfter(term-1, c.partitions[site].machine.Counter()), false)
}

func isOvertakenAt(m *view.Machine, at view.Standpoint) bool {
	found := view.Overtaken{}
	m.HeardAfter(view.Standpoints{at.Partition: {at}}, found)
	return found[at]
}
