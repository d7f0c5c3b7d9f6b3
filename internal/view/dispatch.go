package view

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/kv"
	"keelson.dev/keelson/internal/view/limit"
	"keelson.dev/keelson/internal/view/queue"
	"keelson.dev/keelson/internal/view/session"
	"keelson.dev/keelson/internal/view/state"
	"keelson.dev/keelson/internal/view/stream"
	"keelson.dev/keelson/internal/view/viewpb"
	"keelson.dev/keelson/internal/view/workflow"
)

// This file says which view handles what.

func perform(tx *state.Tx, cmd *api.Command) (*api.Reply, *api.Error) {
	reply := state.Borrow[api.Reply](tx)
	if cmd.Step != nil {
		outcome, err := workflow.Step(tx, cmd, execute)
		reply.Kind = &api.Reply_Step{Step: outcome}
		return reply, err
	}
	results, err := execute(tx, cmd.Conditions, cmd.Effects)
	reply.Results = results
	return reply, err
}

// execute judges every condition, then applies all the effects in order, or none.
func execute(tx *state.Tx, conditions []*api.Condition, effects []*api.Effect) ([]*api.Result, *api.Error) {
	for _, condition := range conditions {
		if err := judge(tx, condition); err != nil {
			return nil, err
		}
	}
	results := make([]*api.Result, len(effects))
	var failed *api.Effect
	err := tx.Atomically(func() *api.Error {
		for i, effect := range effects {
			results[i] = state.Borrow[api.Result](tx)
			if err := apply(tx, effect, results[i]); err != nil {
				failed = effect
				return err
			}
		}
		return nil
	})
	if err == nil {
		return results, nil
	}
	// The error says how things are, and the failed effect may have seen writes that are now undone.
	if err.Current != nil && len(effects) > 1 {
		err.Current = kv.Get(tx, err.Current.Key)
	} else if appended := failed.GetAppend(); appended != nil {
		err.Offset = stream.End(tx, appended.Stream)
	}
	return nil, err
}

func judge(tx *state.Tx, condition *api.Condition) *api.Error {
	switch kind := condition.Kind.(type) {
	case *api.Condition_Key:
		return kv.Judge(tx, kind.Key)
	case *api.Condition_Stream:
		return stream.Judge(tx, kind.Stream)
	case *api.Condition_Lease:
		return queue.Judge(tx, kind.Lease)
	}
	return errUnknown
}

func apply(tx *state.Tx, effect *api.Effect, result *api.Result) *api.Error {
	switch kind := effect.Kind.(type) {
	case *api.Effect_Put:
		put, err := kv.Put(tx, kind.Put)
		result.Kind = &api.Result_Put{Put: put}
		return err
	case *api.Effect_Delete:
		deleted, err := kv.Delete(tx, kind.Delete)
		result.Kind = &api.Result_Delete{Delete: deleted}
		return err
	case *api.Effect_Add:
		sum, err := kv.Add(tx, kind.Add)
		result.Kind = &api.Result_Add{Add: sum}
		return err
	case *api.Effect_Append:
		appended, err := stream.Append(tx, kind.Append)
		result.Kind = &api.Result_Append{Append: appended}
		return err
	case *api.Effect_Retain:
		stream.Retain(tx, kind.Retain)
		return nil
	case *api.Effect_SyncGroup:
		synced, err := stream.SyncGroup(tx, kind.SyncGroup)
		result.Kind = &api.Result_SyncGroup{SyncGroup: synced}
		return err
	case *api.Effect_Push:
		result.Kind = &api.Result_Push{Push: queue.Push(tx, kind.Push)}
		return nil
	case *api.Effect_Pop:
		result.Kind = &api.Result_Pop{Pop: queue.Pop(tx, kind.Pop)}
		return nil
	case *api.Effect_Ack:
		return queue.Ack(tx, kind.Ack)
	case *api.Effect_Extend:
		return queue.Extend(tx, kind.Extend)
	case *api.Effect_Release:
		return queue.Release(tx, kind.Release)
	case *api.Effect_Redrive:
		redriven, err := queue.Redrive(tx, kind.Redrive)
		result.Kind = &api.Result_Redrive{Redrive: redriven}
		return err
	}
	return applyToRuns(tx, effect, result)
}

func applyToRuns(tx *state.Tx, effect *api.Effect, result *api.Result) *api.Error {
	switch kind := effect.Kind.(type) {
	case *api.Effect_Start:
		result.Kind = &api.Result_Start{Start: workflow.Start(tx, kind.Start)}
		return nil
	case *api.Effect_Signal:
		signaled, err := workflow.Signal(tx, kind.Signal)
		result.Kind = &api.Result_Signal{Signal: signaled}
		return err
	case *api.Effect_Claim:
		claimed, err := workflow.Claim(tx, kind.Claim)
		result.Kind = &api.Result_Claim{Claim: claimed}
		return err
	case *api.Effect_Renew:
		renewed, err := workflow.Renew(tx, kind.Renew)
		result.Kind = &api.Result_Renew{Renew: renewed}
		return err
	case *api.Effect_Yield:
		return workflow.Yield(tx, kind.Yield)
	case *api.Effect_Finish:
		return workflow.Finish(tx, kind.Finish)
	case *api.Effect_Control:
		return workflow.Control(tx, kind.Control)
	case *api.Effect_Fork:
		return workflow.Fork(tx, kind.Fork)
	case *api.Effect_Schedule:
		return workflow.Schedule(tx, kind.Schedule)
	case *api.Effect_SetLimit:
		result.Kind = &api.Result_SetLimit{SetLimit: limit.Set(tx, kind.SetLimit)}
		return nil
	}
	return errUnknown
}

