package view_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
)

// Two vouches in turn go on from the same old disk, so the second gives up the leap of the first too.
func TestNoVersionOrTokenIsGivenTwiceAfterAVouchForAnOldDisk(t *testing.T) {
	for name, restored := range map[string]bool{"a new cluster": false, "a restored cluster": true} {
		t.Run(name, func(t *testing.T) {
			p := newPartition(t)
			if restored {
				p.Leap(1, startMs, 0)
			}
			p.do(effect(&api.Push{Queue: "q"}))
			p.flush()
			var version, token uint64
			for era := range uint64(3) {
				p.crash()
				p.term = era<<format.EraBits + 1
				p.pass(2000)
				lost := version
				if got := p.do(effect(&api.Put{Key: "k"})).GetPut().Version; got <= version {
					t.Errorf("in era %d the key has version %d, after %d", era, got, version)
				} else {
					version = got
				}
				if got := p.do(effect(&api.Pop{Queue: "q"})).GetPop().Jobs[0].FencingToken; got <= token {
					t.Errorf("in era %d the job has token %d, after %d", era, got, token)
				} else {
					token = got
				}
				if reply, _ := p.ask(query(&api.Changes{Key: "k", After: &lost})); era > 0 && reply.Error.GetCode() != api.Code_CODE_TRUNCATED {
					t.Errorf("in era %d a watch from a lost position gets %v", era, reply)
				}
			}
			if bound := uint64(p.at.Now)*1000 + 10; token > bound {
				t.Errorf("the counter is at %d, and so ahead of the time, on which a restore relies", token)
			}
		})
	}
}
