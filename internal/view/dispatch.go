package view

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/session"
	"keelson.dev/keelson/internal/view/state"
	"keelson.dev/keelson/internal/view/viewpb"
)

// This file says which view handles what.

func perform(tx *state.Tx, cmd *api.Command) (*api.Reply, *api.Error) {
	results, err := execute(tx, cmd.Conditions, cmd.Effects)
	return &api.Reply{Results: results}, err
}

// execute judges every condition, then applies the effects in order. The caller undoes a failure.
func execute(tx *state.Tx, conditions []*api.Condition, effects []*api.Effect) ([]*api.Result, *api.Error) {
	for _, condition := range conditions {
		if err := judge(tx, condition); err != nil {
			return nil, err
		}
	}
	results := make([]*api.Result, len(effects))
	for i, effect := range effects {
		results[i] = new(api.Result)
		if err := apply(tx, effect, results[i]); err != nil {
			return nil, err
		}
	}
	return results, nil
}

func judge(tx *state.Tx, condition *api.Condition) *api.Error {
	return errUnknown
}

func apply(tx *state.Tx, effect *api.Effect, result *api.Result) *api.Error {
	return errUnknown
}

func answer(tx *state.Tx, q *api.Query) (*api.Reply, state.Topic, *api.Error) {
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