func answer(tx *state.Tx, q *api.Query) (*api.Reply, state.Topic, *api.Error) {
	slots := state.Slots{From: q.Slot, End: q.SlotEnd}
	switch kind := q.Kind.(type) {
	case *api.Query_Get:
		return &api.Reply{Kind: &api.Reply_Key{Key: kv.Get(tx, kind.Get.Key)}}, 0, nil
	case *api.Query_Scan:
		return &api.Reply{Kind: &api.Reply_Scan{Scan: kv.Scan(tx, slots, kind.Scan)}}, 0, nil
	case *api.Query_Changes:
		changes, wait, err := kv.Changes(tx, slots, kind.Changes, q.Consistency)
		return &api.Reply{Kind: &api.Reply_Changes{Changes: changes}}, wait, err
	case *api.Query_Read:
		read, wait, err := stream.Read(tx, kind.Read)
		return &api.Reply{Kind: &api.Reply_Read{Read: read}}, wait, err
	case *api.Query_DescribeStream:
		return &api.Reply{Kind: &api.Reply_Stream{Stream: stream.Describe(tx, kind.DescribeStream)}}, 0, nil
	case *api.Query_DescribeGroup:
		return &api.Reply{Kind: &api.Reply_Group{Group: stream.DescribeGroup(tx, kind.DescribeGroup)}}, 0, nil
	case *api.Query_DescribeQueue:
		info, wait := queue.Describe(tx, slots, kind.DescribeQueue)
		return &api.Reply{Kind: &api.Reply_Queue{Queue: info}}, wait, nil
	case *api.Query_ListQueues:
		return &api.Reply{Kind: &api.Reply_ListQueues{ListQueues: queue.List(tx, slots, kind.ListQueues)}}, 0, nil
	case *api.Query_ListStreams:
		return &api.Reply{Kind: &api.Reply_ListStreams{ListStreams: stream.List(tx, slots, kind.ListStreams)}}, 0, nil
	case *api.Query_ListGroups:
		return &api.Reply{Kind: &api.Reply_ListGroups{ListGroups: stream.ListGroups(tx, slots, kind.ListGroups)}}, 0, nil
	case *api.Query_ListDead:
		return &api.Reply{Kind: &api.Reply_ListDead{ListDead: queue.ListDead(tx, slots, kind.ListDead)}}, 0, nil
	case *api.Query_AwaitStep:
		outcome, wait, err := workflow.AwaitStep(tx, kind.AwaitStep)
		return &api.Reply{Kind: &api.Reply_Step{Step: outcome}}, wait, err
	case *api.Query_DescribeRun:
		reply, wait := workflow.DescribeRun(tx, kind.DescribeRun)
		return reply, wait, nil
	case *api.Query_History:
		history, err := workflow.History(tx, kind.History)
		return &api.Reply{Kind: &api.Reply_History{History: history}}, 0, err
	case *api.Query_ListRuns:
		return &api.Reply{Kind: &api.Reply_ListRuns{ListRuns: workflow.ListRuns(tx, slots, kind.ListRuns)}}, 0, nil
	case *api.Query_CountRuns:
		return &api.Reply{Kind: &api.Reply_CountRuns{CountRuns: workflow.CountRuns(tx, slots, kind.CountRuns)}}, 0, nil
	case *api.Query_ListSchedules:
		return &api.Reply{Kind: &api.Reply_ListSchedules{ListSchedules: workflow.ListSchedules(tx, slots, kind.ListSchedules)}}, 0, nil
	case *api.Query_ListLimits:
		limits, wait := limit.List(tx, kind.ListLimits)
		return &api.Reply{Kind: &api.Reply_ListLimits{ListLimits: limits}}, wait, nil
	case *api.Query_ListUsage:
		return &api.Reply{Kind: &api.Reply_ListUsage{ListUsage: limit.ListUsage(tx, slots, kind.ListUsage)}}, 0, nil
	}
	return nil, 0, errUnknown
}

// deliver drops a message that meets a bug, or its channel would be stuck for good.
func deliver(tx *state.Tx, message *viewpb.RelayMessage) {
	_ = guarded(tx, func() *api.Error {
		if message.View == viewpb.RelayMessage_VIEW_LIMIT {
			limit.Deliver(tx, message.Body, offer)
		} else {
			workflow.Deliver(tx, message.Body, executeGuarded)
		}
		return nil
	})
}

