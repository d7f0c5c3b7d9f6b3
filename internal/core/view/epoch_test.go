package view_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// The reader had come to offset 7 in the lost history. Its request is the same as that of one which has read the new records.
func TestAReaderThatSendsNoEpochSkipsNoRecordAfterARecovery(t *testing.T) {
	p := newPartition(t)
	p.do(effect(&api.Append{Stream: "s", Records: make([][]byte, 2)}))
	p.Leap(1000, 0, 0)
	p.do(effect(&api.Append{Stream: "s", Records: make([][]byte, 8)}))
	reply, _ := p.ask(query(&api.Read{Stream: "s", From: &api.Read_Offset{Offset: 7}}))
	if records := reply.GetRead().GetRecords(); len(records) > 0 {
		t.Errorf("it is given %d of the 8 new records, and no error", len(records))
	}
}

func TestAReaderThatSendsNoEpochIsToldHowToGoOn(t *testing.T) {
	p := newPartition(t)
	read := func(offset uint64, epoch *uint64) *api.Reply {
		reply, _ := p.ask(query(&api.Read{Stream: "s", From: &api.Read_Offset{Offset: offset}, Epoch: epoch}))
		return reply
	}
	p.do(effect(&api.Append{Stream: "s", Records: make([][]byte, 2)}))
	p.apply(&viewpb.Entry{ConfirmedMs: p.at.Now + 1}) // Those two are known to be committed.
	p.Leap(1000, 0, 0)
	if reply := read(7, nil); reply.Error.GetCode() != api.Code_CODE_TRUNCATED {
		t.Errorf("before the first new record it gets %v, and would wait for offset 7", reply)
	}
	p.do(effect(&api.Append{Stream: "s", Records: [][]byte{{1}, {1}, {1}, {1}, {1}, {1}, {1}, {1}}}))
	refusal := read(7, nil).Error
	if back := read(refusal.GetOffset(), nil); len(back.GetRead().GetRecords()) != 8 {
		t.Errorf("from the offset of %v it gets %v", refusal, back)
	}
	if on := read(7, &refusal.Epoch); len(on.GetRead().GetRecords()) != 3 {
		t.Errorf("with the epoch of %v it gets %v", refusal, on)
	}

	// Once the cut is no longer kept, the two refusals must not send a reader back and forth.
	p.do(effect(&api.Retain{Stream: "s", MaxBytes: 5}))
	refusal = read(7, nil).Error
	if back := read(refusal.GetOffset(), nil); len(back.GetRead().GetRecords()) != 5 {
		t.Errorf("from the offset of %v it gets %v", refusal, back)
	}
}

// Monday's backup is restored and read, and then Tuesday's, which does not descend from that.
func TestAnOffsetFromAnAbandonedHistorySkipsNoRecord(t *testing.T) {
	add := func(p *partition, records int) {
		p.do(effect(&api.Append{Stream: "s", Records: make([][]byte, records)}))
	}
	read := func(p *partition, offset, epoch uint64) *api.Reply {
		reply, _ := p.ask(query(&api.Read{Stream: "s", From: &api.Read_Offset{Offset: offset}, Epoch: &epoch}))
		return reply
	}
	restore := func(p *partition, atMs int64) (epoch uint64) {
		config := p.config()
		config.ClusterId, config.RestoredMs = fmt.Sprint(atMs), atMs
		p.apply(&viewpb.Entry{Config: config})
		return read(p, 0, 0).GetRead().GetEpoch()
	}
	for name, abandonedMs := range map[string]int64{"a lower epoch": startMs + 1, "a higher epoch": startMs + 3} {
		t.Run(name, func(t *testing.T) {
			monday, tuesday := newPartition(t), newPartition(t)
			add(monday, 2)
			abandoned := restore(monday, abandonedMs)
			add(monday, 3)
			add(tuesday, 6)
			own := restore(tuesday, startMs+2)
			add(tuesday, 1)

			refusal := read(tuesday, 5, abandoned).Error
			if refusal.GetCode() != api.Code_CODE_TRUNCATED || refusal.Epoch != own {
				t.Fatalf("an offset of the abandoned history gets the error %v", refusal)
			}
			if back := read(tuesday, refusal.Offset, refusal.Epoch); len(back.GetRead().GetRecords()) != 7 {
				t.Errorf("from the offset of %v it gets %v", refusal, back)
			}

			tuesday.Leap(1000, 0, 0)
			for _, epoch := range []uint64{0, own} {
				if on := read(tuesday, 5, epoch); len(on.GetRead().GetRecords()) != 2 {
					t.Errorf("with the earlier epoch %d of its own history it gets %v", epoch, on)
				}
			}
		})
	}
}

func TestAnErasureThatIsRepeatedAfterARecoveryErasesNoLaterRecord(t *testing.T) {
	p := newPartition(t)
	erase := func(before, epoch uint64) *api.Error {
		return p.send(&api.Command{Effects: []*api.Effect{effect(&api.Erase{Stream: "s", Before: &before, Epoch: epoch})}}).Error
	}
	kept := func() int {
		reply, _ := p.ask(query(&api.Read{Stream: "s"}))
		return len(reply.GetRead().GetRecords())
	}
	p.do(effect(&api.Append{Stream: "s", Records: make([][]byte, 2)}))
	p.Leap(1000, 0, 0)
	p.do(effect(&api.Append{Stream: "s", Records: make([][]byte, 8)}))
	refusal := erase(7, 0)
	if refusal.GetCode() != api.Code_CODE_CONFLICT || refusal.Offset != 2 || kept() != 10 {
		t.Fatalf("an offset of the lost history gets %v, and leaves %d of 10 records", refusal, kept())
	}
	if err := erase(1, refusal.Epoch+1); err.GetCode() != api.Code_CODE_CONFLICT || kept() != 10 {
		t.Errorf("an epoch that the stream never had gets %v, and leaves %d of 10 records", err, kept())
	}
	if err := erase(refusal.Offset, 0); err != nil || kept() != 8 {
		t.Errorf("the offset of the refusal gets %v, and leaves %d of the 8 later records", err, kept())
	}
	if err := erase(7, refusal.Epoch); err != nil || kept() != 3 {
		t.Errorf("the epoch of the refusal gets %v, and leaves %d records, not 3", err, kept())
	}
}
