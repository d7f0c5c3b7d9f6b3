package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	connectrpc "connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// awaitProblem returns once both followers say the words, and fails if the site has a leader first.
func (s *silentHome) awaitProblem(words string) {
	s.t.Helper()
	led := false
	s.Await("the followers to wait", func() bool {
		led = s.replica(s.deposed, s.site.Id).GetLeader() != 0
		return led || !slices.ContainsFunc(s.followers, func(i int) bool { return !strings.Contains(s.replica(i, s.site.Id).GetProblem(), words) })
	})
	if led {
		s.t.Fatal("the site has elected a log with an unconfirmed step")
	}
}

// All of the site's replicas answer, so no operator is needed. If the step was replaced, both followers have old disks, and cannot tell.
func TestRebootedDisksAskHomeBeforeTheyElectALogWithAnUnconfirmedStep(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		replaced, vouched bool
		want              string
	}{"kept": {want: "1"}, "replaced": {replaced: true}, "replaced, and back just after a vouch": {replaced: true, vouched: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSilentHome(t, true, story.replaced)
			if story.replaced {
				s.putBack(s.followers[1])
			}
			s.reboot(s.followers...)
			s.restart(s.deposed)
			if story.vouched { // Its questions were asked while the deposed leader was still away.
				for _, i := range s.followers {
					s.vouchUnchecked(i)
				}
			}
			s.awaitProblem("waiting for a majority of partitions")
			s.eachAtHome(s.Restart)
			if story.replaced {
				s.awaitProblem("has heard from a later leader")
				s.Await("the recovery", func() bool {
					_, err := s.admin(s.deposed).Recover(t.Context(), &api.Recover{Confirm: true, OperatorTimeMs: nowMs()})
					return err == nil
				})
			}
			s.client.expect(linearizable, s.key, story.want)
		})
	}
}

func (s *silentHome) vouchUnchecked(i int) {
	ctx, call := connectrpc.NewClientContext(s.t.Context())
	call.RequestHeader().Set("Keelson-Recalled", "true")
	sure(s.admin(i).Vouch(ctx, &api.Vouch{Partition: &s.site.Id}))
}

// stepAt sends a step straight to a site, which logs it without a word from home. It gives the key that the step adds to.
func stepAt(ctx context.Context, writer client, layout *api.Layout, site, home *api.Partition) string {
	key := nameIn(layout, site, fmt.Sprint("step", time.Now().UnixNano()))
	hold := &api.Hold{RunId: nameIn(layout, home, "run")}
	_, _ = writer.Do(ctx, &api.Command{
		Namespace: api.DefaultNamespace, Effects: []*api.Effect{{Kind: &api.Effect_Add{Add: &api.Add{Key: key, Delta: 1}}}},
		Step: &api.Step{Hold: hold, Place: new(api.Place), Name: "add", Kind: api.StepKind_STEP_KIND_COMMIT, AtSite: true},
	})
	return key
}

func TestPartitionsThatHoldEachOthersStepsElectAfterAPowerCut(t *testing.T) {
	t.Parallel()
	s := newSilentHome(t, true, false)
	s.eachAtHome(s.Restart)
	key := nameIn(s.Layout, s.home, "key")
	leader, followers := logAloneWith(t, s.Cluster, s.client, s.home, key, func(ctx context.Context, writer client) string {
		return stepAt(ctx, writer, s.Layout, s.home, s.site)
	})
	s.cutPower(slices.Concat(followers, s.followers, []int{leader, s.deposed})...)
	s.eachAtHome(s.Restart)
	s.Await("home to wait for the site", func() bool {
		return strings.Contains(s.replica(leader, s.home.Id).Problem, fmt.Sprintf("a majority of partitions [%d]", s.site.Id))
	})
	s.restart(append(s.followers, s.deposed)...)
	s.client.expect(linearizable, s.key, "1")
	s.client.expect(linearizable, key, "confirmed")
}

// The third node has missed the split, so only an election in the old half can give the new half a majority.
func TestAnOldHalfElectsThoughACopyOfItsStepsHomeIsClosed(t *testing.T) { cutPowerInASplit(t, false) }

// Only one copy of home can answer, so the old half must wait for the closed one.
func TestAnOldHalfBesideAnEmptyDiskElectsOnceItsStepsHomeOpens(t *testing.T) {
	cutPowerInASplit(t, true)
}