func offer(tx *state.Tx, grant *limit.Grant) bool {
	if grant.Asker.RunId != "" {
		return workflow.Offer(tx, grant)
	}
	return queue.Offer(tx, grant)
}

// executeGuarded turns a bug in a remote step's effects into a refusal, which its home will hear of.
func executeGuarded(tx *state.Tx, conditions []*api.Condition, effects []*api.Effect) (results []*api.Result, err *api.Error) {
	err = guarded(tx, func() (err *api.Error) {
		results, err = execute(tx, conditions, effects)
		return err
	})
	return results, err
}

func configure(tx *state.Tx, config *viewpb.Config) {
	retention := tx.Settings().GetStreamRetentionMs()
	recovered := tx.Config().Recovered
	tx.Enter("")
	tx.Configure(config)
	if tx.Settings().GetStreamRetentionMs() != retention {
		stream.DefaultChanged(tx, retention)
	}
	if tx.Config().Recovered != recovered {
		workflow.OpenInquest(tx)
		limit.AskAgain(tx)
	}
}

// handleDue leaves a row that meets a bug off the agenda, so that it holds up no other.
func handleDue(tx *state.Tx, row state.Key, at int64) (rows int) {
	_ = guarded(tx, func() *api.Error {
		rows = due(tx, row, at)
		return nil
	})
	return rows
}

func due(tx *state.Tx, row state.Key, at int64) int {
	switch row.Table() {
	case state.Sessions:
		return session.Expire(tx, row, at)
	case state.IdempotencyKeys:
		return session.ExpireKey(tx, row, at)
	case kv.Values:
		return kv.Expire(tx, row, at)
	case kv.ChangeLogs:
		return kv.Trim(tx, row, at)
	case stream.Heads:
		return stream.Trim(tx, row, at)
	case stream.Defaults:
		return stream.Sweep(tx, at)
	case queue.Jobs:
		return queue.Due(tx, row, at)
	case limit.Gates, limit.Reviews, limit.Reminders:
		return limit.Due(tx, row, at)
	case workflow.Runs, workflow.Listed, workflow.Leases, workflow.Schedules, workflow.Visits, workflow.Inquests:
		return workflow.Due(tx, row, at, executeGuarded)
	}
	return 1
}

// uncount is for a row that a split has given away.
func uncount(tx *state.Tx, row state.Key) {
	_ = guarded(tx, func() *api.Error {
		queue.Uncount(tx, row)
		workflow.Uncount(tx, row)
		limit.Uncount(tx, row)
		return nil
	})
}

func work(tx *state.Tx, poll *api.Command) int {
	if pop := poll.Effects[0].GetPop(); pop != nil {
		return queue.Ready(tx, pop.Queue, pop.Route)
	}
	return workflow.Work(tx, poll.Effects[0].GetClaim())
}

// PollTopic gives the topic that a poll waits on, and how many jobs or runs it would take.
func PollTopic(poll *api.Command) (topic state.Topic, room int) {
	if pop := poll.Effects[0].GetPop(); pop != nil {
		return queue.Topic(poll.Namespace, pop.Queue), int(max(pop.Limit, 1))
	}
	return state.WorkTopic(poll.Namespace), int(max(poll.Effects[0].GetClaim().GetLimit(), 1))
}

// AppendFedTopics appends the topics for which a command will probably make work, so that a waiting poll can
// go into the same entry.
func AppendFedTopics(topics []state.Topic, cmd *api.Command) []state.Topic {
	for _, effect := range cmd.Effects {
		switch kind := effect.Kind.(type) {
		case *api.Effect_Push:
			topics = append(topics, queue.Topic(cmd.Namespace, kind.Push.Queue), state.WorkTopic(cmd.Namespace))
		case *api.Effect_Start, *api.Effect_Signal:
			topics = append(topics, state.WorkTopic(cmd.Namespace))
		}
	}
	return topics
}

// CountsCrew tells whether a command needs to know which leases have a claim waiting on its namespace's WorkTopic.
func CountsCrew(cmd *api.Command) bool {
	if len(cmd.Effects) != 1 {
		return false
	}
	renew := cmd.Effects[0].GetRenew()
	return renew != nil && (renew.Lease == 0 || renew.Spare)
}

// CompleteReply adds to a command's reply what was left out of the stored one because the leader can
// read it when it answers: the histories of claimed runs.
func (m *Machine) CompleteReply(cmd *api.Command, reply []byte) []byte {
	var decoded api.Reply
	if len(cmd.Effects) != 1 || cmd.Effects[0].GetClaim() == nil || decoded.UnmarshalVTUnsafe(reply) != nil || len(decoded.Results) == 0 {
		return reply
	}
	claimed := decoded.Results[0].GetClaim()
	if claimed == nil { // The client has used the number of another request.
		return reply
	}
	m.tx.Enter(cmd.Namespace)
	if err := guarded(m.tx, func() *api.Error { return workflow.Complete(m.tx, claimed) }); err != nil {
		err.OutcomeUnknown = true
		return err.Encoded()
	}
	return api.Encode(&decoded)
}

var errUnknown = api.Errorf(api.Code_CODE_INVALID, "this node does not know the operation")
