package worker

import (
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

// play notes steps such as "pop:a call ack:a".
func (p *poppedJobs) play(steps string) {
	for step := range strings.FieldsSeq(steps) {
		kind, job, _ := strings.Cut(step, ":")
		if kind == "call" {
			p.note(&api.Event{Kind: api.StepKind_STEP_KIND_CALL})
		} else {
			p.note(&api.Event{Effects: []*api.EffectRecord{{Kind: kind, Name: job, Jobs: []*api.Job{{Lease: job}}}}})
		}
	}
}

func TestAJoinKeepsTheJobsOfTheForkingBranchBesideThoseOfItsArms(t *testing.T) {
	for _, tc := range []struct {
		before, parallels, extended string
		checked                     bool
	}{
		{"pop:own", "|pop:a", "a own", true},
		{"pop:own", "ack:own pop:a", "a own", false},
		{"pop:own", "call|pop:a", "a own", false},
		{"pop:own", "put pop:a", "a own", false},
		{"pop:own", "pop:a; pop:b", "b (a) own", true},
		{"", "pop:a|pop:b; call; pop:c", "c", true},
		{"", "pop:a; pop:b call ack:b", "", false},
		{"", "pop:a call|pop:b", "(a) b", true},
		{"", "pop:a call; pop:b call", "(b)", true},
	} {
		forker := &step{Branch: &Branch{run: new(run)}}
		forker.popped.play(tc.before)
		for parallel := range strings.SplitSeq(tc.parallels, ";") {
			var arms []*Branch
			for steps := range strings.SplitSeq(parallel, "|") {
				arms = append(arms, &Branch{popped: forker.jobsForArms()})
				arms[len(arms)-1].popped.play(steps)
			}
			forker.popped.join(arms)
		}
		var leases []string
		for _, job := range forker.popped.jobs {
			leases = append(leases, map[bool]string{false: job.Lease, true: "(" + job.Lease + ")"}[slices.Contains(forker.popped.left, job)])
		}
		if checked := len(leases) > 0 && !forker.popped.passedOn; strings.Join(leases, " ") != tc.extended || checked != tc.checked {
			t.Errorf("%+v: it extends %q, and its check of the next call is %v", tc, leases, checked)
		}
	}
}

func TestAJobThatWasLeftHidesNoOthersLoss(t *testing.T) {
	needed, left := &api.Job{Id: "needed"}, &api.Job{Id: "left"}
	for _, jobs := range [][]*api.Job{{needed, left}, {left, needed}} {
		p := poppedJobs{jobs: jobs, left: []*api.Job{left}}
		if p.noteExtension(nil, jobs); p.ranOut != needed {
			t.Errorf("of %v, the lost job is %v", jobs, p.ranOut)
		}
	}
}
