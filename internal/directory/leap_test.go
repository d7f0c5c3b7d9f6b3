package directory

import (
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

// Each leap starts from any earlier layout. Versions must be in the order of the recoveries, and then of the time.
func TestALeapPassesEveryHistoryThatHasNoMoreRecoveries(t *testing.T) {
	for seed := range uint64(100) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
		all := []*api.Layout{sure(Plan(&api.Init{Addrs: []string{"a:1", "b:1", "c:1"}}))}
		all[0].Partitions = all[0].Partitions[len(all[0].Partitions)-1:]
		for range 12 {
			now = now.Add(time.Duration(1+random.IntN(2000)) * time.Second)
			from := all[random.IntN(len(all))]
			next := leapt(from, now)
			if random.IntN(3) == 0 {
				next = proto.CloneOf(from)
				statuses := placement.Statuses{1: {Replicas: []*api.ReplicaStatus{{}}}, 2: {Error: "down"}, 3: {Error: "down"}}
				sure(placement.Recover(next, statuses, &api.Recover{Confirm: true, GiveUp: []uint32{2, 3}, OperatorTimeMs: now.UnixMilli()}))
				if Branch(next, from); next.RecoveredFrom() != from.Version {
					t.Fatalf("seed %d: a recovery from version %d seems to be from %d", seed, from.Version, next.RecoveredFrom())
				}
			}
			for _, other := range all {
				if next.Version > other.Version == Supersedes(other, next) {
					t.Fatalf("seed %d: %v\ncomes after %v", seed, next, other)
				}
			}
			changed := proto.CloneOf(next)
			changed.Version += 1 + random.Uint64N(500)
			Branch(changed, next)
			all = append(all, changed)
		}
	}
}

// A released node's recovery adds VersionLeap to the version that it knows, and clients ignore one that is no higher than theirs.
func TestUntilTheRaiseVouchesStayBelowAReleasedNodesRecovery(t *testing.T) {
	known := sure(PlanIn(13, &api.Init{Addrs: []string{"a:1", "b:1", "c:1"}}))
	layout := known
	for vouch := range 49 {
		next := leapt(layout, time.Date(2030, 1, 1+vouch, 0, 0, 0, 0, time.UTC))
		if next.Version < layout.Version+20_000 || next.Version >= known.Version+api.VersionLeap {
			t.Fatalf("vouch %d leaps from version %d to %d", vouch+1, layout.Version, next.Version)
		}
		layout = next
	}
}

func sure[T any](value T, refusal *api.Error) T {
	if refusal != nil {
		panic(refusal)
	}
	return value
}
