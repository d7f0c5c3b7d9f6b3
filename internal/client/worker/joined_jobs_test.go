package worker

import (
	"slices"
	"testing"

	"keelson.dev/keelson/api"
)

func TestAJoinKeepsTheJobsOfTheForkingBranchBesideThoseOfItsArms(t *testing.T) {
	own, theirs := new(api.Job), new(api.Job)
	p := poppedJobs{jobs: []*api.Job{own}}
	if p.join([]*Branch{{popped: p}, {popped: poppedJobs{jobs: []*api.Job{theirs}}}}); !slices.Equal(p.jobs, []*api.Job{theirs, own}) {
		t.Errorf("%d of 2 jobs are extended", len(p.jobs))
	}
}
