package workflow

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/spelling"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A bulk action is a row in each partition, with a deadline. Its place in the search moves in the entry that treats the runs,
// and both halves of a split go on from that place, so each run is treated once.
//
// An order goes around the partitions in the order of their slots, from the first, which takes the command. Orders only
// ever add to what is known, so they may be repeated and may overtake each other. The first round begins the action. Another
// collects the news that it is over, and a last one tells that to all, whose rows then begin their retention.

const (
	// bulkPauseMs lies between two turns of an action, each of which judges at most state.StepRows runs.
	bulkPauseMs = 10
	// bulkSearchShare is the part of a query's budget that one turn may search for.
	bulkSearchShare = 4
	// bulkRepeatMs is how often a partition that has done its share sends its order again, since a recovery may lose one. The
	// first sends it around. Others send it to the first, which ends the action everywhere if it no longer has it under way.
	bulkRepeatMs = 60_000
	// bulkGraceMs is how much longer than the first partition the others keep their shares. A list goes by the first.
	bulkGraceMs = 60_000
	// An action that waits for room looks again after as long as it has waited, within these bounds, since each look writes its row.
	firstBulkRestMs, longestBulkRestMs = 250, 20_000
)

// bulk is one operation's draft of a partition's share.
type bulk struct {
	pb.Bulk
	tx        *state.Tx
	key       state.Key
	wasAgenda state.Table
	// loadApart says that the order's payload and uids are in a row of their own, so that no turn writes them again.
	loadApart bool
}

// loadBulk gives one without an order if there is no row.
func loadBulk(tx *state.Tx, id string) *bulk {
	b := &bulk{tx: tx, key: tx.Key(Bulks).Name(id).In(state.WholePartition)}
	if load := new(api.Bulk); tx.Load(b.key, &b.Bulk) && tx.HasFormat(14) && tx.Load(b.loadKey(), load) {
		b.Order.Bulk.Payload, b.Order.Bulk.Uids, b.loadApart = load.Payload, load.Uids, true
	}
	if slot := tx.Config().Slot; b.Slot != slot {
		b.Slot, b.Treated, b.Refused, b.Refusal = slot, 0, 0, ""
		if b.Begun {
			b.stagger(b.NextUs)
		}
	}
	b.wasAgenda = b.agenda()
	return b
}

func (b *bulk) loadKey() state.Key { return b.tx.BareKey(bulkLoads).Bytes(b.key[1:]...) }

func (b *bulk) write() {
	what := b.Order.Bulk
	load := &api.Bulk{Payload: what.Payload, Uids: what.Uids}
	if b.tx.HasFormat(14) && len(load.Payload)+len(load.Uids) > 0 {
		if !b.loadApart {
			b.tx.Save(b.loadKey(), load)
		}
		what.Payload, what.Uids, b.loadApart = nil, nil, true
	}
	b.tx.Save(b.key, &b.Bulk)
	what.Payload, what.Uids = load.Payload, load.Uids
}

func (b *bulk) dropLoad() {
	if b.loadApart {
		b.tx.Delete(b.loadKey())
		b.loadApart = false
	}
}

func (b *bulk) completed() bool      { return b.Searched && len(b.Found) == 0 && len(b.PastFrom) == 0 }
func (b *bulk) over() bool           { return b.completed() || b.Order.Stopped }
func (b *bulk) overEverywhere() bool { return b.Order.GetOverBelow() == api.Slots }

func (b *bulk) agenda() state.Table {
	if b.overEverywhere() {
		return state.Chores
	}
	return state.Deadlines
}

// StartBulk begins a bulk action, unless it is a repeat. It is for the first partition, but for a deletion that has begun there.
func StartBulk(tx *state.Tx, request *api.Bulk) *api.Error {
	if request.BegunAtMs != 0 {
		return takeBegunDeletion(tx, request)
	}
	known := loadBulk(tx, request.Id).Order.GetBulk()
	if known == nil {
		takeBulkOrder(tx, &pb.BulkOrder{Bulk: request, CreatedAtMs: tx.Now})
		return nil
	}
	if sameDigest(known.PayloadDigest, request.PayloadDigest) ||
		spelling.CouldRespell(len(known.Payload), len(request.Payload)) && bytes.Equal(valueOf(tx, known.Payload), valueOf(tx, request.Payload)) {
		known.Payload, known.PayloadDigest = request.Payload, request.PayloadDigest
	}
	if !bytes.Equal(api.Encode(known), api.Encode(request)) {
		return api.Errorf(api.Code_CODE_ALREADY_EXISTS, "the id %q is taken by another bulk action: use a new one", request.Id)
	}
	return nil
}

