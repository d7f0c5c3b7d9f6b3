package thin

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/crc32"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// onlyLookSince is the first format whose leaders know TURN_ONLY_LOOK.
const onlyLookSince = 9

var (
	errNoID     = api.Errorf(api.Code_CODE_INVALID, "a write needs an id with a session of %d bytes, and a number", api.SessionBytes)
	errNoWorker = api.Errorf(api.Code_CODE_INVALID, "a thin link does not carry a worker's requests")
)

func waitOf(r *api.ThinRequest) time.Duration {
	return min(time.Duration(r.WaitMs)*time.Millisecond, api.MaxWait)
}

// respond does what a request asks, unless that has been refused already.
func (l *link) respond(ctx context.Context, r *api.ThinRequest, refusal *api.Error) *api.ThinResponse {
	response := &api.ThinResponse{Tag: r.Tag}
	var err error
	if refusal == nil {
		refusal = l.check(r)
	}
	if refusal != nil {
		// Another node may have judged an earlier copy otherwise.
		err = &api.Error{Code: refusal.Code, Message: refusal.Message, OutcomeUnknown: r.InDoubt && !refusal.IsForAllCopies()}
	} else {
		err = l.perform(ctx, r, response)
	}
	if err != nil {
		refusal = cmp.Or(proto.CloneOf(driver.Refusal(err)), &api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: err.Error(), OutcomeUnknown: r.Id != nil})
		if refusal.Code == api.Code_CODE_MOVED {
			refusal.Code = api.Code_CODE_UNAVAILABLE
		}
		response = &api.ThinResponse{Tag: r.Tag, Reply: &api.Reply{Error: refusal}}
	}
	if driver.TellsOfSteps(response.Reply) || driver.MayReplaceRun(cmp.Or(r.GetCommand(), r.GetTransaction())) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.news++
	}
	return response
}

// check addresses a request within the link's namespace, and says why the client may not send it. The driver itself may do anything.
func (l *link) check(r *api.ThinRequest) *api.Error {
	needs := api.Right_RIGHT_ADMIN
	switch kind := r.Kind.(type) {
	case *api.ThinRequest_Query:
		kind.Query.Namespace = l.Namespace
		return kind.Query.Permitted(l.Grant)
	case *api.ThinRequest_Watch, *api.ThinRequest_FindDead:
		return l.Grant.Allows(api.Right_RIGHT_READ, l.Namespace)
	case *api.ThinRequest_FindJobs:
		return l.Grant.Allows(api.Right_RIGHT_WRITE, l.Namespace)
	case *api.ThinRequest_Command, *api.ThinRequest_Transaction:
		cmd := cmp.Or(r.GetCommand(), r.GetTransaction())
		cmd.Namespace, cmd.Id, cmd.WaitMs, needs = l.Namespace, nil, uint32(waitOf(r).Milliseconds()), api.Right_RIGHT_WRITE
		if cmd.Step != nil || len(cmd.Effects) > 0 && cmd.Effects[0].Needs() == api.Right_RIGHT_WORKER {
			return errNoWorker
		}
		if cmd.IdempotencyKey == "" {
			_ = cmd.Address(func() string { return routeOf(r.Id) }) // The driver meets the same error.
		}
		// A transaction's rights are judged later, since its reads must be confirmed before it is refused.
		if refusal := cmd.Permitted(l.Grant); refusal != nil && r.GetCommand() != nil {
			return refusal
		}
	}
	if len(r.Id.GetSession()) != api.SessionBytes || r.Id.Number == 0 {
		return errNoID
	}
	return l.Grant.Allows(needs, l.Namespace)
}

// routeOf stands in for a random route, and is the same on every node.
func routeOf(id *api.RequestId) string {
	sum := crc32.ChecksumIEEE(append(binary.BigEndian.AppendUint64(nil, id.GetNumber()), id.GetSession()...))
	return strconv.FormatUint(uint64(sum), 36)
}

func (l *link) onBehalf(ctx context.Context, r *api.ThinRequest) context.Context {
	return driver.OnBehalf(ctx, r.Id, l.Grant.SessionPrefix(), r.InDoubt)
}

