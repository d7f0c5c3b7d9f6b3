package keelson

import (
	"errors"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func TestAJobThatIsGivenBackAfterItsLeaseGetsItsAttemptBackOnce(t *testing.T) {
	cluster, client := newTestClient(t)
	ctx, jobs := t.Context(), NewQueue[int]("jobs")
	_, pushed := jobs.Push(ctx, client, 1, PushOptions{Route: "depot", MaxAttempts: 1})
	pop := &api.Effect{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: "jobs", Route: "depot", LeaseMs: 1}}}
	reply, popped := client.do(ctx, &api.Command{Effects: []*api.Effect{pop}})
	if err := errors.Join(pushed, popped); err != nil {
		t.Fatal(err)
	}
	cluster.Await("the job to die", func() bool {
		info, _ := jobs.Describe(ctx, client)
		return info.Dead == 1
	})
	lease := reply.Results[0].GetPop().Jobs[0].Lease
	if err := client.driver.GiveBackAndWait(ctx, client.namespace, lease); err != nil {
		t.Fatal(err)
	}
	if client.driver.GiveBackAndWait(ctx, client.namespace, lease) == nil {
		t.Error("the job was given back twice")
	}
	if job, err := jobs.Pop(ctx, client, PopOptions{Lease: time.Hour}); err != nil || job.Attempt != 1 {
		t.Errorf("the next pop has the attempt %d, and the error %v", job.Attempt, err)
	}
}
