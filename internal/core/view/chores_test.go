package view_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/stream"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

func TestWithoutTheDirectoryOnlyWhatNoSettingCouldKeepIsDeleted(t *testing.T) {
	const records, streamRecords = 3 * state.StepRows, stream.Heads + 1
	p := emptyPartition(t)
	p.settings.StreamRetentionMs = 60_000
	p.apply(&viewpb.Entry{Config: p.config()})
	p.do(effect(&api.Retain{Stream: "by size", MaxBytes: 1}))
	for _, name := range []string{"by default", "by age", "by size", "for ever"} {
		for range records {
			p.do(effect(&api.Append{Stream: name, Records: [][]byte{{1}}}))
		}
	}
	p.do(effect(&api.Retain{Stream: "by age", MaxAgeMs: 120_000}))
	p.do(effect(&api.Retain{Stream: "for ever"}))
	p.send(&api.Command{IdempotencyKey: "once", Effects: []*api.Effect{effect(&api.Put{Key: "k"})}})
	expect := func(table state.Table, want int) {
		t.Helper()
		var got int
		for range p.store.Scan([]byte{byte(table)}, []byte{byte(table + 1)}) {
			got++
		}
		if got != want {
			t.Errorf("table %#x has %d rows, want %d", table, got, want)
		}
	}

	held := &viewpb.Entry{SettingsKnownUntilMs: p.at.Now}
	p.pass(2 * p.settings.IdempotencyRetentionMs)
	for range 20 {
		p.apply(held)
		p.pass(1)
	}
	expect(streamRecords, 2*records+1)
	expect(state.IdempotencyKeys, 1)
	expect(state.Sessions, 0)
	expect(state.Replies, 0)

	p.settle()
	expect(streamRecords, records+1)
	expect(state.IdempotencyKeys, 0)
}
