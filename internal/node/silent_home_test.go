package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// silentHome is a site whose leader has logged a write by itself, and a home that is down. Nodes are named by their indexes, and all are stopped.
type silentHome struct {
	*overtaken
	// homeIsBroken keeps home's replicas from opening.
	homeIsBroken atomic.Bool
}

func nameIn(layout *api.Layout, p *api.Partition, name string) string {
	for layout.Owner(api.NameSlot(api.DefaultNamespace, name)).Id != p.Id {
		name += "x"
	}
	return name
}

// The write adds 1 to the key, in a step or else by itself. With replaced, the followers go on, and refuse the step. The first then gets its old disk back.
func newSilentHome(t *testing.T, step, replaced bool) *silentHome {
	s := &silentHome{overtaken: &overtaken{blackout: &blackout{t: t}}}
	s.Cluster = nodetest.Start(t, nodetest.Options{Nodes: 6, Partitions: 2, Replicas: 3, Configure: func(_ int, cfg *node.Config) {
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if s.homeIsBroken.Load() && strings.Contains(op.Path, fmt.Sprintf("partition-%d/", s.home.Id)) {
				return os.ErrPermission
			}
			return nil
		}))
	}})
	s.site, s.home = s.Layout.Owner(0), s.Layout.DataPartitions()[1]
	s.client = connect(t, s.Addrs...)
	attempts := 0
	s.deposed, s.followers = logAloneWith(t, s.Cluster, s.client, s.site, nameIn(s.Layout, s.site, "key"), func(ctx context.Context, writer client) string {
		attempts++
		s.key = nameIn(s.Layout, s.site, fmt.Sprint("unconfirmed", attempts))
		cmd := &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{{Kind: &api.Effect_Add{Add: &api.Add{Key: s.key, Delta: 1}}}}}
		if step {
			cmd.Step = &api.Step{Hold: s.claim(fmt.Sprint("run", attempts)), Place: new(api.Place), Name: "add", Kind: api.StepKind_STEP_KIND_COMMIT}
		}
		_, _ = writer.Do(ctx, cmd)
		s.Await("the leader to log the write, or to step down", func() bool {
			return ctx.Err() != nil || slices.ContainsFunc(s.site.Nodes, func(id uint32) bool { return logHolds(s.Dir(int(id-1)), s.key) })
		})
		return s.key
	})
	s.Stop(s.deposed)
	s.eachAtHome(s.Stop)
	if !replaced {
		return s
	}
	survivor := s.followers[0]
	s.oldDisks = map[int]string{}
	for _, i := range s.followers {
		s.oldDisks[i] = filepath.Join(t.TempDir(), "old")
		check(t, os.CopyFS(s.oldDisks[i], os.DirFS(s.Dir(i))))
	}
	s.restart(s.followers...)
	s.client.put(s.key, "no number")
	s.eachAtHome(s.Restart)
	sendToAllPartitions(t, s.Cluster, s.client, s.Addrs[s.atHome()])
	s.eachAtHome(s.Stop)
	s.cutPower(s.followers...)
	s.putBack(survivor)
	return s
}

func (s *silentHome) claim(name string) *api.Hold {
	id := nameIn(s.Layout, s.home, name)
	do := func(effect *api.Effect) *api.Result {
		cmd := &api.Command{Namespace: api.DefaultNamespace, Slot: s.home.Slot, Effects: []*api.Effect{effect}}
		return sure(s.client.Do(s.client.ctx, cmd)).Results[0]
	}
	do(&api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: id, Workflow: name}}})
	lease := do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: 60_000}}}).GetRenew().Lease
	claim := &api.Claim{Lease: lease, OpensCalls: true, Limit: 1, Sources: []*api.Claim_Source{{Workflow: name}}}
	return do(&api.Effect{Kind: &api.Effect_Claim{Claim: claim}}).GetClaim().Runs[0].Hold
}

func (s *silentHome) eachAtHome(do func(i int)) {
	for _, id := range s.home.Nodes {
		do(int(id - 1))
	}
}

func (s *silentHome) without() []uint32 { return []uint32{uint32(s.followers[1] + 1)} }

// awaitStandstill reboots the site's deposed leader and one follower.
func (s *silentHome) awaitStandstill() (site *api.WaitingGroup) {
	s.reboot(s.deposed, s.followers[0])
	s.Await("the site to wait for a vouch", func() bool {
		status, _ := s.admin(s.deposed).Status(s.t.Context(), &api.Empty{})
		return slices.ContainsFunc(status.GetStandstill().GetGroups(), func(g *api.WaitingGroup) bool {
			site = g
			return g.Partition == s.site.Id && len(g.Waiting) == 2
		})
	})
	return site
}

// vouchForAll also fails if only other groups go on.
func (s *silentHome) vouchForAll() error {
	done, err := s.admin(s.deposed).VouchAll(s.t.Context(), &api.VouchAll{Without: slices.Concat(s.without(), s.home.Nodes), OperatorTimeMs: nowMs()})
	for _, g := range done.GetGroups() {
		if len(g.SilentHomes) > 0 {
			return errors.New(placement.AwaitsHomes(g.Partition, g.SilentHomes))
		}
	}
	return err
}

