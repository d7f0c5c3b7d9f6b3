package driver_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// doAll applies n commands at once.
func (c client) doAll(n int, cmd func(i int) *api.Command) {
	c.t.Helper()
	var all errgroup.Group
	for i := range n {
		all.Go(func() error { _, err := c.Do(c.ctx, cmd(i)); return err })
	}
	if err := all.Wait(); err != nil {
		c.t.Fatal(err)
	}
}

// splitter makes a cluster's one partition look split in two, from when split is set. Both halves
// have the old one's data and numbers, as they will after a real split.
func splitter(layout *api.Layout, split *bool) *tap {
	const middle = api.Slots / 2
	after := &api.Layout{ClusterId: layout.ClusterId, Version: layout.Version + 1, Nodes: layout.Nodes, Partitions: []*api.Partition{
		{Id: 1, SlotEnd: middle}, {Id: 2, Slot: middle, SlotEnd: api.Slots}, layout.Partitions[1]}}
	return &tap{onAnswer: func(r *request, a *api.Answer) bool {
		if *split && r.query.Slot < middle && r.query.SlotEnd > middle {
			r.tell(&api.Answer{Layout: after})
			a.Reply = api.Errorf(api.Code_CODE_MOVED, "split").Encoded()
		}
		return true
	}}
}

