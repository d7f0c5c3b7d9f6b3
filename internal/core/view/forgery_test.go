package view_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// The forger knows the job and its fencing token, and can replay the whole log but for the holder's session id.
func TestALiveLeaseCannotBeGuessed(t *testing.T) {
	pop := func(session string) (*partition, *api.Job) {
		p := newPartition(t)
		p.do(effect(&api.Push{Queue: "q"}))
		id := &api.RequestId{Session: sessionID(session), Number: 1, DoneBelow: 1, FirstSentMs: p.at.Now}
		return p, p.send(&api.Command{Id: id, Effects: []*api.Effect{effect(&api.Pop{Queue: "q"})}}).Results[0].GetPop().Jobs[0]
	}
	p, job := pop("holder")
	_, twin := pop("forger")
	for _, guess := range []string{twin.Lease, api.Lease(job.FencingToken, job.Id), api.Lease(0, job.Id)} {
		if reply := p.send(&api.Command{Effects: []*api.Effect{effect(&api.Ack{Lease: guess})}}); reply.Error.GetCode() != api.Code_CODE_LEASE_LOST {
			t.Fatalf("an ack with %q got %v", guess, reply)
		}
	}
	p.do(effect(&api.Ack{Lease: job.Lease}))
}
