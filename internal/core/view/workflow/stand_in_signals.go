package workflow

import (
	"cmp"
	"iter"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A signal with a start belongs to the id that it was sent to. A stand-in reads those for the ids that it stands in for, and its end
// returns each that is unread to its id, with its key. Read or not, a signal stays a duplicate under all the other ids, as it was while
// the stand-in lived, unless it is listed: see key_copies.go.

// handedBack is on its way from a stand-in that has ended.
type handedBack struct {
	to   string
	read []byte
	// unread have yet to come to their ids. Those atHome have, and only their keys go on.
	unread, atHome []returnedSignal
}

type returnedSignal struct {
	*api.Signal
	receipt *pb.Receipt
	mark    []byte
	trace   *api.Trace
}

// handBackSignals is for a fork that ends. Saving it delivers them, so no later signal gets ahead.
func (r *run) handBackSignals() {
	if r.StandsInFor == "" {
		return
	}
	read := slices.Clone(r.readTape(r.SignalKeys))
	taken, own := r.takeOthersSignals()
	r.copyKeys(taken)
	r.handedBack = &handedBack{r.StandsInFor, read, taken, own}
}

// copyKeys is for unread signals that lie with other ids.
func (r *run) copyKeys(of []returnedSignal) {
	for _, s := range of {
		r.rememberKey(r.SignalKeys, s.Name, s.Key, s.mark)
		r.noteKeyCopy(s.RunId, s.Name, s.Key)
	}
}

// takeOthersSignals leaves a stand-in only the signals with a start that were sent to its own id.
// Tapes can be long, so that of the mailbox's keys is read once, and written anew.
func (r *run) takeOthersSignals() (taken, own []returnedSignal) {
	if r.StandsInFor == "" {
		return nil, nil
	}
	r.listSignalsBeyondLimits()
	m := r.SignalsWithStart
	if m == nil {
		return nil, nil
	}
	for s, returned := range r.oldestWithStart() {
		if returned.RunId == r.id {
			own = append(own, returned)
			continue
		}
		taken = append(taken, returned)
		r.removeSignal(s)
	}
	if len(taken) > 0 {
		r.eraseTape(m.Keys)
		for _, s := range own {
			r.rememberKey(m.Keys, s.Name, s.Key, s.mark)
		}
	}
	return taken, own
}

// oldestWithStart yields the unread signals with a start in their order, as far as the limits on unread signals go.
// The caller may remove the one that it is given.
func (r *run) oldestWithStart() iter.Seq2[unreadSignal, returnedSignal] {
	return func(yield func(unreadSignal, returnedSignal) bool) {
		m, size := r.SignalsWithStart, 0
		marks := r.marksOn(m.Keys)
		for _, key := range keysIn(r.tx, r.tx.Key(signalStarts).Uint(m.Number), int(min(m.Unread, api.MaxUnreadSignals))) {
			start := new(pb.PendingStart)
			r.tx.Load(key, start)
			s := r.loadSignal(m, start.Signal, parseSignalStartKey(key))
			if size += len(s.Result) + len(start.Start.Input); size > api.MaxUnreadSignalBytes {
				return
			}
			mark := marks(s.name, s.Key)
			if _, old := r.oldKey(m.Keys, r.hashKey(s.name, s.Key)); old != nil && mark == nil {
				mark = old.PayloadMark
			}
			signal := &api.Signal{RunId: cmp.Or(start.Start.RunId, r.id), Name: s.name, Payload: s.Result, Key: s.Key}
			if !yield(s, returnedSignal{signal, &pb.Receipt{Number: s.number, TimeMs: s.TimeMs, Start: start}, mark, s.Trace}) {
				return
			}
		}
	}
}

// listSignalsBeyondLimits bounds the work of a stand-in's end, since outboxes can fill a mailbox without limit. The oldest
// signals move to a new one, and the old one is closed with the rest. Updates stay in that, since their rows name it.
func (r *run) listSignalsBeyondLimits() {
	m := r.SignalsWithStart
	if m.GetUnread() <= api.MaxUnreadSignals && m.GetUnreadBytes() <= api.MaxUnreadSignalBytes {
		return
	}
	var kept []returnedSignal
	for s, returned := range r.oldestWithStart() {
		if s.UpdateId == "" {
			kept = append(kept, returned)
			r.removeSignal(s)
		}
	}
	r.closeMailbox(&r.SignalsWithStart)
	for _, s := range kept {
		r.putBack(s)
	}
}

func (r *run) putBack(s returnedSignal) {
	trace := r.tx.Trace
	r.tx.Next()
	r.tx.Trace = s.trace
	r.putSignal(s.Signal, s.receipt, s.mark)
	r.tx.Trace = trace
}

// listReturned is for signals that cannot go back.
func (r *run) listReturned(unread []returnedSignal) {
	for _, s := range unread {
		r.UndeliveredSignals++
		giveUp(r.tx, r.closedMailbox(), s.Name, &pb.Arrival{Result: s.Payload, Key: s.Key})
	}
}

// deliver goes through the forks that have stood in before, to the run whose id it is. Their rows are kept for as long as the last one's.
func (back *handedBack) deliver(tx *state.Tx) {
	r := load(tx, back.to)
	if !r.ended() { // It still waits for a step that is out.
		r.listReturned(back.unread)
		r.save()
		return
	}
	for entry := range slices.Chunk(back.read, hashBytes) {
		r.keepKey(r.SignalKeys, entry)
	}
	r.copyKeys(back.atHome)
	further := &handedBack{to: r.StandsInFor, read: back.read, atHome: back.atHome}
	for _, s := range back.unread {
		if s.RunId != r.id {
			further.unread = append(further.unread, s)
			continue
		}
		r.putBack(s)
		further.atHome = append(further.atHome, s)
	}
	r.copyKeys(further.unread)
	if further.to != "" {
		r.handedBack = further
	}
	r.beginNext()
	r.save()
}
