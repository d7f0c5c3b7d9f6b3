package driver_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

// noRoomToSpread has room for any reply, but not for asking several partitions at once.
type noRoomToSpread struct{}

func (noRoomToSpread) Admit(int) bool                   { return true }
func (noRoomToSpread) Await(context.Context, int) error { return nil }
func (noRoomToSpread) Drop(int)                         {}
func (noRoomToSpread) Spread(context.Context, int) error {
	return api.Errorf(api.Code_CODE_OVERLOADED, "there is no room")
}

func TestAPopThatHasNoRoomToLookDoesNotSayThatNoJobIsReady(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Partitions: 2})
	c := connect(t, nil, cluster.Addrs...)
	c.do(push(&api.Push{Queue: "q"}))
	d := must(driver.Connect(c.ctx, driver.Options{Addrs: cluster.Addrs, ReplyRoom: func(context.Context) driver.ReplyRoom { return noRoomToSpread{} }}))(t)
	defer d.Close()
	jobs, err := d.Pop(c.ctx, "", &api.Pop{Queue: "q"}, 0)
	if refusal, _ := errors.AsType[*api.Error](err); refusal.GetCode() != api.Code_CODE_OVERLOADED || refusal.OutcomeUnknown {
		t.Errorf("a job is ready, and the pop gives %d jobs and the error %v", len(jobs), err)
	}
}

// Each partition gives its first job the same number.
func TestLargeJobsWithOneNumberAreListedOverSeveralPages(t *testing.T) {
	t.Parallel()
	const partitions, grpcDefault = 8, 4 << 20
	cluster := nodetest.Start(t, nodetest.Options{Partitions: partitions, Configure: nodetest.InMemory})
	c := connect(t, nil, cluster.Addrs...)
	var want, leases []string
	for i := range uint32(partitions) {
		route := routeIn(c.Layout(), i+1)
		c.do(push(&api.Push{Queue: "q", Route: route, MaxAttempts: 1, Payload: make([]byte, 1_000_000)}))
		job := must(c.Pop(c.ctx, "", &api.Pop{Queue: "q", Route: route, LeaseMs: 3_600_000}, 0))(t)[0]
		want, leases = append(want, job.Id), append(leases, job.Lease)
	}
	slices.Sort(want)
	type result interface {
		GetJobs() []*api.Job
		GetMore() bool
		GetAfter() string
		SizeVT() int
	}
	check := func(what string, list func(after string, limit uint32) (result, error)) {
		for _, limit := range []uint32{0, 1} {
			var got []string
			for after, more := "", true; more && len(got) <= len(want); {
				page := must(list(after, limit))(t)
				if page.SizeVT() > grpcDefault {
					t.Errorf("a page of %s has %d jobs and %d bytes", what, len(page.GetJobs()), page.SizeVT())
				}
				for _, job := range page.GetJobs() {
					got = append(got, job.Id)
				}
				after, more = page.GetAfter(), page.GetMore()
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Errorf("the %s are %v, and the list has %v", what, want, got)
			}
		}
	}
	check("leased jobs", func(after string, limit uint32) (result, error) {
		return c.ListLeased(c.ctx, "", &api.ListLeased{Queue: "q", After: after, Limit: limit})
	})
	for _, lease := range leases {
		c.do(command(&api.Effect{Kind: &api.Effect_Release{Release: &api.Release{Lease: lease}}}))
	}
	check("dead letters", func(after string, limit uint32) (result, error) {
		return c.ListDead(c.ctx, "", &api.ListDead{Queue: "q", After: after, Limit: limit})
	})
}