func TestPagesOfAScanAreFullSortedAndComplete(t *testing.T) {
	t.Parallel()
	c := connect(t, nil, nodetest.Start(t, nodetest.Options{Partitions: 5}).Addrs...)
	var want []string
	for i := range 300 {
		// A run of neighbours in one partition is more than that partition's share of a page.
		want = append(want, fmt.Sprintf("k/%03d", i), fmt.Sprintf("k/150{together}%03d", i))
	}
	c.doAll(len(want), func(i int) *api.Command { return increment(want[i]) })
	c.do(increment("l"))
	slices.Sort(want)
	for _, limit := range []int{1, 7, 100, 600, 1000} {
		var got []string
		for scan, more := (&api.Scan{Prefix: "k/", Limit: uint32(limit)}), true; more; {
			page := must(c.Scan(c.ctx, "", linearizable, scan))(t)
			more, scan.After = page.More, page.After
			if more && len(page.Keys) != limit || len(page.Keys) > limit {
				t.Fatalf("a page of %d has %d keys", limit, len(page.Keys))
			}
			for _, kv := range page.Keys {
				got = append(got, kv.Key)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("pages of %d gave %v", limit, got)
		}
	}
}

func TestAScanAndAWatchGoOnThroughASplit(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	const keys = 50
	write := func(c client) { c.doAll(keys, func(i int) *api.Command { return increment(fmt.Sprintf("%02d", i)) }) }
	var split bool
	p := splitter(cluster.Layout, &split)
	scanner, watcher, poller := connect(t, p, cluster.Addrs...), connect(t, p, cluster.Addrs...), connect(t, p, cluster.Addrs...)
	watch := must(watcher.Watch(watcher.ctx, "", "", true, ""))(t)
	poll := must(poller.Watch(poller.ctx, "", "", true, watch.Cursor()))(t)
	write(scanner)
	n := 0
	for kv, err := range scanner.Keys(scanner.ctx, "", linearizable, &api.Scan{Limit: 10}) {
		if must(kv, err)(t).Key != fmt.Sprintf("%02d", n) {
			t.Fatalf("key %d is %s", n, kv.Key)
		}
		n++
		p.locked(func() { split = true })
	}
	if parts := len(scanner.Layout().DataPartitions()); n != keys || parts != 2 {
		t.Fatalf("scanned %d keys, and ended with %d partitions", n, parts)
	}
	write(scanner)

	var watched, polled []*api.Change
	for change, err := range watch.Changes(watcher.ctx) {
		watched = append(watched, must(change, err)(t))
		if len(watched) == 2*keys {
			break
		}
	}
	for len(polled) < 2*keys {
		polled = append(polled, must(poll.Poll(poller.ctx, time.Minute))(t)...)
	}
	checkCounting(t, watched, keys, 2)
	checkCounting(t, polled, keys, 2)
}

// checkCounting demands that the changes count each of the keys up to top, once and in order.
func checkCounting(t *testing.T, changes []*api.Change, keys, top int) {
	t.Helper()
	counts := map[string]int{}
	for _, change := range changes {
		counts[change.Key.Key]++
		if string(change.Key.Value) != strconv.Itoa(counts[change.Key.Key]) {
			t.Fatalf("change %d of %s is %s", counts[change.Key.Key], change.Key.Key, change.Key.Value)
		}
	}
	if len(counts) != keys || len(changes) != keys*top {
		t.Errorf("%d changes of %d keys", len(changes), len(counts))
	}
}

func TestAWatchResumesAfterAnyChange(t *testing.T) {
	t.Parallel()
	c := connect(t, nil, nodetest.Start(t, nodetest.Options{Partitions: 3}).Addrs...)
	c.do(increment("k/before"))
	cursor := must(c.Watch(c.ctx, "", "k/", true, ""))(t).Cursor()
	c.doAll(60, func(i int) *api.Command { return increment(fmt.Sprint("k/", i%20)) })
	var changes []*api.Change
	for range 60 {
		watch := must(c.Watch(c.ctx, "", "k/", true, cursor))(t)
		for change, err := range watch.Changes(c.ctx) {
			changes, cursor = append(changes, must(change, err)(t)), watch.Cursor()
			break
		}
	}
	checkCounting(t, changes, 20, 3)
	if rest := must(must(c.Watch(c.ctx, "", "k/", true, cursor))(t).Poll(c.ctx, time.Millisecond))(t); len(rest) > 0 {
		t.Errorf("left over: %v", rest)
	}
	for _, bad := range [][2]string{{"other/", cursor}, {"k/", cursor[1:]}, {"k/", cursor + "AAAA"}, {"k/", "?"}} {
		if _, err := c.Watch(c.ctx, "", bad[0], true, bad[1]); err == nil || !strings.Contains(err.Error(), "cursor") {
			t.Errorf("a watch of %s from %s: %v", bad[0], bad[1], err)
		}
	}
}

func TestListsOfRunsAndDeadLettersLoseNoTies(t *testing.T) {
	t.Parallel()
	c := connect(t, nil, nodetest.Start(t, nodetest.Options{Partitions: 3}).Addrs...)
	const n = 200
	// Runs of one entry share their time, and the partitions give their first jobs the same numbers.
	c.doAll(n, func(i int) *api.Command { return push(&api.Push{Queue: "q", MaxAttempts: 1}) })
	c.doAll(n, func(i int) *api.Command {
		return command(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: strconv.Itoa(i), Workflow: "w"}}})
	})
	for popped := 0; popped < n; {
		jobs := must(c.Pop(c.ctx, "", &api.Pop{Queue: "q", Limit: n, LeaseMs: time.Hour.Milliseconds()}, 0))(t)
		c.doAll(len(jobs), func(i int) *api.Command {
			return command(&api.Effect{Kind: &api.Effect_Release{Release: &api.Release{Lease: jobs[i].Lease}}})
		})
		popped += len(jobs)
	}
	var runs, dead []string
	for list := (&api.ListRuns{Limit: 3}); len(runs) == 0 || len(list.Page) > 0; {
		page := must(c.ListRuns(c.ctx, "", list))(t)
		for _, run := range page.Runs {
			runs = append(runs, run.RunId)
		}
		list.Page = page.NextPage
	}
	for job, err := range c.DeadLetters(c.ctx, "", &api.ListDead{Queue: "q", Limit: 2}) {
		dead = append(dead, must(job, err)(t).Id)
	}
	for _, ids := range [][]string{runs, dead} {
		if distinct := slices.Compact(slices.Sorted(slices.Values(ids))); len(ids) != n || len(distinct) != n {
			t.Errorf("listed %d, of which %d differ: %v", len(ids), len(distinct), ids)
		}
	}
	some, rest := must(c.Redrive(c.ctx, "", &api.Redrive{Queue: "q", Limit: 150}))(t), must(c.Redrive(c.ctx, "", &api.Redrive{Queue: "q"}))(t)
	if info := must(c.DescribeQueue(c.ctx, "", "q"))(t); some.Jobs != 150 || !some.More || rest.Jobs != 50 || rest.More || info.Ready != n {
		t.Errorf("redrove %v, then %v, which left %v", some, rest, info)
	}
}