// StopBulk does nothing where the action has yet to come. The first partition's order will stop it there.
func StopBulk(tx *state.Tx, stop *api.StopBulk) {
	if order := loadBulk(tx, stop.Id).Order; order != nil {
		order.Stopped = true
		takeBulkOrder(tx, order)
	}
}

func takeBulkOrder(tx *state.Tx, order *pb.BulkOrder) {
	b := loadBulk(tx, order.Bulk.Id)
	underWay := b.Order.GetCreatedAtMs() == order.CreatedAtMs && !b.overEverywhere()
	switch known, next := b.Order, tx.Config().SlotEnd; {
	case order.Again && !underWay && (b.Slot == 0 || order.OverBelow == api.Slots):
		if order.OverBelow = api.Slots; next < api.Slots {
			sendBulkOrder(tx, next, order)
		}
		return
	case order.Again && b.Slot == 0 && order.OverBelow < api.Slots:
		return
	case known == nil || known.CreatedAtMs < order.CreatedAtMs:
		b.dropLoad()
		b.Bulk = pb.Bulk{
			Order: &pb.BulkOrder{Bulk: order.Bulk, CreatedAtMs: order.CreatedAtMs}, CameAtMs: tx.Now, ScheduledMs: b.ScheduledMs, Slot: b.Slot,
		}
		b.Order.Stopped = mayHaveExpired(tx, order)
	case known.CreatedAtMs == order.CreatedAtMs && b.overEverywhere() && b.Slot != 0 && order.OverBelow == b.Slot:
		order.OverBelow, order.Again = api.Slots, false // The first partition has lost that news.
		sendBulkOrder(tx, 0, order)
		return
	case known.CreatedAtMs > order.CreatedAtMs, b.overEverywhere(),
		!order.Again && order.OverBelow <= known.OverBelow && (known.Stopped || !order.Stopped):
		return
	}
	b.Order.OverBelow = max(b.Order.OverBelow, order.OverBelow)
	// A share that is not over although all are said to be was set back by a recovery, and has no way to say so.
	b.Order.Stopped = b.Order.Stopped || order.Stopped || b.overEverywhere() && !b.completed()
	b.save()
	b.passOn(order.Again)
}

// mayHaveExpired tells whether an order that finds no share may be of a later round than one that was done here, and has outlived it.
// Its age counts too, since a recovery may have cost this partition all trace of the action.
func mayHaveExpired(tx *state.Tx, order *pb.BulkOrder) bool {
	return (order.Again || order.OverBelow > 0) &&
		(tx.MayHaveForgottenBulk(order.CreatedAtMs) || tx.Now-order.CreatedAtMs > tx.Settings().RunRetentionMs)
}

// passOn sends the order to the next partition. The last sends the first only the news that all is over.
func (b *bulk) passOn(again bool) {
	config := b.tx.Config()
	order := &pb.BulkOrder{Bulk: b.Order.Bulk, CreatedAtMs: b.Order.CreatedAtMs, Stopped: b.Order.Stopped, Again: again}
	switch {
	case b.overEverywhere():
		order.OverBelow = api.Slots
	case b.over() && b.Order.OverBelow == config.Slot:
		order.OverBelow = config.SlotEnd
	}
	if config.SlotEnd < api.Slots || order.OverBelow == api.Slots && !b.overEverywhere() {
		sendBulkOrder(b.tx, config.SlotEnd%api.Slots, order)
	}
}

func sendBulkOrder(tx *state.Tx, slot uint32, order *pb.BulkOrder) {
	send(tx, slot, &pb.Message{Kind: &pb.Message_Bulk{Bulk: order}})
}

func (b *bulk) save() {
	tx := b.tx
	tx.Reschedule(b.wasAgenda, b.key, b.ScheduledMs, 0)
	switch {
	case b.overEverywhere():
		if b.ScheduledMs = tx.Aged(tx.Settings().RunRetentionMs + b.graceMs()); tx.HasFormat(12) {
			b.KeptSinceMs = tx.Aging()
		}
	case !b.over():
		b.ScheduledMs = max(tx.Now+b.restMs(), b.NextUs/1000)
	default:
		b.ScheduledMs = tx.Now + bulkRepeatMs
	}
	tx.Reschedule(b.agenda(), b.key, 0, b.ScheduledMs)
	b.write()
}

// restMs lies between two turns.
func (b *bulk) restMs() int64 {
	if b.tx.Bears(b.Order.Bulk.TurnsBear()) {
		return bulkPauseMs
	}
	return min(max(b.tx.Now-max(b.NextUs/1000, b.CameAtMs), firstBulkRestMs), longestBulkRestMs)
}

func (b *bulk) graceMs() int64 {
	if b.Slot == 0 {
		return 0
	}
	return bulkGraceMs
}

