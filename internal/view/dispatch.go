package view

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/kv"
	"keelson.dev/keelson/internal/view/session"
	"keelson.dev/keelson/internal/view/state"
	"keelson.dev/keelson/internal/view/viewpb"
)

// This file says which view handles what.

func perform(tx *state.Tx, cmd *api.Command) (*api.Reply, *api.Error) {
	results, err := execute(tx, cmd.Conditions, cmd.Effects)
	return &api.Reply{Results: results}, err
}

// execute judges every condition, then applies all the effects in order, or none.
func execute(tx *state.Tx, conditions []*api.Condition, effects []*api.Effect) ([]*api.Result, *api.Error) {
	for _, condition := range conditions {
		if err := judge(tx, condition); err != nil {
			return nil, err
		}
	}
	results := make([]*api.Result, len(effects))
	err := tx.Atomically(func() *api.Error {
		for i, effect := range effects {
			results[i] = new(api.Result)
			if err := apply(tx, effect, results[i]); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		return results, nil
	}
	if err.Current != nil && len(effects) > 1 {
		// The failed effect may have seen a write that has just been undone.
		err.Current = kv.Get(tx, err.Current.Key)
	}
	return nil, err
}

func judge(tx *state.Tx, condition *api.Condition) *api.Error {
	switch kind := condition.Kind.(type) {
	case *api.Condition_Key:
		return kv.Judge(tx, kind.Key)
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
		changes, wait, err := kv.Changes(tx, slots, kind.Changes)
		return &api.Reply{Kind: &api.Reply_Changes{Changes: changes}}, wait, err
	}
	return nil, 0, errUnknown
}

func deliver(tx *state.Tx, message *viewpb.RelayMessage) {
}

func handleDue(tx *state.Tx, row state.Key, at int64) int {
	switch row.Table() {
	case state.Sessions:
		return session.Expire(tx, row, at)
	case state.IdempotencyKeys:
		return session.ExpireKey(tx, row, at)
	case kv.Values:
		return kv.Expire(tx, row, at)
	case kv.ChangeLogs:
		return kv.Trim(tx, row, at)
	}
	return 1
}

func work(tx *state.Tx, poll *api.Command) int {
	return 0
}

// Awaits gives the topic that a poll waits on, and how many jobs or runs it would take.
func Awaits(poll *api.Command) (topic state.Topic, limit int) {
	if pop := poll.Effects[0].GetPop(); pop != nil {
		return state.TopicOf(state.QueueTables, poll.Namespace, pop.Queue), int(max(pop.Limit, 1))
	}
	return state.WorkTopic(poll.Namespace), int(max(poll.Effects[0].GetClaim().GetLimit(), 1))
}

// Feeds appends the topics for which a command will probably make work, so that a waiting poll can
// go into the same entry.
func Feeds(topics []state.Topic, cmd *api.Command) []state.Topic {
	for _, effect := range cmd.Effects {
		switch kind := effect.Kind.(type) {
		case *api.Effect_Push:
			topics = append(topics, state.TopicOf(state.QueueTables, cmd.Namespace, kind.Push.Queue), state.WorkTopic(cmd.Namespace))
		case *api.Effect_Start, *api.Effect_Signal:
			topics = append(topics, state.WorkTopic(cmd.Namespace))
		}
	}
	return topics
}

// Complete adds to a command's reply what was left out of the stored one because the leader can
// read it when it answers: the histories of claimed runs.
func (m *Machine) Complete(cmd *api.Command, reply []byte) []byte {
	return reply
}

var errUnknown = api.Errorf(api.Code_CODE_INVALID, "this node does not know the operation")
