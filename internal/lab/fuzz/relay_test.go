package fuzz

import (
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

func (p *partition) unsentTo(to *partition, limit int) *viewpb.RelayBatch {
	batch := &viewpb.RelayBatch{Slot: to.From, SlotEnd: to.End}
	p.machine.Unsent(0, func(m *viewpb.RelayMessage) bool {
		if to.Owns(m.Slot) {
			batch.Messages = append(batch.Messages, m)
		}
		return len(batch.Messages) < limit
	})
	return batch
}

// carry takes up to limit messages to one partition. It may forget to note their arrival, so that they come again.
func (w *trial) carry(p, to *partition, limit int, forgetful bool) (carried bool) {
	batch := p.unsentTo(to, limit)
	if len(batch.Messages) == 0 {
		return false
	}
	if *trace {
		for _, m := range batch.Messages {
			var body proto.Message = new(pb.Message)
			if m.View == viewpb.RelayMessage_VIEW_LIMIT {
				body = new(viewpb.LimitMessage)
			} else if m.View != viewpb.RelayMessage_VIEW_WORKFLOW {
				continue
			}
			rows.Must(proto.Unmarshal(m.Body, body))
			w.note("   relay %d>%d #%d %v", p.id, to.id, m.Number, body)
		}
	}
	if reply := w.apply(to, &viewpb.Entry{Relayed: [][]byte{api.Encode(batch)}, DeadlineRows: 1}).Relayed[0]; len(reply) > 0 {
		w.tally["refused batches"]++
	} else if !forgetful {
		done := &viewpb.Entry{DeadlineRows: 1}
		for _, m := range batch.Messages {
			done.Delivered = append(done.Delivered, m.Number)
		}
		w.apply(p, done)
	}
	return true
}

// settle goes on until no message is on its way and nothing is due.
func (w *trial) settle() {
	for _, p := range w.parts {
		w.tell(p)
	}
	for rounds, busy := 0, true; busy; rounds++ {
		if rounds > 5000 {
			w.fail("livelock", "it never settles")
		}
		busy = false
		for _, p := range w.parts {
			for _, to := range w.parts {
				busy = w.carry(p, to, 100, false) || busy
			}
			w.apply(p, &viewpb.Entry{Deductions: w.recount(p), SweepTo: w.scout(p)})
			if p.Has(state.Key{byte(rows.Table("recheck"))}.Name("").In(state.WholePartition)) { // a recheck, which takes a batch in each millisecond
				w.pass(1)
			}
			busy = busy || p.machine.Sweeping() || min(p.machine.NextDue()) <= w.now
		}
		for _, p := range w.parts {
			p.machine.Unsent(0, func(*viewpb.RelayMessage) bool { busy = true; return false })
		}
	}
}