func (l *link) perform(ctx context.Context, r *api.ThinRequest, out *api.ThinResponse) (err error) {
	switch d := l.driver; kind := r.Kind.(type) {
	case *api.ThinRequest_Command:
		out.Reply, err = l.do(ctx, r, kind.Command)
	case *api.ThinRequest_Transaction:
		out.Reply, err = l.transact(l.onBehalf(ctx, r), r, kind.Transaction)
	case *api.ThinRequest_Query:
		if out.Reply, err = l.ask(ctx, r, kind.Query); !l.Grant.MayUseLeases() {
			out.Reply.HideLeases()
		}
	case *api.ThinRequest_Watch:
		var watch *driver.Watch
		if watch, err = d.Watch(ctx, l.Namespace, kind.Watch.Key, kind.Watch.Prefix, kind.Watch.Cursor); err == nil && kind.Watch.Cursor == "" {
			out.Cursors = []string{watch.Cursor()}
		} else if err == nil {
			out.Changes, out.Cursors, err = watch.PollWithCursors(ctx, waitOf(r))
		}
	case *api.ThinRequest_FindJobs:
		out.Spans, err = d.FindJobs(ctx, l.Namespace, kind.FindJobs, waitOf(r))
	case *api.ThinRequest_FindDead:
		out.Spans, err = d.FindDead(ctx, l.Namespace, kind.FindDead.Queue)
	case *api.ThinRequest_Retain:
		effect, refusal := kind.Retain.Effect()
		if refusal != nil {
			return refusal
		}
		_, err = d.Do(l.onBehalf(ctx, r), &api.Command{Namespace: l.Namespace, Effects: []*api.Effect{effect}})
	case *api.ThinRequest_SetLimit:
		err = d.SetLimit(l.onBehalf(ctx, r), l.Namespace, kind.SetLimit)
	case *api.ThinRequest_RemoveLimit:
		err = d.RemoveLimit(l.onBehalf(ctx, r), l.Namespace, kind.RemoveLimit)
	}
	return err
}

// do answers the beginning or the stop of a bulk action with its progress.
func (l *link) do(ctx context.Context, r *api.ThinRequest, cmd *api.Command) (_ *api.Reply, err error) {
	var effect *api.Effect
	if len(cmd.Effects) == 1 && len(cmd.Conditions) == 0 {
		effect = cmd.Effects[0]
	}
	var info *api.BulkInfo
	switch kind := effect.GetKind().(type) {
	case *api.Effect_Bulk:
		info, err = l.driver.StartBulk(l.onBehalf(ctx, r), l.Namespace, kind.Bulk)
	case *api.Effect_StopBulk:
		info, err = l.driver.StopBulk(ctx, l.Namespace, kind.StopBulk.Id)
	default:
		return l.driver.Do(l.onBehalf(ctx, r), cmd)
	}
	return &api.Reply{Kind: &api.Reply_ListBulks{ListBulks: &api.ListBulksResult{Bulks: []*api.BulkInfo{info}}}}, err
}

// transact answers with a conflict in place of any refusal that may rest on a stale read.
func (l *link) transact(ctx context.Context, r *api.ThinRequest, cmd *api.Command) (reply *api.Reply, err error) {
	turn, reads := l.removeTurn(r.Turn), new(driver.Reads)
	for _, condition := range cmd.Conditions {
		reads.Add(condition)
	}
	if refusal := cmd.Permitted(l.Grant); refusal != nil {
		return nil, cmp.Or[error](l.confirm(ctx, reads, turn), refusal)
	}
	if len(cmd.Effects) == 0 && !cmd.IsCheckpoint() { // To confirm would pass over a condition that the log refuses to judge.
		return nil, l.confirm(ctx, reads, turn)
	}
	reply, err = l.driver.Transact(ctx, cmd, turn)
	if refusal := driver.Refusal(err); driver.SkipsConditions(refusal) && !refusal.OutcomeUnknown {
		err = cmp.Or(l.confirm(ctx, reads, nil), err)
	}
	return reply, err
}

func (l *link) confirm(ctx context.Context, reads *driver.Reads, turn *driver.Turn) error {
	err := l.driver.Confirm(ctx, l.Namespace, reads, turn)
	if refusal := driver.Refusal(err); refusal.GetOutcomeUnknown() { // Conditions change nothing.
		return api.Errorf(refusal.Code, "%s", refusal.Message)
	}
	return err
}

// takeTurn keeps the turn for the transaction that will name it, for as long as a leader would.
func (l *link) takeTurn(ctx context.Context, tag uint64, key string, afterConflict bool) (*api.Reply, error) {
	value, turn, err := l.driver.TakeTurn(ctx, driver.Swap{Namespace: l.Namespace, Key: key, AfterConflict: afterConflict})
	reply := &api.Reply{Kind: &api.Reply_Key{Key: value}}
	if turn != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.turns[tag] != nil { // The client has used a tag twice.
			turn.Pass()
			return reply, err
		}
		l.turns[tag], reply.Turn = turn, tag
		time.AfterFunc(api.TurnTime, func() { l.removeTurn(tag).Pass() })
	}
	return reply, err
}

