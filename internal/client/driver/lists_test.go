package driver_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAQueueIsListedOnceWithAllOfItsJobs(t *testing.T) {
	t.Parallel()
	c := connect(t, nil, nodetest.Start(t, nodetest.Options{Partitions: 3}).Addrs...)
	const queues, jobs = 20, 9
	// Even queues have only ready jobs, and odd ones only delayed ones.
	c.doAll(queues*jobs, func(i int) *api.Command {
		return push(&api.Push{Queue: fmt.Sprintf("q%02d", i%queues), DelayMs: int64(i%2) * time.Hour.Milliseconds()})
	})
	c.do(push(&api.Push{Queue: "r"}))
	var n uint64
	for q, err := range c.Queues(c.ctx, "", &api.ListQueues{Prefix: "q", Limit: 3}) {
		if must(q, err)(t).Queue != fmt.Sprintf("q%02d", n) || q.Jobs.Waiting != n%2*jobs || q.Jobs.Ready != jobs-q.Jobs.Waiting ||
			(q.OldestPushedAtMs == 0) != (q.Jobs.Ready == 0) {
			t.Errorf("queue %d is %v", n, q)
		}
		n++
	}
	if n != queues {
		t.Errorf("listed %d queues", n)
	}
}

func TestStreamsAndGroupsAreListedByName(t *testing.T) {
	t.Parallel()
	c := connect(t, nil, nodetest.Start(t, nodetest.Options{Partitions: 3}).Addrs...)
	names := []string{"a", "b/1", "b/2", "b/3", "b/4", "c"}
	for _, name := range names {
		c.do(command(&api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: name, Records: [][]byte{nil}}}}))
		c.do(command(&api.Effect{Kind: &api.Effect_SyncGroup{SyncGroup: &api.SyncGroup{Group: name, Member: "m", AddStreams: []string{name, "c"}}}}))
	}
	var streams, groups []string
	for info, err := range c.Streams(c.ctx, "", &api.ListStreams{Prefix: "b/", Limit: 3}) {
		streams = append(streams, must(info, err)(t).Stream)
	}
	for info, err := range c.Groups(c.ctx, "", &api.ListGroups{Stream: "c", After: "a", Limit: 2}) {
		groups = append(groups, must(info, err)(t).Group)
		if len(info.Streams) != 1 {
			t.Errorf("a reader of c is %v", info)
		}
	}
	readers := must(c.ListGroups(c.ctx, "", &api.ListGroups{Stream: "b/2"}))(t).Groups
	if !slices.Equal(streams, names[1:5]) || !slices.Equal(groups, names[1:]) || len(readers) != 1 {
		t.Errorf("listed the streams %v, the groups %v, and as readers of b/2 %v", streams, groups, readers)
	}
}

func TestASearchFindsAFewRunsAmongMoreThanOneAnswerPassesOver(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Partitions: 2})
	c := connect(t, nil, cluster.Addrs...)
	const batches = 100
	for batch := range batches {
		var starts []*api.Effect
		for i := range api.MaxOperations {
			starts = append(starts, &api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: fmt.Sprintf("{%d}/%d.", batch, i), Workflow: "w"}}})
		}
		c.do(&api.Command{Effects: starts})
	}
	if counts := must(c.CountRuns(c.ctx, "", &api.CountRuns{}))(t).Workflows; len(counts) != 1 || counts[0].Ready != batches*api.MaxOperations {
		t.Errorf("counted %v", counts)
	}
	slow := connect(t, &tap{onAnswer: func(*request, *api.Answer) bool {
		time.Sleep(driver.SearchTime / 2)
		return true
	}}, cluster.Addrs...)
	search, found := &api.ListRuns{IdContains: "/7.", Limit: api.MaxPage}, map[string]int{}
	first := must(slow.ListRuns(slow.ctx, "", search))(t)
	search.Page = first.NextPage
	if len(search.Page) == 0 || first.ReachedMs == 0 {
		t.Fatalf("a slow search did not stop to tell how far it had come: %v", first)
	}
	for _, run := range append(first.Runs, must(laterRuns(c, search))(t)...) {
		found[run.RunId]++
	}
	for batch := range batches {
		if id := fmt.Sprintf("{%d}/7.", batch); found[id] != 1 || len(found) != batches {
			t.Fatalf("found %s %d times, among %d", id, found[id], len(found))
		}
	}
}

// laterRuns follows a page token to the end.
func laterRuns(c client, list *api.ListRuns) (runs []*api.RunInfo, err error) {
	for len(list.Page) > 0 && err == nil {
		var page *api.ListRunsResult
		page, err = c.ListRuns(c.ctx, "", list)
		runs, list.Page = append(runs, page.GetRuns()...), page.GetNextPage()
	}
	return runs, err
}