// routeIn finds a route of a partition.
func routeIn(layout *api.Layout, partition uint32) string {
	for i := 0; ; i++ {
		if route := strconv.Itoa(i); layout.Owner(api.RouteSlot(api.DefaultNamespace, route)).Id == partition {
			return route
		}
	}
}

func TestABusyPartitionDoesNotStarveTheOthers(t *testing.T) {
	t.Parallel()
	c := connect(t, nil, nodetest.Start(t, nodetest.Options{Partitions: 3}).Addrs...)
	for _, wait := range []time.Duration{0, time.Hour} {
		queue := fmt.Sprint("wait ", wait)
		for partition := range uint32(3) {
			c.doAll(2, func(int) *api.Command { return push(&api.Push{Queue: queue, Route: routeIn(c.Layout(), partition+1)}) })
		}
		// Whichever partition is served first never runs out.
		for endless, others := "", 0; others < 4; {
			_, route, _ := api.ParseJobID(must(c.Pop(c.ctx, "", &api.Pop{Queue: queue, LeaseMs: time.Hour.Milliseconds()}, wait))(t)[0].Id)
			if endless == "" || route == endless {
				endless = route
				c.do(push(&api.Push{Queue: queue, Route: route}))
			} else {
				others++
			}
		}
	}
}

func TestPopsGoOnWhileAPartitionIsDown(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 6, Partitions: 2})
	c := connect(t, nil, cluster.Addrs[0])
	for partition := range uint32(2) {
		c.doAll(10, func(int) *api.Command { return push(&api.Push{Queue: "q", Route: routeIn(c.Layout(), partition+1)}) })
	}
	pop := &api.Pop{Queue: "q", LeaseMs: time.Hour.Milliseconds()}
	must(c.Pop(c.ctx, "", pop, time.Hour))(t)
	for _, id := range cluster.Layout.Partition(2).Nodes {
		cluster.Stop(int(id) - 1)
	}
	for _, wait := range []time.Duration{time.Hour, time.Hour, time.Hour, 0} {
		if jobs := must(c.Pop(c.ctx, "", pop, wait))(t); len(jobs) != 1 {
			t.Fatalf("popped %v", jobs)
		}
	}
}

func TestAJobThatArrivesForAnAbandonedPopIsReleased(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	ctx, cancel := context.WithCancel(t.Context())
	var held *api.Answer
	var tell func(*api.Answer)
	p := &tap{onAnswer: func(r *request, a *api.Answer) bool {
		if held != nil || r.command.GetWaitMs() == 0 {
			return true
		}
		held, tell = a, r.tell
		cancel()
		return false
	}}
	c, pop := connect(t, p, cluster.Addrs...), &api.Pop{Queue: "q", LeaseMs: time.Hour.Milliseconds()}
	c.do(push(&api.Push{Queue: "q"}))
	if jobs, err := c.Pop(ctx, "", pop, time.Hour); err == nil {
		t.Fatalf("a canceled pop gave %v", jobs)
	}
	p.locked(func() { tell(held) })
	if jobs := must(c.Pop(c.ctx, "", pop, time.Hour))(t); jobs[0].Attempt != 1 {
		t.Errorf("popped %v", jobs)
	}
}
