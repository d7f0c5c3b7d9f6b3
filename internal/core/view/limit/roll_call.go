package limit

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// A gate that counts afresh keeps the room of its earlier permits until every partition has reported those that it has, which takes
// as long as a walk of its runs and jobs. To learn when that is, the gate's partition calls on each in turn, whose answer comes behind
// its reports. One that is not done drops the call, and it is repeated. So nobody else keeps anything, and a lost call costs only time.

const rollCallMs = 2000

// Reporter is the view that has the holders of permits report them.
type Reporter struct {
	Begin    func(*state.Tx)
	UnderWay func(*state.Tx) bool
}

func rollCallKey(tx *state.Tx) state.Key {
	return tx.BareKey(RollCalls).Name("").In(state.WholePartition)
}

// awaitsReports begins a roll call, unless there has been one since the loss. Its end has all gates look again.
func awaitsReports(tx *state.Tx, recovered uint64) bool {
	last := new(viewpb.LastRollCall)
	if tx.Load(rollCallKey(tx), last); last.Recovered < recovered {
		last.Recovered, last.NextSlot = recovered, 0
		scheduleRollCall(tx, last, tx.Now)
	}
	return last.DueMs != 0
}

func scheduleRollCall(tx *state.Tx, last *viewpb.LastRollCall, at int64) {
	tx.Reschedule(state.Deadlines, rollCallKey(tx), last.DueMs, at)
	last.DueMs = at
	tx.Save(rollCallKey(tx), last)
}

func rollCallDue(tx *state.Tx, at int64) (rows int) {
	last := new(viewpb.LastRollCall)
	if tx.Load(rollCallKey(tx), last) && last.DueMs == at {
		last.DueMs = 0 // It is already off the agenda.
		callNext(tx, last)
	}
	return 1
}

func callNext(tx *state.Tx, last *viewpb.LastRollCall) {
	scheduleRollCall(tx, last, tx.Now+rollCallMs)
	sendRollCall(tx, last.NextSlot, &viewpb.RollCall{Recovered: last.Recovered, Caller: tx.Config().Slot})
}

func sendRollCall(tx *state.Tx, slot uint32, call *viewpb.RollCall) {
	send(tx, slot, &viewpb.LimitMessage{Kind: &viewpb.LimitMessage_RollCall{RollCall: call}})
}

func takeRollCall(tx *state.Tx, call *viewpb.RollCall, reporter Reporter) {
	if call.DoneBelow == 0 {
		countAfresh(tx, call.Recovered, reporter.Begin) // The call may be the first word of the loss here.
		if !reporter.UnderWay(tx) {
			sendRollCall(tx, call.Caller, &viewpb.RollCall{Recovered: call.Recovered, DoneBelow: tx.Config().SlotEnd})
		}
		return
	}
	last := new(viewpb.LastRollCall)
	if !tx.Load(rollCallKey(tx), last) || last.Recovered != call.Recovered || call.DoneBelow <= last.NextSlot {
		return
	}
	if last.NextSlot = call.DoneBelow; last.NextSlot < api.Slots {
		callNext(tx, last)
		return
	}
	scheduleRollCall(tx, last, 0)
	scheduleReminders(tx, last.Recovered, state.Key{byte(Gates)})
}
