package node_test

import (
	"slices"
	"strings"
	"testing"

	connectrpc "connectrpc.com/connect"

	"keelson.dev/keelson/api"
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
