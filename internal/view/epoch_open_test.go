//go:build open

package view_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/format"
)

// A deposed leader has an entry of its own where the majority, in the next term, has another. Then the majority is lost.
func TestADeposedLeadersEntriesAreNotTakenForThoseThatReplacedThem(t *testing.T) {
	histories := func(t *testing.T) (heir, majority *partition) {
		heir, majority = newPartition(t), newPartition(t)
		majority.term++
		majority.pass(1000)
		return heir, majority
	}
	t.Run("versions after a recovery", func(t *testing.T) {
		heir, majority := histories(t)
		lost := majority.do(effect(&api.Put{Key: "k", Value: []byte("lost")})).GetPut().Version
		heir.do(effect(&api.Put{Key: "k", Value: []byte("back")}))
		heir.Leap(1000, 0, 0, 0)
		if reply, _ := heir.ask(query(&api.Get{Key: "k"})); reply.GetKey().GetVersion() == lost {
			t.Errorf("two values have had the version %d", lost)
		}
	})
	t.Run("records after a recovery", func(t *testing.T) {
		heir, majority := histories(t)
		majority.do(effect(&api.Append{Stream: "s", Records: [][]byte{[]byte("lost")}}))
		reply, _ := majority.ask(query(&api.Read{Stream: "s", From: &api.Read_Offset{}}))
		seen := reply.GetRead()
		heir.do(effect(&api.Append{Stream: "s", Records: [][]byte{[]byte("back")}}))
		heir.Leap(1000, 0, 0, 0)
		reply, _ = heir.ask(query(&api.Read{Stream: "s", From: &api.Read_Offset{Offset: seen.NextOffset}, Epoch: &seen.Epoch}))
		if reply.Error.GetCode() != api.Code_CODE_TRUNCATED {
			t.Errorf("the reader has skipped a record, and gets %v", reply)
		}
	})
	t.Run("records after a vouch", func(t *testing.T) {
		heir, majority := histories(t)
		majority.do(effect(&api.Append{Stream: "s", Records: [][]byte{[]byte("lost")}}))
		reply, _ := majority.ask(query(&api.Read{Stream: "s", From: &api.Read_Offset{}}))
		seen := reply.GetRead()
		heir.do(effect(&api.Append{Stream: "s", Records: [][]byte{[]byte("back")}}))
		heir.term = 1<<format.EraBits + 1
		heir.pass(2000)
		heir.settle()
		reply, _ = heir.ask(query(&api.Read{Stream: "s", From: &api.Read_Offset{Offset: seen.NextOffset}, Epoch: &seen.Epoch}))
		if reply.Error.GetCode() != api.Code_CODE_TRUNCATED {
			t.Errorf("the reader has skipped a record, and gets %v", reply)
		}
	})
}