func (l *link) removeTurn(tag uint64) *driver.Turn {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer delete(l.turns, tag)
	return l.turns[tag]
}

func (l *link) ask(ctx context.Context, r *api.ThinRequest, q *api.Query) (*api.Reply, error) {
	d, namespace := l.driver, l.Namespace
	switch kind := q.Kind.(type) {
	case *api.Query_Get:
		if q.Turn == api.Turn_TURN_NOT_YET {
			look := &api.Query{Namespace: namespace, Consistency: api.Consistency_CONSISTENCY_HINT, Turn: q.Turn, Kind: kind}
			if d.HasFormat(onlyLookSince) {
				look.Turn = api.Turn_TURN_ONLY_LOOK
			}
			return d.Ask(ctx, look)
		}
		if q.Turn != api.Turn_TURN_UNSPECIFIED {
			return l.takeTurn(ctx, r.Tag, kind.Get.GetKey(), q.Turn == api.Turn_TURN_AFTER_CONFLICT)
		}
	case *api.Query_Read:
		page, err := d.NextRecords(ctx, namespace, kind.Read, r.SinceMs, waitOf(r))
		return &api.Reply{Kind: &api.Reply_Read{Read: page}}, err
	case *api.Query_Scan:
		page, err := d.Scan(ctx, namespace, api.Consistency_CONSISTENCY_LINEARIZABLE, kind.Scan)
		return &api.Reply{Kind: &api.Reply_Scan{Scan: page}}, err
	case *api.Query_DescribeQueue:
		info, err := d.DescribeQueue(ctx, namespace, kind.DescribeQueue.GetQueue())
		return &api.Reply{Kind: &api.Reply_Queue{Queue: info}}, err
	case *api.Query_ListDead:
		page, err := d.ListDead(ctx, namespace, kind.ListDead)
		return &api.Reply{Kind: &api.Reply_ListDead{ListDead: page}}, err
	case *api.Query_ListRuns:
		page, err := d.ListRuns(ctx, namespace, kind.ListRuns)
		return &api.Reply{Kind: &api.Reply_ListRuns{ListRuns: page}}, err
	case *api.Query_ListBulks:
		page, err := d.ListBulks(ctx, namespace, kind.ListBulks)
		return &api.Reply{Kind: &api.Reply_ListBulks{ListBulks: page}}, err
	case *api.Query_ListSchedules:
		page, err := d.ListSchedules(ctx, namespace, kind.ListSchedules)
		return &api.Reply{Kind: &api.Reply_ListSchedules{ListSchedules: page}}, err
	case *api.Query_ListLimits:
		page, err := d.ListLimits(ctx, namespace, kind.ListLimits)
		return &api.Reply{Kind: &api.Reply_ListLimits{ListLimits: page}}, err
	case *api.Query_ListUsage:
		page, err := d.ListUsage(ctx, namespace, kind.ListUsage)
		return &api.Reply{Kind: &api.Reply_ListUsage{ListUsage: page}}, err
	}
	if _, ok := q.Name(); !ok || q.GetAwaitStep() != nil {
		return nil, api.Errorf(api.Code_CODE_INVALID, "a thin link does not carry this kind of query: use gRPC or HTTP")
	}
	return l.askByName(ctx, &api.Query{Namespace: namespace, Consistency: q.Consistency, WaitMs: uint32(waitOf(r).Milliseconds()), Kind: q.Kind})
}

// askByName lets a follower answer only once the driver has seen all of the partition that the client may have.
func (l *link) askByName(ctx context.Context, q *api.Query) (*api.Reply, error) {
	if q.Consistency != api.Consistency_CONSISTENCY_STALE {
		return l.driver.Ask(ctx, q)
	}
	q.Address()
	partition := l.driver.Layout().Owner(q.Slot).GetId()
	l.mu.Lock()
	news := l.news
	if l.covered[partition] < news {
		q.Consistency = api.Consistency_CONSISTENCY_LINEARIZABLE
	}
	l.mu.Unlock()
	reply, err := l.driver.Ask(ctx, q)
	if err == nil && l.driver.Layout().Owner(q.Slot).GetId() == partition {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.covered[partition] = max(l.covered[partition], news)
	}
	return reply, err
}