// expire removes a share whose chore has come, unless the retention has been raised.
func (b *bulk) expire(at int64) {
	tx := b.tx
	if tx.HasFormat(12) && b.KeptSinceMs == 0 && tx.MayBeEarlyRemoval(at) { // Format 9 has not noted when the retention began.
		b.KeptSinceMs = at
	}
	if b.KeptSinceMs != 0 {
		b.ScheduledMs = tx.KeptUntil(b.KeptSinceMs, tx.RunRetention(b.KeptSinceMs)+b.graceMs())
	}
	if b.ScheduledMs != 0 {
		tx.Reschedule(state.Chores, b.key, 0, b.ScheduledMs)
		b.write()
		return
	}
	tx.NoteForgottenBulk(b.Order.CreatedAtMs)
	tx.Delete(b.key)
	b.dropLoad()
}

func bulkDue(tx *state.Tx, id string, at int64) (rows int) {
	b := loadBulk(tx, id)
	if b.ScheduledMs != at {
		return 1
	}
	if b.ScheduledMs = 0; b.overEverywhere() {
		b.expire(at)
		return 1
	}
	wasOver := b.over()
	if what := b.Order.Bulk; !tx.Bears(what.TurnsBear()) || wasOver && !tx.Bears(what.Bears()) { // A repeat of the order has all of the request.
		b.save()
		return 1
	}
	if !wasOver {
		rows = b.takeTurn()
	}
	if b.save(); wasOver && b.Slot != 0 {
		sendBulkOrder(tx, 0, &pb.BulkOrder{Bulk: b.Order.Bulk, CreatedAtMs: b.Order.CreatedAtMs, Again: true})
	} else if b.over() {
		b.passOn(wasOver)
	}
	return 1 + rows
}

// takeTurn treats the runs that the last turn has found, and finds the next. So their rows can be fetched in between.
func (b *bulk) takeTurn() (rows int) {
	tx, filter := b.tx, proto.CloneOf(b.Order.Bulk.Filter)
	filter.Unfinished, filter.Page, filter.Limit = !b.deletes(), b.Page, state.StepRows
	filter.CreatedBeforeMs = min(cmp.Or(filter.CreatedBeforeMs, b.CameAtMs+1), b.CameAtMs+1)
	s, r := newSearch(tx, state.Slots{From: tx.Config().Slot, End: tx.Config().SlotEnd}, filter), state.Borrow[run](tx)
	s.alsoPausing = tx.HasFormat(12) && filter.Status == api.RunStatus_RUN_STATUS_PAUSED

	if !b.Begun {
		b.stagger(b.CameAtMs * 1000)
	}
	if !b.Begun && b.deletes() {
		b.PastFrom, _ = b.rangeIn(replacedList(tx, stillEnding))
	}
	b.Begun, b.NextUs = true, max(b.NextUs, b.CameAtMs*1000, (tx.Now-4*bulkPauseMs)*1000) // A late turn makes up for little.
	for ; len(b.Found) > 0 && b.rateAllows() && !tx.ShouldYield(); b.Found = b.Found[1:] {
		id := b.Found[0]
		if rows++; tx.Owns(api.NameSlot(tx.Namespace, id)) && s.matches(r.reload(tx, id).listed()) && (b.deletes() || !r.listed().endDecided()) {
			b.treatIfNamed(id, r.listed().uid())
		}
	}
	if slot, one := b.onlySlot(); one && !tx.Owns(slot) { // After a split, a search would step over all of its runs at once.
		b.Searched, b.PastFrom = true, nil
	}
	if b.Searched && len(b.Found) == 0 && len(b.PastFrom) > 0 && !tx.ShouldYield() {
		rows += b.deleteReplaced(s)
	}
	if len(b.Found) > 0 || b.Searched {
		return rows
	}
	s.scan = tx.ScanOwn
	s.page.Shrink(bulkSearchShare)
	s.walk(func(id string) bool {
		fits := s.page.Consider(true, len(id))
		if fits {
			b.Found = append(b.Found, strings.Clone(id))
		}
		return fits
	})
	b.Page, b.Searched = s.at, !s.page.Cut()
	if tx.Cold() {
		for _, id := range b.Found {
			tx.WantNamed(Runs, id)
		}
	}
	return rows
}

func (b *bulk) rateAllows() bool { return b.NextUs/1000 <= b.tx.Now }

// names is false for a run that the action's uids leave out, if it has any.
func (b *bulk) names(uid string) bool {
	return len(b.Order.Bulk.Uids) == 0 || slices.Contains(b.Order.Bulk.Uids, uid)
}

