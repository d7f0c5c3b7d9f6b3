// Package limit bounds how many jobs or runs go at once, and how fast, across all partitions.
//
// Every partition has all the rules. Each scope that has work has one gate, in the slot that its name
// hashes to, and only that gate counts. Work that a rule applies to asks the gate for a permit, and is
// not ready until it has one:
//
//	work                       gate
//	would be ready -- ask ---> waits in a fair line
//	is ready       <- grant -- there is room
//	is handed out  -- used --> the rate begins to make up for it
//	ends           -- return > there is room for the next
//
// A job that nobody pops must not keep its room from others: see idle.go.
//
// Its invariants:
//
//   - A gate counts a permit from before its work has it until after its work is done. So the gate may
//     overcount, and never undercounts, however late a message is.
//   - Permits are asked for one at a time and in one order: a queue's before a workflow's, and a key's
//     before the one that all keys share. So no two pieces of work wait for each other.
//   - Work is handed out only with permits that are no older than their rules. Otherwise it asks again.
//   - Gates and permits lie in rows of one slot, and the relay delivers each message once. So a split
//     or a new leader changes nothing.
//
// Messages go through the relay even within a partition, so nothing here changes a row that its
// caller has loaded. journal/design/limits.md has the other designs.
package limit

import (
	"keelson.dev/keelson/internal/core/view/ready"
	"keelson.dev/keelson/internal/core/view/relay"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// The tables, and their keys' parts between the namespace and the slot. The exported ones are on an agenda.
const (
	rules     = state.LimitTables + iota // scope
	versions                             // none
	Gates                                // scope
	asks                                 // number
	Reviews                              // version, the last gate that was looked at; it has no rows but on the agenda
	Reminders                            // likewise: recovery, the next ask or count
	lines                                // and the rest of ready.Tables
)

const (
	idlers    = lines + ready.Tables + iota // scope, the job's slot and number
	Retries                                 // an ask; it has no rows but on the agenda
	sent                                    // partition, slot; from here on, rows have no namespace and stay for good
	received                                // partition, slot
	lastGap                                 // none
	RollCalls                               // none: it has one row
)

// Grant is a permit on its way to the work that asked for it.
type Grant = viewpb.LimitMessage_Grant

// Deliver handles a message. offer passes a grant to its job or run, and tells whether that has accepted it.
// recall asks a job to give back its permits, if they are still idle.
func Deliver(tx *state.Tx, body []byte, offer func(*state.Tx, *Grant) bool, recall func(*state.Tx, *viewpb.Asker), reporter Reporter) {
	message, err := tx.Decoder.LimitMessage(body)
	if err != nil {
		panic(err)
	}
	countReceived(tx, message.Count)
	switch kind := message.Kind.(type) {
	case *viewpb.LimitMessage_Afresh:
		countAfresh(tx, kind.Afresh, reporter.Begin)
	case *viewpb.LimitMessage_RollCall:
		takeRollCall(tx, kind.RollCall, reporter)
	case *viewpb.LimitMessage_Change:
		applyChange(tx, kind.Change)
	case *viewpb.LimitMessage_Ask_:
		loadGate(tx, kind.Ask.Scope).ask(kind.Ask)
	case *viewpb.LimitMessage_Grant_:
		tx.Delete(askKey(tx, kind.Grant.Asker))
		if !offer(tx, kind.Grant) {
			giveBack(tx, kind.Grant.Permit)
		}
	case *viewpb.LimitMessage_Used:
		loadGate(tx, kind.Used.Scope).used(kind.Used).save()
	case *viewpb.LimitMessage_Returned:
		loadGate(tx, kind.Returned.Scope).returned(kind.Returned).save()
	case *viewpb.LimitMessage_Kept:
		loadGate(tx, kind.Kept.Scope).kept(kind.Kept).save()
	case *viewpb.LimitMessage_Idle:
		loadGate(tx, kind.Idle.Scope).idle(kind.Idle).save()
	case *viewpb.LimitMessage_Recall:
		recall(tx, kind.Recall)
	}
}

// Drop is for a message that could not be handled. It keeps the gate's counts true, so that the limit loses no room.
// It loads no work and grants nothing, since that may be where the bug is. Work that would be left waiting asks again later.
func Drop(tx *state.Tx, body []byte) {
	var message viewpb.LimitMessage
	if message.UnmarshalVTUnsafe(body) != nil {
		return
	}
	countReceived(tx, message.Count)
	switch kind := message.Kind.(type) {
	case *viewpb.LimitMessage_Ask_:
		retryLater(tx, kind.Ask, gateSlot(tx, kind.Ask.Scope))
	case *viewpb.LimitMessage_Grant_:
		giveBack(tx, kind.Grant.Permit)
		if key, ask := askKey(tx, kind.Grant.Asker), new(viewpb.LimitMessage_Ask); tx.Load(key, ask) {
			retryLater(tx, ask, ask.Asker.Slot)
			tx.Save(key, ask)
		}
	case *viewpb.LimitMessage_Used:
		loadGate(tx, kind.Used.Scope).used(kind.Used).saveCounts()
	case *viewpb.LimitMessage_Returned:
		loadGate(tx, kind.Returned.Scope).returned(kind.Returned).saveCounts()
	}
}

func send(tx *state.Tx, slot uint32, message *viewpb.LimitMessage) {
	message.Count = countSent(tx, slot)
	relay.Send(tx, viewpb.RelayMessage_VIEW_LIMIT, slot, tx.Encode(message))
}

// Due is the state.Due of this view's tables.
func Due(tx *state.Tx, row state.Key, at int64) (rows int) {
	switch row.Table() {
	case Reviews:
		return review(tx, row)
	case Reminders:
		return remind(tx, row)
	case Retries:
		return retry(tx, row)
	case RollCalls:
		return rollCallDue(tx, at)
	}
	g := gateAt(tx, row)
	if g.DueMs != at {
		return 1
	}
	g.DueMs = 0 // It is already off the agenda.
	return g.save()
}

// Uncount takes a row that a split has given away out of its gate's line, if it is in one.
func Uncount(tx *state.Tx, row state.Key) { ready.Uncount(tx, lines, row) }
