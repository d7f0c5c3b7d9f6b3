//go:build open

package view_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// The reader had come to offset 7 in the lost history. Its request is the same as that of one which has read the new records.
func TestAReaderThatSendsNoEpochSkipsNoRecordAfterARecovery(t *testing.T) {
	p := newPartition(t)
	p.do(effect(&api.Append{Stream: "s", Records: make([][]byte, 2)}))
	p.Machine.Leap(1000, 0, 0)
	p.do(effect(&api.Append{Stream: "s", Records: make([][]byte, 8)}))
	reply, _ := p.ask(query(&api.Read{Stream: "s", From: &api.Read_Offset{Offset: 7}}))
	if records := reply.GetRead().GetRecords(); len(records) > 0 {
		t.Errorf("it is given %d of the 8 new records, and no error", len(records))
	}
}
