package view_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/stream"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

func TestAStreamFollowsTheDefaultAgeUntilItsOwnIsSet(t *testing.T) {
	const age = 80_000
	for name, test := range map[string]struct {
		format uint32
		retain *api.Retain
		kept   int
	}{
		"only its size is bounded": {13, &api.Retain{MaxBytes: 2, KeepMaxAge: true}, 0},
		"it may have any age":      {13, &api.Retain{MaxBytes: 2}, 2},
		"in format 12":             {12, &api.Retain{MaxBytes: 2, KeepMaxAge: true}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPartition(t)
			p.at.Format, test.retain.Stream = test.format, "s"
			setDefault := func(ms int64) {
				p.settings.StreamRetentionMs = ms
				p.apply(&viewpb.Entry{Config: p.config()})
			}
			expect := func(kept int) {
				t.Helper()
				p.settle()
				reply, _ := p.ask(query(&api.DescribeStream{Stream: "s"}))
				info, stored := reply.GetStream(), len(p.rows())-len(p.rows(stream.Heads+1))
				if int(info.End-info.FirstOffset) != kept || stored != kept {
					t.Fatalf("the stream is %v, with %d records stored, want %d", info, stored, kept)
				}
			}
			setDefault(100 * age)
			p.do(effect(test.retain))
			p.do(effect(&api.Append{Stream: "s", Records: [][]byte{{1}, {2}, {3}}}))
			p.pass(age / 2)
			expect(2)
			setDefault(age)
			p.pass(age)
			expect(test.kept)
		})
	}
}
