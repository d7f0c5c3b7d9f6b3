package workflow

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A signal with a start belongs to the id that it was sent to. A stand-in reads those for the ids that it stands in for, and its end
// returns each that is unread to its id, with its key. The keys of those that were read go to all of these ids.

// handedBack is on its way from a stand-in that has ended.
type handedBack struct {
	to     string
	read   []byte
	unread []returnedSignal
}

type returnedSignal struct {
	*api.Signal
	receipt *pb.Receipt
	mark    []byte
	trace   *api.Trace
}

// handBackSignals is for a fork that ends. Saving it delivers them, so no later signal gets ahead.
func (r *run) handBackSignals() {
	if r.StandsInFor != "" {
		unread := r.takeOthersSignals()
		r.handedBack = &handedBack{r.StandsInFor, slices.Clone(r.readTape(r.SignalKeys)), unread}
	}
}

// takeOthersSignals leaves a stand-in only the signals with a start that were sent to its own id.
func (r *run) takeOthersSignals() (taken []returnedSignal) {
	m := r.SignalsWithStart
	if r.StandsInFor == "" || m == nil {
		return nil
	}
	for _, key := range keysIn(r.tx, r.tx.Key(signals).Uint(m.Number), int(m.Unread)) {
		name, number := parseSignalKey(key)
		s := r.loadSignal(m, name, number)
		receipt := r.receiptIn(s)
		if id := receipt.Start.Start.RunId; id != "" && id != r.id {
			signal := &api.Signal{RunId: id, Name: name, Payload: s.Result, Key: s.Key}
			taken = append(taken, returnedSignal{signal, receipt, r.keptMark(name, s.Key), s.Trace})
			r.forgetKey(name, s.Key)
			r.removeSignal(s)
		}
	}
	return taken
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
	further, trace := &handedBack{to: r.StandsInFor, read: back.read}, tx.Trace
	for _, s := range back.unread {
		if s.RunId != r.id {
			further.unread = append(further.unread, s)
			continue
		}
		tx.Next()
		tx.Trace = s.trace
		r.putSignal(s.Signal, s.receipt, s.mark)
	}
	if tx.Trace = trace; further.to != "" {
		r.handedBack = further
	}
	r.beginNext()
	r.save()
}
