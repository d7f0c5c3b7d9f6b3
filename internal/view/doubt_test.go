package view_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// Two clocks are an hour apart, and the earlier is believed. Whichever proves wrong, a delay takes its time.
func TestDelaysAndTTLsSetWhileTheTimeIsInDoubt(t *testing.T) {
	const delay, hour = 1000, 3_600_000
	for name, test := range map[string]struct{ jump, pass int64 }{
		"the later clock was fast":                  {0, delay},
		"the earlier clock was slow":                {hour, delay},
		"it was slow, and an outage went uncounted": {hour + delay, 0},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPartition(t)
			p.at.Ceiling = p.at.Now + hour
			p.do(effect(&api.Push{Queue: "q"}), effect(&api.Push{Queue: "q", DelayMs: delay}))
			lease := p.do(effect(&api.Pop{Queue: "q"})).GetPop().Jobs[0].Lease
			p.do(effect(&api.Release{Lease: lease, DelayMs: new(int64(delay))}))
			p.do(effect(&api.Put{Key: "put", TtlMs: delay}))
			p.do(effect(&api.Put{Key: "added", Value: []byte("1"), TtlMs: delay}), effect(&api.Add{Key: "added", Delta: 1}))
			expect := func(keys int, ready uint64) {
				t.Helper()
				p.settle()
				scan, _ := p.ask(query(&api.Scan{}))
				counts, _ := p.ask(query(&api.DescribeQueue{Queue: "q"}))
				if len(scan.GetScan().GetKeys()) != keys || counts.GetQueue().GetReady() != ready {
					t.Fatalf("got %v and %v, want %d keys and %d ready jobs", scan, counts, keys, ready)
				}
			}
			p.at.Now += test.jump
			expect(2, 0)
			p.pass(test.pass)
			expect(2, 0)
			p.pass(1)
			expect(0, 2)
		})
	}
}