func cutPowerInASplit(t *testing.T, thirdIsEmpty bool) {
	t.Parallel()
	var closedOn atomic.Int64
	closedOn.Store(2) // That keeps the split from ending.
	b := &blackout{t: t, Cluster: nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		inject(cfg, func(op errorfs.Op) error {
			if int64(i) == closedOn.Load() && strings.Contains(op.Path, "partition-2/") {
				return os.ErrPermission
			}
			return nil
		})
	}})}
	// A disk that does not know its slots gets an empty copy of the new half, which then has no majority. A log notes a commit only with an entry.
	user := connect(t, b.Addrs...)
	b.Await("the third node to know its slots", func() bool { return b.replica(2, 1).SlotEnd != 0 })
	last := b.replica(2, 1).Holding.LastIndex
	user.put("key", "confirmed")
	b.Await("its log to note that", func() bool { return b.replica(2, 1).AppliedIndex > last })
	b.Stop(2)
	unsplit := t.TempDir() + "/unsplit"
	check(t, os.CopyFS(unsplit, os.DirFS(b.Dir(2))))
	b.Restart(2)
	b.Await("the split", func() bool {
		if b.Node(0).Layout().Partition(2) != nil {
			return true
		}
		_, _ = b.admin(0).Split(t.Context(), &api.Split{Partition: 1, At: api.Slots / 2})
		return false
	})
	b.Stop(2)
	check(t, errors.Join(os.RemoveAll(b.Dir(2)), os.Rename(unsplit, b.Dir(2))))
	layout := b.Node(0).Layout()
	site, home := layout.Partition(1), layout.Partition(2)
	user.put(nameIn(layout, home, "key"), "confirmed")
	key := nameIn(layout, site, "key")
	for { // The leader may step down before the step reaches it.
		user.put(key, "confirmed")
		leader := 0
		if b.replica(1, site.Id).Leads() {
			leader = 1
		}
		writer := connect(t, b.Addrs[leader])
		b.Stop(1 - leader)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		text := stepAt(ctx, writer, layout, site, home)
		cancel()
		if logHolds(b.Dir(leader), text) {
			break
		}
		b.Restart(1 - leader)
	}
	b.cutPower(0, 1, 2)
	closedOn.Store(0)
	if thirdIsEmpty {
		check(t, os.RemoveAll(b.Dir(2)+"/partition-1"))
	}
	for i := range 3 {
		b.Restart(i)
	}
	if thirdIsEmpty {
		b.Await("the wait", func() bool {
			return strings.Contains(b.replica(1, site.Id).GetProblem(), "a majority of partitions [2]")
		})
		closedOn.Store(-1)
		user.expect(linearizable, nameIn(layout, home, "key"), "confirmed")
	}
	user.expect(linearizable, key, "confirmed")
}

func TestAPartitionIsSalvagedOnlyIfNoRecoveryIsPossible(t *testing.T) {
	t.Parallel()
	s := newSilentHome(t, true, false)
	salvage := func(i int) error {
		_, err := s.admin(i).Vouch(t.Context(), &api.Vouch{Partition: &s.site.Id, Salvage: true, OperatorTimeMs: nowMs()})
		return err
	}
	all := append([]int{s.deposed}, s.followers...)
	s.Restart(s.atHome())
	s.reboot(all...)
	words := fmt.Sprintf("waiting for a majority of partitions [%d]", s.home.Id)
	s.awaitProblem(words)
	if err := salvage(s.deposed); err == nil || !strings.Contains(err.Error(), "keelson cluster recover") {
		t.Errorf("while home has a copy, a salvage gives %v", err)
	}

	s.Stop(s.atHome())
	if status := sure(s.admin(s.deposed).Status(t.Context(), &api.Empty{})); !strings.Contains(status.String(), words) {
		t.Errorf("the status is %v", status)
	}
	if _, err := s.admin(s.deposed).Recover(t.Context(), new(api.Recover)); err == nil || !strings.Contains(err.Error(), "--salvage") {
		t.Errorf("a recovery gives %v", err)
	}
	for _, i := range all {
		check(t, salvage(i))
	}
	s.client.expect(linearizable, s.key, "1")
}

// The deposed leader comes back with a layout in which most of home is on nodes that are gone.
func TestARebootedSiteFindsAHomeThatHasMoved(t *testing.T) {
	t.Parallel()
	s := newSilentHome(t, true, false)
	s.reboot(s.followers...)
	s.eachAtHome(s.Restart)
	for _, id := range s.home.Nodes[1:] {
		s.AddNode()
		s.Await("the drain to begin", func() bool {
			_, err := s.admin(s.atHome()).SetDuty(t.Context(), &api.SetDuty{Node: id, Duty: api.Duty_DUTY_DRAIN})
			return err == nil
		})
	}
	for _, id := range s.home.Nodes[1:] {
		s.Await("home to move", func() bool { return !s.Node(s.atHome()).Layout().Partition(s.home.Id).IsOn(id) })
		s.Stop(int(id - 1))
	}
	s.reboot(s.deposed)
	s.client.expect(linearizable, s.key, "1")
}
