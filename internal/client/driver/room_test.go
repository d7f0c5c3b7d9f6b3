package driver_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

// someUID lets an await wait from its first query on.
const someUID = "0123456789abcdef0123456789abcdef"

// Callers who await runs take all of their room, and never give it back. What would end their wait must still be sent.
func TestWaitingRequestsDoNotKeepOutThoseOfAnotherPurpose(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Partitions: 1, Configure: nodetest.InMemory})
	full, awaits := make(chan struct{}), 0
	c := connect(t, &tap{onCall: func(r *request) *api.Error {
		if r.query.GetDescribeRun() == nil {
			return api.Errorf(api.Code_CODE_DENIED, "it has arrived")
		}
		if awaits++; awaits == driver.RoomForWaits {
			close(full)
		}
		return nil
	}, onAnswer: func(*request, *api.Answer) bool { return false }}, cluster.Addrs...)

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	for range driver.RoomForWaits {
		callers.Go(func() { _, _ = c.AwaitRun(ctx, "", "r", someUID) })
	}
	select {
	case <-full:
	case <-ctx.Done():
		t.Fatal("the waits were not sent")
	}

	claim := &api.Claim{Lease: 1, OpensCalls: true, Limit: 1, Sources: []*api.Claim_Source{{Workflow: "w"}}}
	_, claimErr := c.Do(ctx, &api.Command{WaitMs: 1000, Effects: []*api.Effect{{Kind: &api.Effect_Claim{Claim: claim}}}})
	_, popErr := c.Pop(ctx, "", &api.Pop{Queue: "q", Limit: 1}, time.Second)
	_, readErr := c.Ask(ctx, &api.Query{WaitMs: 1000, Kind: &api.Query_Read{Read: &api.Read{Stream: "s"}}})
	for _, err := range []error{claimErr, popErr, readErr} {
		if driver.Refusal(err).GetCode() != api.Code_CODE_DENIED {
			t.Errorf("it was not sent: %v", err)
		}
	}
}

// As many callers as there is room for await a run that never ends.
func TestAWaitIsNotKeptOutByOthersOfItsPurpose(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Partitions: 1, Configure: nodetest.InMemory})
	for name, shared := range map[string]bool{"one client's": false, "a node's": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			var callers sync.WaitGroup
			defer callers.Wait()
			defer cancel()
			full, awaits := make(chan struct{}), 0
			crowded := &tap{onCall: func(r *request) *api.Error {
				if r.query.GetDescribeRun().GetRunId() == "other" {
					return api.Errorf(api.Code_CODE_DENIED, "it has arrived, with a wait of %d ms", r.query.WaitMs)
				}
				if awaits++; awaits == driver.RoomForWaits {
					close(full)
				}
				return nil
			}, onAnswer: func(*request, *api.Answer) bool { return false }}
			d, err := driver.Connect(ctx, driver.Options{Addrs: cluster.Addrs, Dial: crowded.dial, Shared: shared})
			if err != nil {
				t.Fatal(err)
			}
			defer d.Close()
			for range driver.RoomForWaits {
				callers.Go(func() { _, _ = d.AwaitRun(ctx, "", "r", someUID) })
			}
			select {
			case <-full:
			case <-ctx.Done():
				t.Fatal("the waits were not sent")
			}

			// A node's client has asked for one whole wait, and must not be told "nothing yet" before its end.
			want := map[bool]string{false: "it has arrived, with a wait of 0 ms", true: "it has arrived, with a wait of 30000 ms"}[shared]
			if _, err := d.AwaitRun(ctx, "", "other", someUID); driver.Refusal(err).GetMessage() != want {
				t.Errorf("got %v, want %q", err, want)
			}
		})
	}
}

func TestWritesDoNotKeepOutWhatKeepsOrEndsALease(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Partitions: 1, Configure: nodetest.InMemory})
	c := connect(t, &tap{onCall: func(*request) *api.Error { return api.Errorf(api.Code_CODE_DENIED, "it has arrived") }}, cluster.Addrs...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	pop := &api.Pop{Queue: "q", Limit: 1}
	direct := connect(t, &tap{}, cluster.Addrs...)
	if _, err := direct.Do(ctx, &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Push{Push: &api.Push{Queue: "q"}}}}}); err != nil {
		t.Fatal(err)
	}
	jobs, err := direct.Pop(ctx, "", pop, time.Minute)
	if len(jobs) != 1 {
		t.Fatal(jobs, err)
	}
	c.FillRoomForAnswers()
	for _, effect := range []*api.Effect{
		{Kind: &api.Effect_Extend{Extend: &api.Extend{Lease: jobs[0].Lease}}},
		{Kind: &api.Effect_Ack{Ack: &api.Ack{Lease: jobs[0].Lease}}},
		{Kind: &api.Effect_Release{Release: &api.Release{Lease: jobs[0].Lease}}},
		{Kind: &api.Effect_SyncGroup{SyncGroup: &api.SyncGroup{Group: "g", Member: "m"}}},
	} {
		if _, err := c.Do(ctx, &api.Command{Effects: []*api.Effect{effect}}); driver.Refusal(err).GetCode() != api.Code_CODE_DENIED {
			t.Errorf("%v was not sent: %v", effect, err)
		}
	}
}

// noRoom has no memory for anything.
type noRoom struct{ driver.ReplyRoom }

func (noRoom) Spread(context.Context, int) error {
	return api.Errorf(api.Code_CODE_OVERLOADED, "there is no room")
}

func TestWhatARequestMultipliesIsJudgedFirst(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Partitions: 2, Configure: nodetest.InMemory})
	d := must(driver.Connect(t.Context(), driver.Options{Addrs: cluster.Addrs, ReplyRoom: func(context.Context) driver.ReplyRoom { return noRoom{} }}))(t)
	defer d.Close()
	if err := d.ExtendEach(t.Context(), "", []*api.Job{{}, {}}, 1000)[0]; driver.Refusal(err).GetCode() != api.Code_CODE_OVERLOADED {
		t.Errorf("extending without room gave %v", err)
	}
	for name, list := range map[string]*api.ListRuns{
		"tags":    {Tags: slices.Repeat([]*api.Tag{{}}, 30_000)},
		"cursors": {CountOnly: true, Page: []byte("[{}" + strings.Repeat(",{}", 1<<20) + "]")},
	} {
		_, err := d.ListRuns(t.Context(), "", list)
		if code := driver.Refusal(err).GetCode(); code != api.Code_CODE_INVALID && code != api.Code_CODE_TOO_LARGE {
			t.Errorf("a list with too many %s gave %v", name, err)
		}
	}
}
