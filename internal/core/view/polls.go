package view

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/kv"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/workflow"
)

// A poll is a pop or a claim that may wait for work. The leader keeps it out of the log until it would
// find some, and asks here when that is.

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

// HasAnswer tells whether a command would be answered without looking for work or adding data, as a retry is.
func (m *Machine) HasAnswer(cmd *api.Command) bool {
	m.tx.Enter(cmd.Namespace)
	return !m.tx.Owns(cmd.Slot) || m.sessions.HasAnswer(m.tx, cmd) || len(cmd.Effects) == 1 && cmd.WaitMs == 0 && ask(m.tx, workflow.IsRepeat, cmd.Effects[0])
}

// HasBlocked tells whether runs of some workflows wait for other code.
func (m *Machine) HasBlocked(namespace string, workflows []string) bool {
	m.tx.Enter(namespace)
	return workflow.HasBlocked(m.tx, workflows)
}

// InCrew tells whether a lease lives and is of a crew, and whether it is known to hold no run.
func (m *Machine) InCrew(namespace string, lease, crew uint64) (belongs, dozes bool) {
	m.tx.Enter(namespace)
	return workflow.InCrew(m.tx, lease, crew)
}

// EstimateWork estimates how many jobs or runs a poll would find.
func (m *Machine) EstimateWork(poll *api.Command) int {
	m.tx.Enter(poll.Namespace)
	if pop := poll.Effects[0].GetPop(); pop != nil {
		return queue.Ready(m.tx, pop.Queue, pop.Route)
	}
	return workflow.CountClaimable(m.tx, poll.Effects[0].GetClaim())
}

// HasReadyJob tells for certain whether there is a job for a pop. It may be slow, and is for tests.
func (m *Machine) HasReadyJob(poll *api.Command) bool {
	m.tx.Enter(poll.Namespace)
	pop := poll.Effects[0].GetPop()
	return queue.HasReady(m.tx, pop.Queue, pop.Route)
}

// CountWoken tells how many of the runs that a poll would find have been woken, as by a signal, and not in a wave.
func (m *Machine) CountWoken(poll *api.Command) int {
	m.tx.Enter(poll.Namespace)
	return workflow.CountWoken(m.tx, poll.Effects[0].GetClaim())
}

// CountWave tells how many of them a wave has woken, and about how many of those an entry with a ration of so many rows gives out.
func (m *Machine) CountWave(poll *api.Command, ration uint32) (all, rationed int) {
	m.tx.Enter(poll.Namespace)
	return workflow.CountWave(m.tx, poll.Effects[0].GetClaim(), int(ration))
}

// abandon is for the abandoned copy of a pop, and takes the pop's stored reply. It gives back the jobs that
// an earlier copy has leased, and returns the reply for this copy.
func abandon(tx *state.Tx, stored []byte) []byte {
	var reply api.Reply
	if reply.UnmarshalVT(stored) != nil || len(reply.Results) != 1 {
		return stored
	}
	err := guarded(tx, func() *api.Error {
		queue.Abandon(tx, reply.Results[0].GetPop())
		return nil
	})
	if err != nil {
		return err.Encoded()
	}
	return stored
}

// HasUnseenBlocked tells whether a poll is a claim that has blocked runs to look at. Unlike other work, that depends on
// the claim's lease. If some is false, it is false for every claim with the same sources.
func (m *Machine) HasUnseenBlocked(poll *api.Command) (unseen, some bool) {
	claim := poll.Effects[0].GetClaim()
	if claim == nil {
		return false, false
	}
	m.tx.Enter(poll.Namespace)
	return workflow.HasUnseenBlocked(m.tx, claim)
}

// foundNoWork is true of the reply to a lone pop, claim or redrive that has taken nothing.
func foundNoWork(reply *api.Reply) bool {
	if len(reply.Results) != 1 {
		return false
	}
	switch result := reply.Results[0].Kind.(type) {
	case *api.Result_Pop:
		return len(result.Pop.Jobs) == 0
	case *api.Result_Claim:
		return len(result.Claim.Runs) == 0
	case *api.Result_Redrive:
		return result.Redrive.Jobs == 0 && result.Redrive.Next == nil
	}
	return false
}

// IsClaim tells whether CompleteReply may have anything to add for a command.
func IsClaim(cmd *api.Command) bool { return len(cmd.Effects) == 1 && cmd.Effects[0].GetClaim() != nil }

// CompleteReply adds to a command's reply what was left out of the stored one because the leader can
// read it when it answers: the histories of claimed runs.
func (m *Machine) CompleteReply(cmd *api.Command, reply []byte) []byte {
	return m.CompleteReplyWith(cmd, reply, nil)
}

type keyReader struct{ tx *state.Tx }

func (r keyReader) Get(key string) *api.KeyValue {
	if r.tx.WantNamed(kv.Values, key) || kv.Unsure(r.tx, key) != nil {
		return nil
	}
	return kv.Get(r.tx, key)
}

// CompleteReplyWith is CompleteReply for a leader that adds more to the result of a claim.
func (m *Machine) CompleteReplyWith(cmd *api.Command, reply []byte, add func(*api.ClaimResult, KeyReader)) []byte {
	if !IsClaim(cmd) {
		return reply
	}
	var decoded api.Reply
	if decoded.UnmarshalVTUnsafe(reply) != nil || len(decoded.Results) == 0 {
		return reply
	}
	claimed := decoded.Results[0].GetClaim()
	if claimed == nil { // The client has used the number of another request.
		return reply
	}
	m.tx.Enter(cmd.Namespace)
	err := guarded(m.tx, func() *api.Error {
		err := workflow.CompleteClaim(m.tx, claimed)
		if err == nil && add != nil {
			add(claimed, keyReader{m.tx})
		}
		return err
	})
	if err != nil {
		err.OutcomeUnknown = true
		return err.Encoded()
	}
	return api.Encode(&decoded)
}
