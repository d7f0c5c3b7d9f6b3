package relay_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/relay"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// TestMessagesArriveOnceAndInOrder has batches overlap, and be lost, repeated and overtaken.
func TestMessagesArriveOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sender, receiver := statetest.New(t), statetest.New(t)
		var sent, arrived []byte
		var onTheWay []*viewpb.RelayBatch
		batch := func(skip, limit int) *viewpb.RelayBatch {
			outbox, b := slices.Collect(relay.Unsent(sender, 0)), &viewpb.RelayBatch{SlotEnd: api.Slots}
			skip = min(skip, len(outbox))
			if skip > 0 {
				b.After, b.AfterFrom = outbox[skip-1].Number, outbox[skip-1].From
			}
			b.Messages = outbox[skip:min(skip+limit, len(outbox))]
			return b
		}
		receive := func(b *viewpb.RelayBatch, answered bool) {
			err := relay.Receive(receiver, b, neverWait, func(m *viewpb.RelayMessage) { arrived = append(arrived, m.Body...) })
			for _, m := range b.Messages {
				if err == nil && answered {
					relay.Delivered(sender, m.Number)
				}
			}
		}
		small := rapid.IntRange(0, 3)
		t.Repeat(map[string]func(*rapid.T){
			"send": func(*rapid.T) {
				sender.Next() // Numbers have gaps.
				sent = append(sent, byte(len(sent)))
				relay.Send(sender, viewpb.RelayMessage_VIEW_WORKFLOW, 1, sent[len(sent)-1:])
			},
			"carry": func(t *rapid.T) { onTheWay = append(onTheWay, batch(small.Draw(t, "skip"), small.Draw(t, "limit"))) },
			"arrive": func(t *rapid.T) {
				if len(onTheWay) > 0 {
					receive(rapid.SampledFrom(onTheWay).Draw(t, "batch"), rapid.Bool().Draw(t, "answered"))
				}
			},
		})
		receive(batch(0, len(sent)), true)
		if !slices.Equal(arrived, sent) || statetest.Rows(sender, state.Outbox, state.Outbox) > 0 {
			t.Fatalf("sent %v, and %v arrived; or the outbox is not empty", sent, arrived)
		}
	})
}

func TestEachSenderHasItsOwnNumbers(t *testing.T) {
	tx, arrived := statetest.New(t), 0
	for from, number := range []uint64{9, 1} {
		batch := &viewpb.RelayBatch{SlotEnd: api.Slots, Messages: []*viewpb.RelayMessage{{From: uint32(from), Number: number}}}
		if err := relay.Receive(tx, batch, neverWait, func(*viewpb.RelayMessage) { arrived++ }); err != nil || arrived != from+1 {
			t.Errorf("the message of partition %d did not arrive: %v", from, err)
		}
	}
}

func TestABatchThatFollowsNoOtherCostsNoReadForThat(t *testing.T) {
	for format, reads := range map[uint32]bool{13: true, 14: false} {
		tx := statetest.New(t)
		tx.Format = format
		before := tx.Work()
		if err := relay.Receive(tx, &viewpb.RelayBatch{SlotEnd: api.Slots}, neverWait, nil); err != nil || tx.Work() > before != reads {
			t.Errorf("in format %d, it has taken %d of work: %v", format, tx.Work()-before, err)
		}
	}
}

// A sender that has heard of a split before the receiver must not make it skip the other half's messages.
func TestABatchForOtherSlotsIsRefused(t *testing.T) {
	tx := statetest.New(t)
	for _, end := range []uint32{api.Slots / 2, api.Slots + 1} {
		batch := &viewpb.RelayBatch{SlotEnd: end, Messages: []*viewpb.RelayMessage{{Number: 9}}}
		if err := relay.Receive(tx, batch, neverWait, func(*viewpb.RelayMessage) { t.Error("it arrived") }); err.GetCode() != api.Code_CODE_MOVED {
			t.Errorf("the slots below %d gave %v", end, err)
		}
	}
}

func neverWait(*viewpb.RelayMessage) *api.Error { return nil }
