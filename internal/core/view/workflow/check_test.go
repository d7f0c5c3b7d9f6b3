package workflow

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/core/view/state/statetest"
	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

func TestEachFieldOfARunHasARule(t *testing.T) {
	var named []string
	for _, rule := range slices.Concat(unstartedRules, runRules) {
		named = append(named, strings.Fields(rule.fields)...)
	}
	fields := new(pb.Run).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		name := string(fields.Get(i).Name())
		if !slices.Contains(named, name) {
			t.Errorf("no rule names %s: say in a check file what a run with it may have", name)
		}
		named = slices.DeleteFunc(named, func(other string) bool { return other == name })
	}
	if len(named) > 0 {
		t.Errorf("rules name fields that a run does not have: %v", named)
	}
}

// readyRun has been started and saved.
func readyRun(t *testing.T) *run {
	tx := statetest.New(t)
	tx.Format = format.Newest
	if _, err := Start(tx, &api.Start{RunId: "r", Workflow: "booking"}); err != nil {
		t.Fatal(err)
	}
	return load(tx, "r")
}

func TestAPlantedFaultBreaksItsRule(t *testing.T) {
	ready := func(*run) {}
	held := func(r *run) { r.Lease, r.Epoch, r.Begun, r.Wanted, r.Ticket = 1, 2, true, false, nil }
	waiting := func(r *run) {
		r.Begun, r.Wanted, r.Ticket = true, false, nil
		r.Open = []*pb.Open{{Step: &api.OpenStep{Place: new(api.Place), Kind: api.StepKind_STEP_KIND_WAIT, Signal: "s"}}}
	}
	ended := func(r *run) {
		r.Ending, r.Wanted, r.Ticket = &pb.Ending{Status: api.RunStatus_RUN_STATUS_COMPLETED}, false, nil
		r.EndedAtMs, r.ExpiresAtMs, r.ScheduledMs = 1, 2, 2
	}
	asking := []*viewpb.Permit{{Scope: &api.LimitScope{Workflow: "booking"}, Ask: 1}}
	for _, test := range []struct {
		phase, fault func(*run)
		claim        string
	}{
		{ready, func(r *run) { r.Workflow = "" }, "has not started"},
		{ready, func(r *run) { r.Ticket = nil }, "is in a line, or waits"},
		{ready, func(r *run) { r.pause(byOperator, failure(api.Failure_KIND_APPLICATION, "no")) }, "a run in a line"},
		{ready, func(r *run) { r.Revoked = true }, "only a hold is revoked"},
		{ready, func(r *run) { r.TriedBy = []uint64{1} }, "only a blocked run"},
		{ready, func(r *run) { r.Detached = true }, "only a child is detached"},
		{ready, func(r *run) { r.Heir = "fork" }, "a fork has taken over"},
		{ready, func(r *run) { r.OwedCompensation = owedFailed }, "is owed only after"},
		{ready, func(r *run) { r.MayHaveDiverged = true }, "repeats lost steps"},
		{held, func(r *run) { r.Paused = true }, "that of a paused run always is"},
		{held, func(r *run) { r.AwaitsChildren = true }, "a held run"},
		{held, func(r *run) { r.StandsAside, r.Permits = true, asking }, "held without room"},
		{held, func(r *run) { r.NeedsVersion = 1 }, "has the run's path"},
		{held, func(r *run) { r.HolderOpensCalls, r.tx.Format = true, 9 }, "format 9"},
		{waiting, func(r *run) { r.Open = nil }, "a step that home will end"},
		{waiting, func(r *run) { r.Open[0].Step.WakeAtMs = 5 }, "on an agenda"},
		{waiting, func(r *run) { r.Cancel = failure(api.Failure_KIND_CANCELED, "no") }, "once a cancel"},
		{waiting, func(r *run) { r.Open[0].Step.Place.Number = 1 }, "at its next place"},
		{waiting, func(r *run) { r.Open[0].Step.Overdue = true }, "overdue"},
		{waiting, func(r *run) { r.Open[0].Compensating = true }, "is undoing"},
		{waiting, func(r *run) { r.OwesRoom = true }, "owes its room"},
		{ended, func(r *run) { r.Permits = asking }, "keeps nothing"},
		{ended, func(r *run) { r.Wanted = true }, "nothing under way"},
		{ended, func(r *run) { r.ExpiresAtMs, r.ScheduledMs = 0, 0 }, "retention begins"},
	} {
		r := readyRun(t)
		if test.phase(r); r.brokenRule() != nil {
			t.Fatalf("%s: before the fault: %s", test.claim, r.brokenRule().claim)
		}
		if test.fault(r); r.brokenRule() == nil || !strings.Contains(r.brokenRule().claim, test.claim) {
			t.Errorf("%s: the broken rule is %v", test.claim, r.brokenRule())
		}
	}
}

func TestASaveChecksTheRulesOnlyInBuildsForTests(t *testing.T) {
	r := readyRun(t)
	defer func() {
		if cause := recover(); strings.Contains(fmt.Sprint(cause), "only a hold is revoked") != invariant.Costly {
			t.Errorf("with costly checks %v, the save has led to %v", invariant.Costly, cause)
		}
	}()
	r.Revoked = true
	r.save()
}

func TestTheRulesCountNoWorkAndAllocateNothing(t *testing.T) {
	r := readyRun(t)
	work := r.tx.Work()
	if allocations := testing.AllocsPerRun(1, r.check); allocations != 0 || r.tx.Work() != work {
		t.Errorf("%v allocations, and %d of work", allocations, r.tx.Work()-work)
	}
}
