package worker

import (
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

// play notes steps such as "pop:a call ack:a". With "lapse:a", an extension finds that a lease has run out.
// With "told:a", an ack of that job is refused. "pop:a+b" pops two jobs. "a~" is a later lease of the job a.
func (b *Branch) play(steps string) {
	p := &b.popped
	for step := range strings.FieldsSeq(steps) {
		switch kind, job, _ := strings.Cut(step, ":"); kind {
		case "call":
			p.note(&api.Event{Kind: api.StepKind_STEP_KIND_CALL})
		case "told":
			p.note(&api.Event{Failure: api.Errorf(api.Code_CODE_LEASE_LOST, "the lease %q is not live", job+"@r").AsFailure()})
		case "lose":
			b.lostRace = true
		case "lapse":
			p.noteExtension(p.live(), slices.DeleteFunc(p.live(), func(j *api.Job) bool { return j.Lease != job }), 0)
		default:
			event := new(api.Event)
			for job := range strings.SplitSeq(job, "+") {
				jobs := []*api.Job{{Id: strings.TrimSuffix(job, "~"), Lease: job, FencingToken: uint64(len(job))}}
				event.Effects = append(event.Effects, &api.EffectRecord{Kind: kind, Name: job, Jobs: jobs})
			}
			p.note(event)
		}
	}
}

// sdk/typescript/test/joined-jobs.test.ts has the same cases.
func TestAPoppedJobIsHeldUntilItIsAckedOrReleased(t *testing.T) {
	// ifRunOut are the jobs that fail the next call if their leases have run out, and ifAcked those that do if somebody has acked them.
	for _, tc := range []struct{ before, parallels, ifRunOut, ifAcked string }{
		{"pop:a pop:b", "", "a b", "a b"},
		{"pop:a call pop:b", "", "a b", "b"},
		{"pop:a put", "", "a", ""},
		{"pop:a pop:b release:a add", "", "b", "b"},
		{"pop:a told:a", "", "", ""},
		{"pop:a told:a pop:b", "", "b", "b"},
		{"pop:a pop:b told:b pop:c", "", "a c", "a c"},
		{"pop:a+b pop:c told:b", "", "a c", "a c"},
		{"pop:a+b told:b pop:c", "", "c", "c"},
		{"pop:own", "pop:a told:a|", "own", "own"},
		{"pop:own", "told:own|", "", ""},
		{"pop:own", "told:own lose|", "own", "own"},
		{"pop:own", "told:own pop:a lose|", "own", "own"},
		{"pop:own", "told:own pop:a|", "a", "a"},
		{"pop:a+b pop:a~", "", "b a~", "b a~"},
		{"pop:own", "pop:own~|", "own~", "own~"},
		{"pop:own", "pop:own~ lose|", "own", "own"},
		{"", "pop:a~|pop:a", "a~", "a~"},
		{"pop:own", "|pop:a", "own a", "own a"},
		{"pop:own", "ack:own pop:a", "a", "a"},
		{"pop:own", "call|pop:a", "own a", "a"},
		{"pop:own call", "pop:a", "own a", "a"},
		{"pop:own", "put pop:a", "own a", "a"},
		{"pop:own", "pop:a; pop:b", "own a b", "own a b"},
		{"pop:own", "lapse:own call|", "own", "own"},
		{"", "pop:a lapse:a call|", "a", "a"},
		{"", "pop:a|pop:b; call; pop:c", "a b c", "c"},
		{"", "pop:a; pop:b call ack:b", "a", ""},
		{"", "pop:a call|pop:b", "a b", "b"},
		{"", "pop:a call; pop:b call", "a b", ""},
		{"", "pop:a lose|pop:b", "b", "b"},
	} {
		forker := &step{Branch: &Branch{run: &run{Activation: new(api.Activation)}}}
		forker.play(tc.before)
		for parallel := range strings.SplitSeq(tc.parallels, ";") {
			var arms []*Branch
			popped := forker.jobsForArms()
			for steps := range strings.SplitSeq(parallel, "|") {
				arms = append(arms, &Branch{popped: popped})
				arms[len(arms)-1].play(steps)
			}
			forker.popped.join(arms)
		}
		failing := func(ranOut []*api.Job) string {
			p, leases := forker.popped, []string{}
			for _, job := range append(p.noteExtension(nil, ranOut, 0), p.jobs...) {
				if forker.mustDoWithout(job) {
					leases = append(leases, job.Lease)
				}
			}
			return strings.Join(leases, " ")
		}
		if ifRunOut, ifAcked := failing(forker.popped.live()), failing(nil); ifRunOut != tc.ifRunOut || ifAcked != tc.ifAcked {
			t.Errorf("%+v: it is %q and %q", tc, ifRunOut, ifAcked)
		}
	}
}
