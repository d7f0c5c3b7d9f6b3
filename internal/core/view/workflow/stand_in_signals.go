package workflow

import (
	"cmp"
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
	m := r.SignalsWithStart
	if r.StandsInFor == "" || m == nil {
		return nil, nil
	}
	marks := r.marksOn(m.Keys)
	for _, key := range keysIn(r.tx, r.tx.Key(signals).Uint(m.Number), int(m.Unread)) {
		name, number := parseSignalKey(key)
		s := r.loadSignal(m, name, number)
		receipt := r.receiptIn(s)
		signal := &api.Signal{RunId: cmp.Or(receipt.Start.Start.RunId, r.id), Name: name, Payload: s.Result, Key: s.Key}
		returned := returnedSignal{signal, receipt, marks(name, s.Key), s.Trace}
		if _, old := r.oldKey(m.Keys, r.hashKey(name, s.Key)); old != nil && returned.mark == nil {
			returned.mark = old.PayloadMark
		}
		if signal.RunId == r.id {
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
	further, trace := &handedBack{to: r.StandsInFor, read: back.read, atHome: back.atHome}, tx.Trace
	for _, s := range back.unread {
		if s.RunId != r.id {
			further.unread = append(further.unread, s)
			continue
		}
		tx.Next()
		tx.Trace = s.trace
		r.putSignal(s.Signal, s.receipt, s.mark)
		further.atHome = append(further.atHome, s)
	}
	r.copyKeys(further.unread)
	if tx.Trace = trace; further.to != "" {
		r.handedBack = further
	}
	r.beginNext()
	r.save()
}
