package partition

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// Unserved is a parked request for which the state has something. Only one of the fields Query and Pop is set.
type Unserved struct {
	Tag   uint64
	Query *api.Query
	Pop   *api.Pop
	// Left is the time until a query's deadline.
	Left time.Duration
}

// Unserved asks the views anew for each parked query and pop. Its end at its own deadline would hide a wake-up that was lost.
// It leaves out the pops that the leader is going to look at again, and counts those that it has asked for. It is slow, and for tests.
func (p *Partition) Unserved() (found []Unserved, asked int) {
	if p.Stopped() || !p.Serving() {
		return nil, 0
	}
	defer p.failOnBadRead()
	p.views.UseWatches(nil) // They would vouch for themselves.
	defer p.views.UseWatches(&p.reads.watches)
	for _, r := range p.reads.parked.byDeadline {
		asked++
		if reply, topic := p.views.Query(proto.CloneOf(r.query)); topic == 0 && hasNews(reply) {
			found = append(found, Unserved{Tag: r.tag, Query: r.query, Left: r.deadline - p.host.Mono()})
		}
	}
	if l := p.leader; l != nil {
		for _, r := range l.polls.byDeadline {
			if !r.isPop() || l.willLookAt(r.topic) {
				continue
			}
			if asked++; p.views.HasReadyJob(r.command) {
				found = append(found, Unserved{Tag: r.tag, Pop: r.command.Effects[0].GetPop()})
			}
		}
	}
	return found, asked
}

func hasNews(reply *api.Reply) bool {
	if reply.Error != nil {
		return reply.Error.Code == api.Code_CODE_MOVED
	}
	return reply.GetChanges() == nil || len(reply.GetChanges().Changes) > 0
}

func (l *leader) willLookAt(topic state.Topic) bool {
	onTopic := func(r *Request) bool { return r.topic == topic }
	hasPoll := func(b *batch) bool { return b != nil && slices.ContainsFunc(b.polls, onTopic) }
	return slices.Contains(l.promising, topic) || slices.Contains(l.held, topic) || l.unseen[topic] > 0 ||
		slices.ContainsFunc(l.newPolls, onTopic) || hasPoll(l.next) || slices.ContainsFunc(l.inFlight, hasPoll)
}
