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

// startMany gives the ids in order.
func (c client) startMany(routes, each int) (ids []string) {
	for route := range routes {
		cmd := new(api.Command)
		for i := range each {
			ids = append(ids, fmt.Sprintf("r%d{%d}", i, route))
			cmd.Effects = append(cmd.Effects, &api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: ids[len(ids)-1], Workflow: "w"}}})
		}
		c.do(cmd)
	}
	slices.Sort(ids)
	return ids
}

func TestACountAndAListByPrefixGoOnThroughASplit(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	c := connect(t, nil, cluster.Addrs...)
	ids := c.startMany(20, 60)
	slow := connect(t, &tap{onAnswer: func(*request, *api.Answer) bool {
		time.Sleep(driver.SearchTime)
		return true
	}}, cluster.Addrs...)
	counted := must(slow.ListRuns(c.ctx, "", &api.ListRuns{IdPrefix: "r", CountOnly: true}))(t)
	listed := must(c.ListRuns(c.ctx, "", &api.ListRuns{IdPrefix: "r"}))(t)
	cluster.Split(1)

	rest := must(c.CountMatching(c.ctx, "", &api.ListRuns{IdPrefix: "r", Page: counted.NextPage}))(t)
	if counted.Count+rest != uint64(len(ids)) {
		t.Errorf("counted %d and %d of %d runs", counted.Count, rest, len(ids))
	}
	runs := slices.Concat(listed.Runs, must(laterRuns(c, &api.ListRuns{IdPrefix: "r", Page: listed.NextPage}))(t))
	if !slices.EqualFunc(runs, ids, func(run *api.RunInfo, id string) bool { return run.RunId == id }) {
		t.Errorf("listed %d of %d runs, or not in order", len(runs), len(ids))
	}
	for _, token := range []string{string(listed.NextPage), "[]", `[{"End": 9, "Page": "AA=="}]`} {
		if _, err := c.ListRuns(c.ctx, "", &api.ListRuns{CountOnly: true, Page: []byte(token)}); driver.Refusal(err).GetCode() != api.Code_CODE_INVALID {
			t.Errorf("a count with the token %q gave %v", token, err)
		}
	}
}

func TestABulkActionIsStoppedInBothHalvesOfASplit(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	c := connect(t, nil, cluster.Addrs...)
	c.startMany(20, 60)
	must(c.StartBulk(c.ctx, "", &api.Bulk{Id: "b", Action: api.Bulk_ACTION_PAUSE, Filter: &api.ListRuns{Workflow: "w"}, Rate: 1}))(t)
	cluster.Split(1)
	info := must(c.StopBulk(c.ctx, "", "b"))(t)
	paused := must(c.CountMatching(c.ctx, "", &api.ListRuns{Status: api.RunStatus_RUN_STATUS_PAUSED}))(t)
	if info.Status != api.BulkInfo_STATUS_STOPPED || info.Treated != paused || paused == 0 {
		t.Errorf("%d runs are paused, after %v", paused, info)
	}
}

func TestADeletionIsTakenToAPartitionThatHasNotHeardOfIt(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	cluster.Split(1)
	told := false
	c := connect(t, &tap{onAnswer: func(r *request, a *api.Answer) bool {
		if len(r.command.Effects) > 0 && r.command.Effects[0].GetBulk().GetBegunAtMs() != 0 {
			told = true
		}
		if r.query.GetListBulks() != nil && r.query.Slot != 0 && !told { // as if the order waited behind data
			a.Reply = api.Encode(&api.Reply{Kind: &api.Reply_ListBulks{ListBulks: new(api.ListBulksResult)}})
		}
		return true
	}}, cluster.Addrs...)
	c.startMany(20, 1)
	must(c.StartBulk(c.ctx, "", &api.Bulk{Id: "d", Action: api.Bulk_ACTION_DELETE, Filter: &api.ListRuns{Workflow: "w"}}))(t)
	if info := must(c.AwaitBulk(c.ctx, "", "d"))(t); info.Refused != 20 {
		t.Errorf("each of 20 live runs must be judged once: %v", info)
	}
}
