package view_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/store"
)

// batcher times Apply alone, on a store with real files whose flushes are not timed, since a
// replica runs them in the background.
type batcher struct {
	*partition
	spent time.Duration
}

const (
	batch      = 32
	flushBytes = 16 << 20
)

func newBatcher(b *testing.B) *batcher {
	p := emptyPartition(b)
	p.check(p.store.Close())
	var err error
	p.store, err = store.Open(vfs.Default, b.TempDir(), store.Options{})
	p.check(err)
	p.Machine = view.New(p.store)
	p.apply(&viewpb.Entry{Config: p.config()})
	return &batcher{partition: p}
}

// entry applies one command for each effect.
func (p *batcher) entry(effects []*api.Effect) [][]byte {
	entry, doneBelow := new(viewpb.Entry), p.requests+1
	for _, e := range effects {
		cmd := &api.Command{Effects: []*api.Effect{e}}
		if err := p.prepare(cmd); err != nil {
			p.t.Fatalf("%v", err)
		}
		cmd.Id.DoneBelow = doneBelow
		entry.Commands = append(entry.Commands, api.Encode(cmd))
	}
	data := api.Encode(entry)
	p.pass(1)
	start := time.Now()
	applied, err := p.Apply(p.at, p.term, data)
	p.spent += time.Since(start)
	p.check(err)
	if p.store.Dirty() > flushBytes {
		p.flush()
	}
	return applied.Commands
}

// BenchmarkApply gives the time that one replica spends on an item of 128 bytes, session and all.
func BenchmarkApply(b *testing.B) {
	value := make([]byte, 128)
	name := func(i int) string { return fmt.Sprintf("%x", uint32(i)*2654435761) }
	run := func(title string, op func(i int) *api.Effect, then func(p *batcher, effects []*api.Effect)) {
		b.Run(title, func(b *testing.B) {
			p, items := newBatcher(b), 0
			for b.Loop() {
				var effects []*api.Effect
				for range batch {
					effects, items = append(effects, op(items)), items+1
				}
				then(p, effects)
			}
			b.ReportMetric(float64(p.spent.Nanoseconds())/float64(items), "ns/item")
		})
	}
	only := func(p *batcher, effects []*api.Effect) { p.entry(effects) }
	run("put to a new key", func(i int) *api.Effect { return effect(&api.Put{Key: name(i), Value: value}) }, only)
	run("put to 1000 keys", func(i int) *api.Effect { return effect(&api.Put{Key: name(i % 1000), Value: value}) }, only)
	run("append to 1000 streams", func(i int) *api.Effect { return effect(&api.Append{Stream: name(i % 1000), Records: [][]byte{value}}) }, only)

	popAndAck := func(p *batcher, pushes []*api.Effect) {
		replies := p.entry(append(pushes, effect(&api.Pop{Queue: "q", Limit: batch})))
		var acks []*api.Effect
		for _, job := range p.decode(replies[batch]).Results[0].GetPop().Jobs {
			acks = append(acks, effect(&api.Ack{Lease: job.Lease}))
		}
		p.entry(acks)
	}
	run("push pop ack", func(i int) *api.Effect { return effect(&api.Push{Queue: "q", Route: name(i), Payload: value}) }, popAndAck)
	run("push pop ack in one line", func(i int) *api.Effect { return effect(&api.Push{Queue: "q", RunId: name(i), Payload: value}) }, popAndAck)
	run("push pop ack with 1000 fairness keys", func(i int) *api.Effect {
		return effect(&api.Push{Queue: "q", RunId: name(i), FairnessKey: name(i % 1000), Payload: value})
	}, popAndAck)
}
