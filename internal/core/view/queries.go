package view

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/kv"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/stream"
	"keelson.dev/keelson/internal/core/view/workflow"
)

// Query answers from the state as of the last entry. If the answer is only "nothing yet", it also
// gives the topic to wait on, and may have changed the query so that the next try goes on from here.
// The reply may be kept, so it points to nothing that a Tx lends.
func (m *Machine) Query(q *api.Query) (reply *api.Reply, wait state.Topic) {
	m.tx.Enter(q.Namespace)
	return m.query(q)
}

// LetGo follows a large reply. The views would otherwise keep its rows until their next item, whatever the bounds of their caches.
func (m *Machine) LetGo(replyBytes int) {
	m.tx.Enter("")
	m.tx.Release(replyBytes)
}

// UseWatches has watches wait on topics of their own, which ws gives out in place of Applied.Woken.
func (m *Machine) UseWatches(ws *state.Watches) { m.tx.Watches = ws }

// CountTopic is the topic of a DescribeQueue.
func CountTopic(q *api.Query) state.Topic {
	return queue.Topic(q.Namespace, q.GetDescribeQueue().GetQueue())
}

// Work is the work that entries and queries have done so far. Only the difference between two calls means anything.
func (m *Machine) Work() int { return m.tx.Work() }

func (m *Machine) query(q *api.Query) (reply *api.Reply, wait state.Topic) {
	err := m.owns(q.Slot, q.SlotEnd)
	if err == nil {
		err = guarded(m.tx, func() (err *api.Error) {
			reply, wait, err = answer(m.tx, q)
			return err
		})
	}
	if err != nil {
		return &api.Reply{Error: err}, 0
	}
	return reply, wait
}

func answer(tx *state.Tx, q *api.Query) (*api.Reply, state.Topic, *api.Error) {
	slots := state.Slots{From: q.Slot, End: q.SlotEnd}
	switch kind := q.Kind.(type) {
	case *api.Query_Get:
		return &api.Reply{Kind: &api.Reply_Key{Key: kv.Get(tx, kind.Get.Key)}}, 0, kv.Unsure(tx, kind.Get.Key)
	case *api.Query_Scan:
		scan, err := kv.Scan(tx, slots, kind.Scan)
		return &api.Reply{Kind: &api.Reply_Scan{Scan: scan}}, 0, err
	case *api.Query_Changes:
		changes, wait, err := kv.Changes(tx, slots, kind.Changes, q.Consistency)
		return &api.Reply{Kind: &api.Reply_Changes{Changes: changes}}, wait, err
	case *api.Query_Read:
		read, wait, err := stream.Read(tx, kind.Read, q.Consistency)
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
	case *api.Query_ListLeased:
		return &api.Reply{Kind: &api.Reply_ListLeased{ListLeased: queue.ListLeased(tx, slots, kind.ListLeased)}}, 0, nil
	case *api.Query_AwaitStep:
		outcome, wait, err := workflow.AwaitStep(tx, kind.AwaitStep, q.Slot)
		return &api.Reply{Kind: &api.Reply_Step{Step: outcome}}, wait, err
	case *api.Query_DescribeRun:
		reply, wait := workflow.DescribeRun(tx, kind.DescribeRun)
		return reply, wait, nil
	case *api.Query_AwaitUpdate:
		outcome, wait, err := workflow.AwaitUpdate(tx, kind.AwaitUpdate)
		return &api.Reply{Kind: &api.Reply_Update{Update: outcome}}, wait, err
	case *api.Query_History:
		history, err := workflow.History(tx, kind.History)
		return &api.Reply{Kind: &api.Reply_History{History: history}}, 0, err
	case *api.Query_ListRuns:
		return &api.Reply{Kind: &api.Reply_ListRuns{ListRuns: workflow.ListRuns(tx, slots, kind.ListRuns)}}, 0, nil
	case *api.Query_CountRuns:
		return &api.Reply{Kind: &api.Reply_CountRuns{CountRuns: workflow.CountRuns(tx, slots, kind.CountRuns)}}, 0, nil
	case *api.Query_ListSchedules:
		return &api.Reply{Kind: &api.Reply_ListSchedules{ListSchedules: workflow.ListSchedules(tx, slots, kind.ListSchedules)}}, 0, nil
	case *api.Query_ListBulks:
		return &api.Reply{Kind: &api.Reply_ListBulks{ListBulks: workflow.ListBulks(tx, slots, kind.ListBulks)}}, 0, nil
	case *api.Query_ListLimits:
		limits, wait := limit.List(tx, kind.ListLimits)
		return &api.Reply{Kind: &api.Reply_ListLimits{ListLimits: limits}}, wait, nil
	case *api.Query_ListUsage:
		return &api.Reply{Kind: &api.Reply_ListUsage{ListUsage: limit.ListUsage(tx, slots, kind.ListUsage)}}, 0, nil
	}
	return nil, 0, errUnknown
}
