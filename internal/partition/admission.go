package partition

import (
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

// admit queues a command or refuses it. The queue is bounded by how long its first request has
// waited, and that bound is shorter for new work than for work that has begun, so that an overloaded
// partition finishes what it has. A worker's renewal goes first: if it waited its turn the lease
// could lapse, and all of the worker's runs would be claimed and replayed on top of the overload.
func (l *leader) admit(r *Request) {
	var delay time.Duration
	if len(l.queue) > 0 {
		delay = l.host.Mono() - l.queue[0].queuedAt
	}
	switch {
	case renews(r.command) && len(l.queue) < queuedRequests+entryRequests && l.queuedBytes < queuedBytes+2*api.MaxCommandBytes:
		l.enqueue(r)
		r.queuedAt -= delay
		l.queue = slices.Insert(l.queue[:len(l.queue)-1], 0, r)
	case len(l.queue) >= queuedRequests || l.queuedBytes >= queuedBytes,
		delay > begunWorkDelay,
		delay > newWorkDelay && !r.relayed && !continuesWork(r.command):
		l.refuse(r, errOverloaded)
	default:
		l.enqueue(r)
	}
}

func renews(cmd *api.Command) bool {
	return len(cmd.GetEffects()) == 1 && cmd.Effects[0].GetRenew().GetLeaseMs() > 0 && !cmd.Effects[0].GetRenew().GiveUp
}

// continuesWork tells whether a command is about a run, job or group that is already there.
func continuesWork(cmd *api.Command) bool {
	return cmd.Step != nil || slices.ContainsFunc(cmd.Effects, func(effect *api.Effect) bool {
		switch effect.Kind.(type) {
		case *api.Effect_Pop, *api.Effect_Ack, *api.Effect_Extend, *api.Effect_Release, *api.Effect_SyncGroup,
			*api.Effect_Claim, *api.Effect_Renew, *api.Effect_Yield, *api.Effect_Finish, *api.Effect_Signal, *api.Effect_Control:
			return true
		}
		return false
	})
}
