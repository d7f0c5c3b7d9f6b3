//go:build open

package view_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestAnOffsetWithoutItsProvenanceSkipsNoRecordOfADeposedLeader(t *testing.T) {
	eachLoss(t, "records", func(t *testing.T, f fork, lose func()) {
		f.majority.elect()
		f.both((*partition).appendOne)
		seen := f.majority.readAll()
		seen.Provenance = ""
		lose()
		if reply := f.heir.readOn(seen); reply.Error.GetCode() != api.Code_CODE_TRUNCATED {
			t.Errorf("the reader has skipped a record, and gets %v", reply)
		}
	})
}
