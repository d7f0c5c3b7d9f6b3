package view

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// Browses tells whether a query may read many rows. No step of a run waits for such a one.
func Browses(q *api.Query) bool {
	switch q.Kind.(type) {
	case *api.Query_Get, *api.Query_AwaitStep, *api.Query_AwaitUpdate, *api.Query_DescribeRun, *api.Query_DescribeQueue, *api.Query_DescribeGroup:
		return false
	}
	return true
}

// pageDraft is the machine's Draft.
//
// Each time slice is a whole query, which begins where the last one ended. So entries may be applied in
// between, and the answer is what a client would have made of several short pages.
type pageDraft struct {
	reply *api.Reply
	page  state.Page
}

func (d *pageDraft) Empty() bool { return d.page.Bytes() == 0 && d.reply.GetListRuns().GetCount() == 0 }

func (d *pageDraft) Reply() *api.Reply { return d.reply }

// Browse is Query, but stops soon after it is late. It then gives a draft to go on from, with the same
// query, and the reply is a short page that may be sent instead.
func (m *Machine) Browse(q *api.Query, earlier Draft, late func() bool) (*api.Reply, state.Topic, Draft) {
	draft, own := earlier.(*pageDraft)
	if earlier != nil && !own && !earlier.Empty() {
		return earlier.Reply(), 0, nil // The format has changed since, and the client goes on from this short page.
	}
	tx := m.tx
	tx.Enter(q.Namespace)
	if draft != nil {
		tx.Room = draft.page
	}
	tx.Room.BeginSlice(late, inOneSlice(q))
	reply, wait := m.query(q)
	if !tx.Conclude() { // The next attempt must begin where this one did.
		return &api.Reply{Error: errMissed}, 0, nil
	}
	if draft != nil && !draft.Empty() {
		if reply.Error != nil {
			return draft.reply, 0, nil // The client meets the error when it goes on.
		}
		prependItems(draft.reply, reply)
		wait = 0
	}
	if !tx.Room.Paused() {
		return reply, wait, nil
	}
	if !inOneSlice(q) {
		resumeAfter(q, reply)
	}
	return reply, 0, &pageDraft{reply, tx.Room}
}

// inOneSlice is true of two pages whose rows lie together, and so are cheap. That of a route's keys must not
// show half of a transaction. The first of a stream may begin at a record that is about to be dropped.
func inOneSlice(q *api.Query) bool {
	_, byOffset := q.GetRead().GetFrom().(*api.Read_Offset)
	return q.GetScan() != nil && q.SlotEnd == q.Slot+1 || q.GetRead() != nil && !byOffset
}

// resumeAfter makes a query begin where a reply ends.
func resumeAfter(q *api.Query, reply *api.Reply) {
	switch kind := reply.Kind.(type) {
	case *api.Reply_Scan:
		q.GetScan().After = kind.Scan.After
	case *api.Reply_Changes:
		q.GetChanges().After = new(kind.Changes.Position)
	case *api.Reply_Read:
		q.GetRead().From, q.GetRead().Epoch = &api.Read_Offset{Offset: kind.Read.NextOffset}, new(kind.Read.Epoch)
		q.GetRead().Provenance = kind.Read.Provenance
	case *api.Reply_ListDead:
		q.GetListDead().After = kind.ListDead.After
	case *api.Reply_ListLeased:
		q.GetListLeased().After = kind.ListLeased.After
	case *api.Reply_ListRuns:
		q.GetListRuns().Page = kind.ListRuns.NextPage
	case *api.Reply_ListBulks:
		q.GetListBulks().After = kind.ListBulks.After
	case *api.Reply_ListSchedules:
		q.GetListSchedules().After = kind.ListSchedules.After
	case *api.Reply_ListUsage:
		q.GetListUsage().After = kind.ListUsage.After
	case *api.Reply_CountRuns:
		q.GetCountRuns().After = kind.CountRuns.After
	case *api.Reply_ListQueues:
		q.GetListQueues().After = kind.ListQueues.After
	case *api.Reply_ListStreams:
		q.GetListStreams().After = kind.ListStreams.After
	case *api.Reply_ListGroups:
		q.GetListGroups().After = kind.ListGroups.After
	}
}

// prependItems puts the items of an earlier reply before those of the next.
func prependItems(earlier, next *api.Reply) {
	switch kind := next.Kind.(type) {
	case *api.Reply_Scan:
		kind.Scan.Keys = append(earlier.GetScan().Keys, kind.Scan.Keys...)
	case *api.Reply_Changes:
		kind.Changes.Changes = append(earlier.GetChanges().Changes, kind.Changes.Changes...)
	case *api.Reply_Read:
		kind.Read.Records = append(earlier.GetRead().Records, kind.Read.Records...)
	case *api.Reply_ListDead:
		kind.ListDead.Jobs = append(earlier.GetListDead().Jobs, kind.ListDead.Jobs...)
	case *api.Reply_ListLeased:
		kind.ListLeased.Jobs = append(earlier.GetListLeased().Jobs, kind.ListLeased.Jobs...)
	case *api.Reply_ListRuns:
		kind.ListRuns.Runs = append(earlier.GetListRuns().Runs, kind.ListRuns.Runs...)
		kind.ListRuns.Count += earlier.GetListRuns().Count
	case *api.Reply_ListBulks:
		kind.ListBulks.Bulks = append(earlier.GetListBulks().Bulks, kind.ListBulks.Bulks...)
	case *api.Reply_ListSchedules:
		kind.ListSchedules.Schedules = append(earlier.GetListSchedules().Schedules, kind.ListSchedules.Schedules...)
	case *api.Reply_ListUsage:
		kind.ListUsage.Usages = append(earlier.GetListUsage().Usages, kind.ListUsage.Usages...)
	case *api.Reply_CountRuns:
		kind.CountRuns.Workflows = append(earlier.GetCountRuns().Workflows, kind.CountRuns.Workflows...)
	case *api.Reply_ListQueues:
		kind.ListQueues.Queues = append(earlier.GetListQueues().Queues, kind.ListQueues.Queues...)
	case *api.Reply_ListStreams:
		kind.ListStreams.Streams = append(earlier.GetListStreams().Streams, kind.ListStreams.Streams...)
	case *api.Reply_ListGroups:
		kind.ListGroups.Groups = append(earlier.GetListGroups().Groups, kind.ListGroups.Groups...)
	}
}