func (s *silentHome) wantVouchesToWait() {
	s.t.Helper()
	for _, err := range []error{s.vouchForAll(), s.vouch(s.t.Context(), s.deposed), s.vouch(s.t.Context(), s.followers[0])} {
		if err == nil || !strings.Contains(err.Error(), fmt.Sprintf("too few replicas of partitions [%d]", s.home.Id)) {
			s.t.Errorf("a vouch gives %v", err)
		}
	}
}

// The only partition that can tell of a later leader is down at the vouch, and then has only stopped replicas. It comes back with all of its writes.
func TestAVouchWaitsForTheHomeOfAnUnconfirmedStep(t *testing.T) {
	t.Parallel()
	for want, replaced := range map[string]bool{"": true, "1": false} {
		t.Run(fmt.Sprint("replaced ", replaced), func(t *testing.T) {
			t.Parallel()
			s := newSilentHome(t, true, replaced)
			if site := s.awaitStandstill(); !slices.Equal(site.SilentHomes, []uint32{s.home.Id}) {
				t.Errorf("the status has %v", site)
			}
			s.wantVouchesToWait()

			s.homeIsBroken.Store(true)
			s.eachAtHome(s.Restart)
			s.wantVouchesToWait()

			s.eachAtHome(s.Stop)
			s.homeIsBroken.Store(false)
			s.eachAtHome(s.Restart)
			s.Await("the site to have a leader", func() bool {
				if s.vouchForAll() != nil {
					_, _ = s.admin(s.deposed).Recover(t.Context(), &api.Recover{GiveUp: s.without(), Confirm: true, OperatorTimeMs: nowMs()})
				}
				return s.siteIsLed()
			})
			s.client.expect(linearizable, s.key, want)
		})
	}
}

func TestAVouchGoesOnOnceASilentHomeHasBeenRecovered(t *testing.T) {
	t.Parallel()
	s := newSilentHome(t, true, false)
	s.Restart(s.atHome())
	s.awaitStandstill()
	s.wantVouchesToWait()
	s.Await("home's recovery", func() bool {
		_, err := s.admin(s.deposed).Recover(t.Context(), &api.Recover{GiveUp: s.home.Nodes[1:], Confirm: true, OperatorTimeMs: nowMs()})
		return err == nil
	})
	s.Await("the vouch", func() bool { return s.vouchForAll() == nil })
	s.client.expect(linearizable, s.key, "1")
}

func TestAVouchForEntriesWithoutAStepWaitsForNoOtherPartition(t *testing.T) {
	t.Parallel()
	s := newSilentHome(t, false, false)
	s.awaitStandstill()
	check(t, s.vouchForAll())
	s.client.expect(linearizable, s.key, "1")
}

func TestASiteAndItsHomeAreRecoveredTogether(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		drop bool
		want string
	}{"keeping what is unconfirmed": {false, "1"}, "dropping it": {true, ""}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSilentHome(t, true, false)
			s.Restart(s.atHome())
			s.restart(s.deposed)
			lost := append([]uint32{uint32(s.followers[0] + 1), uint32(s.followers[1] + 1)}, s.home.Nodes[1:]...)
			s.Await("the recovery", func() bool {
				_, err := s.admin(s.deposed).Recover(t.Context(), &api.Recover{GiveUp: lost, Confirm: true, DropUnconfirmed: story.drop, OperatorTimeMs: nowMs()})
				return err == nil
			})
			s.client.expect(linearizable, s.key, story.want)
		})
	}
}

// The survivors' logs are equal, so the first is the heir. It has forgotten in a restart that its last entry was committed.
func TestAnHeirDropsNothingThatAnotherSurvivorKnowsToBeCommitted(t *testing.T) {
	t.Parallel()
	b := &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{Nodes: 5, Replicas: 5})}
	hosts, user := b.Layout.Partition(1).Hosts(), connect(t, b.Addrs...)
	at := func(place int) int { return int(hosts[place] - 1) }
	b.Await("five voters", func() bool { return len(b.replica(at(0), 1).GetHolding().GetVoters()) == 5 })
	b.Stop(at(3))
	b.Stop(at(4))
	user.put("key", "acknowledged")
	last := b.replica(at(1), 1).Holding.LastIndex
	b.Await("the second survivor to hear of the commit", func() bool { return b.replica(at(1), 1).CommitIndex >= last })
	b.Stop(at(0))
	b.Stop(at(2))
	b.Await("the leader to be gone", func() bool { return b.replica(at(1), 1).Leader == 0 })
	b.Restart(at(0))
	b.Await("the recovery", func() bool {
		_, err := b.admin(at(1)).Recover(t.Context(), &api.Recover{GiveUp: hosts[2:], Confirm: true, DropUnconfirmed: true, OperatorTimeMs: nowMs()})
		return err == nil
	})
	user.expect(linearizable, "key", "acknowledged")
}
