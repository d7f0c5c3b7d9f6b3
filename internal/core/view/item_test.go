package view_test

import (
	"maps"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/store"
)

// refuser refuses the item with its number.
type refuser uint32

func (r refuser) Enter(item view.Item) bool { return item.Number == uint32(r) }

func TestARefusedCommandIsAnsweredOnceAndLeavesItsEntryAlone(t *testing.T) {
	p := newPartition(t)
	entry := new(viewpb.Entry)
	for i, key := range []string{"a", "b", "c"} {
		cmd := &api.Command{Effects: []*api.Effect{effect(&api.Put{Key: key})}}
		cmd.Id = &api.RequestId{Session: sessionID("test"), Number: uint64(i + 1), FirstSentMs: p.at.Now}
		if err := p.prepare(cmd); err != nil {
			t.Fatal(err)
		}
		entry.Commands = append(entry.Commands, api.Encode(cmd))
	}
	p.Supervisor = refuser(2)
	first := p.apply(entry)
	p.Supervisor = nil
	retried := p.apply(entry)
	for i, want := range []api.Code{0, api.Code_CODE_INTERNAL, 0} {
		if got, again := p.decode(first.replies[i]).Error.GetCode(), p.decode(retried.replies[i]).Error.GetCode(); got != want || again != want {
			t.Errorf("command %d gave %v and then %v, want %v", i+1, got, again, want)
		}
	}
	if keys := p.answer(&api.Scan{}).GetScan().Keys; len(keys) != 2 || keys[1].Key != "c" || p.Refused() != 1 {
		t.Errorf("after %d refusals, the keys are %v", p.Refused(), keys)
	}
}

func TestAReplicaThatHasMissedARefusalIsDamaged(t *testing.T) {
	p := newPartition(t)
	before := p.rows()
	if _, err := p.Apply(p.at, p.term, api.Encode(&viewpb.Entry{Refused: 1})); !store.IsDamage(err) || !maps.Equal(p.rows(), before) {
		t.Errorf("the entry gave %v, or changed the state", err)
	}
}

// What a replica does for a copy of a command can have a bug too.
func TestARefusedCopyOfAPopGivesNoJobBack(t *testing.T) {
	p := newPartition(t)
	p.do(effect(&api.Push{Queue: "q"}))
	pop := &api.Command{Effects: []*api.Effect{effect(&api.Pop{Queue: "q"})}}
	p.send(pop)
	pop.Abandoned, p.Supervisor = true, refuser(1)
	p.send(pop)
	if jobs := p.answer(&api.DescribeQueue{Queue: "q"}).GetQueue(); jobs.Leased != 1 {
		t.Errorf("the queue has %v", jobs)
	}
}

// A node that was silent at a forced refusal may have applied the item, and a watcher may have its version as a position.
func TestNoVersionIsGivenTwiceAfterARefusal(t *testing.T) {
	p := newPartition(t)
	p.flush()
	givenUp := p.do(effect(&api.Put{Key: "a"})).GetPut().Version
	p.crash()
	p.Supervisor = refuser(1)
	p.send(&api.Command{Effects: []*api.Effect{effect(&api.Put{Key: "a"})}})
	p.Supervisor = nil
	if version := p.do(effect(&api.Put{Key: "b"})).GetPut().Version; version <= givenUp {
		t.Errorf("the next write has version %d, and the refused one had %d", version, givenUp)
	}
}
