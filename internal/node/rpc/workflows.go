package rpc

import (
	"cmp"
	"context"
	"crypto/rand"
	"math"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/access"
)

type workflows struct{}

func (workflows) Start(ctx context.Context, start *api.Start) (*api.StartResult, error) {
	result, err := apply(ctx, &api.Effect{Kind: &api.Effect_Start{Start: start}})
	return result.GetStart(), err
}

func (workflows) Signal(ctx context.Context, signal *api.Signal) (*api.SignalResult, error) {
	result, err := apply(ctx, &api.Effect{Kind: &api.Effect_Signal{Signal: signal}})
	return result.GetSignal(), err
}

func (workflows) Update(ctx context.Context, r *api.UpdateRequest) (*api.UpdateOutcome, error) {
	update := &api.Signal{
		RunId: r.RunId, Uid: r.Uid, Name: r.Name, Payload: r.Payload, Start: r.Start,
		UpdateId: cmp.Or(r.UpdateId, callerOf(ctx).idempotencyKey, rand.Text()),
	}
	if _, err := apply(ctx, &api.Effect{Kind: &api.Effect_Signal{Signal: update}}); err != nil {
		if r.UpdateId == "" {
			return nil, driver.WithoutCopies(err)
		}
		return nil, err
	}
	waitMs := *cmp.Or(r.WaitMs, new(uint32(math.MaxUint32)))
	return driver.AwaitUpdateOnce(ctx, ask, update, uint32(waitFor(ctx, waitMs).Milliseconds()))
}

func (workflows) Describe(ctx context.Context, describe *api.DescribeRun) (*api.RunInfo, error) {
	reply, err := ask(ctx, &api.Query{Kind: &api.Query_DescribeRun{DescribeRun: describe}})
	return reply.GetRun(), err
}

func (workflows) Await(ctx context.Context, r *api.AwaitRequest) (*api.RunInfo, error) {
	// Each query gets its wait when it is sent, since an earlier one may have used up much of the caller's time.
	askInTime := func(ctx context.Context, q *api.Query) (*api.Reply, error) {
		q.WaitMs = uint32(waitFor(ctx, q.WaitMs).Milliseconds())
		return ask(ctx, q)
	}
	return driver.AwaitRunOnce(ctx, askInTime, &api.DescribeRun{RunId: r.RunId, Uid: r.Uid}, r.WaitMs)
}

func (workflows) History(ctx context.Context, history *api.History) (*api.HistoryResult, error) {
	reply, err := ask(ctx, &api.Query{Kind: &api.Query_History{History: history}})
	if !access.CallerOf(ctx).Grant().MayUseLeases() {
		reply.HideLeases()
	}
	return reply.GetHistory(), err
}

func (workflows) List(ctx context.Context, list *api.ListRuns) (*api.ListRunsResult, error) {
	c := callerOf(ctx)
	return c.ListRuns(ctx, c.namespace, list)
}

func (workflows) Count(ctx context.Context, count *api.CountRuns) (*api.CountRunsResult, error) {
	c := callerOf(ctx)
	return c.CountRuns(ctx, c.namespace, count)
}

func (workflows) Cancel(ctx context.Context, r *api.ControlRequest) (*api.Empty, error) {
	return control(ctx, r, api.Control_ACTION_CANCEL)
}

func (workflows) Terminate(ctx context.Context, r *api.ControlRequest) (*api.Empty, error) {
	return control(ctx, r, api.Control_ACTION_TERMINATE)
}

func (workflows) Pause(ctx context.Context, r *api.ControlRequest) (*api.Empty, error) {
	return control(ctx, r, api.Control_ACTION_PAUSE)
}

func (workflows) Resume(ctx context.Context, r *api.ControlRequest) (*api.Empty, error) {
	return control(ctx, r, api.Control_ACTION_RESUME)
}

func (workflows) StopWaiting(ctx context.Context, r *api.ControlRequest) (*api.Empty, error) {
	return control(ctx, r, api.Control_ACTION_STOP_WAITING)
}

func control(ctx context.Context, r *api.ControlRequest, action api.Control_Action) (*api.Empty, error) {
	return perform(ctx, &api.Effect{Kind: &api.Effect_Control{Control: &api.Control{RunId: r.RunId, Uid: r.Uid, Action: action, Reason: r.Reason}}})
}

func (workflows) Fork(ctx context.Context, fork *api.Fork) (*api.Empty, error) {
	return perform(ctx, &api.Effect{Kind: &api.Effect_Fork{Fork: fork}})
}

func (workflows) Schedule(ctx context.Context, schedule *api.Schedule) (*api.Empty, error) {
	if schedule.Cron == "" && (schedule.Workflow != "" || len(schedule.Input) > 0) {
		return nil, api.Errorf(api.Code_CODE_INVALID, "the schedule has no cron expression: give it one, or send only its name to remove it")
	}
	return perform(ctx, &api.Effect{Kind: &api.Effect_Schedule{Schedule: schedule}})
}

func (workflows) ListSchedules(ctx context.Context, list *api.ListSchedules) (*api.ListSchedulesResult, error) {
	c := callerOf(ctx)
	return c.ListSchedules(ctx, c.namespace, list)
}