func (b *bulk) treatIfNamed(id, uid string) {
	what := b.Order.Bulk
	if !b.names(uid) {
		return
	}
	if b.deletes() {
		b.count(b.deleteLatest(id))
		return
	}
	err := b.tx.Atomically(func() (err *api.Error) {
		if what.Action == api.Bulk_ACTION_RESUME && b.tx.HasFormat(12) && what.Reason != api.KeyInDoubtCode {
			if err := load(b.tx, id).checkBulkResume(); err != nil {
				return err
			}
		}
		if what.Action != api.Bulk_ACTION_SIGNAL {
			return Control(b.tx, &api.Control{RunId: id, Action: api.Control_Action(what.Action), Reason: what.Reason})
		}
		_, err = Signal(b.tx, &api.Signal{RunId: id, Name: what.Signal, Payload: what.Payload})
		return err
	})
	if err != nil && what.Action == api.Bulk_ACTION_SIGNAL && b.tx.HasFormat(12) {
		undeliveredSignal(b.tx, uid, &api.Signal{RunId: id, Name: what.Signal, Payload: what.Payload}, api.Undelivered_REASON_FAILED, err.Message)
	}
	b.count(err)
}

// count notes what has become of one run.
func (b *bulk) count(refusal *api.Error) {
	if refusal != nil {
		b.Refused, b.Refusal = b.Refused+1, refusal.Message
	} else {
		b.Treated++
	}
	b.NextUs += b.microsPerRun()
}

// stagger puts the next run off by the partition's place among the slots. All partitions would otherwise treat their runs in step.
func (b *bulk) stagger(fromUs int64) {
	if _, one := b.onlySlot(); !one && b.tx.HasFormat(12) {
		b.NextUs = fromUs + b.microsPerRun()*int64(b.Slot)/api.Slots
	}
}

// onlySlot gives the slot of all runs that can match, if they must share one.
func (b *bulk) onlySlot() (slot uint32, one bool) {
	namespace, prefix := b.tx.Namespace, b.Order.Bulk.Filter.IdPrefix
	return api.NameSlot(namespace, prefix), api.SingleRoute(namespace) || api.Route(prefix) != prefix
}

// microsPerRun gives the partition its slots' share of the rate, or all of it if the runs can lie in only one slot.
func (b *bulk) microsPerRun() int64 {
	what, config := b.Order.Bulk, b.tx.Config()
	slots := int64(config.SlotEnd - config.Slot)
	if _, one := b.onlySlot(); one {
		slots = api.Slots
	}
	share := int64(cmp.Or(what.Rate, api.DefaultBulkRate)) * slots
	return (1_000_000*api.Slots + share - 1) / share
}

// ListBulks gives some slots' share of each bulk action. Only that of the first slot has more of the request than its id.
func ListBulks(tx *state.Tx, slots state.Slots, q *api.ListBulks) *api.ListBulksResult {
	result, page := &api.ListBulksResult{After: q.After}, tx.Page(q.Limit)
	from, to := tx.Key(Bulks).Named(q.Id, q.After)
	if q.Id != "" {
		to = tx.Key(Bulks).Name(q.Id).End()
	}
	for key, value := range tx.Browse(from, to) {
		if !page.Consider(true, len(value)) {
			break
		}
		parts := key.Parts()
		result.After = parts.Name()
		result.Bulks = append(result.Bulks, loadBulk(tx, result.After).info(slots))
	}
	result.More, result.After = page.End(result.After)
	return result
}

func (b *bulk) info(slots state.Slots) *api.BulkInfo {
	info := &api.BulkInfo{Bulk: b.Order.Bulk, Status: api.BulkInfo_STATUS_RUNNING, CreatedAtMs: b.Order.CreatedAtMs}
	info.NamedRuns = uint32(len(info.Bulk.Uids))
	if slots.From == 0 && info.Bulk.Action == api.Bulk_ACTION_DELETE && b.tx.HasFormat(14) {
		info.Digest = digestOf(b.Order)
	}
	if info.Bulk.Payload, info.Bulk.PayloadDigest, info.Bulk.Uids = nil, nil, nil; slots.From != 0 {
		info.Bulk = &api.Bulk{Id: info.Bulk.Id}
	}
	if slots.Has(b.Slot) {
		info.Treated, info.Refused, info.Refusal = b.Treated, b.Refused, b.Refusal
	}
	if b.Begun || b.over() {
		info.SlotsBegun = slots.End - slots.From
	}
	if b.completed() {
		info.Status, info.SlotsOver = api.BulkInfo_STATUS_COMPLETED, info.SlotsBegun
	} else if b.over() {
		info.Status, info.SlotsOver = api.BulkInfo_STATUS_STOPPED, info.SlotsBegun
	}
	return info
}
