package remote

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
)

func renewal(r *api.Renew) *api.Effect { return &api.Effect{Kind: &api.Effect_Renew{Renew: r}} }

func TestAProcessThatTheNodeDoesNotReadKeepsItsLeasesAndGainsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := New(t.Context(), Link{
			Silence: func() time.Duration { return time.Hour }, Unread: func() bool { return true }, HangUp: func() { t.Error("it has hung up") },
		})
		w.notePing(new(api.RemotePing))
		for effect, want := range map[*api.Effect]bool{
			renewal(&api.Renew{Lease: 1}):                    true,
			renewal(new(api.Renew)):                          false,
			{Kind: &api.Effect_Claim{Claim: new(api.Claim)}}: false,
			{Kind: &api.Effect_Probation{Probation: &api.Probation{Stage: &api.Probation_Survived{Survived: true}}}}: false,
		} {
			if w.maySend(effect, time.Minute) != want {
				t.Errorf("whether %v may be sent must be %v", effect, want)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*silentTicks*quietTime)
		defer cancel()
		w.watchSilence(ctx)
	})
}

// The process does not know of this stop, so it may still begin what it has leave for.
func TestADismissedWorkerKeepsItsLeaseWhileCodeMayBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, roster := New(t.Context(), Link{Silence: func() time.Duration { return 0 }}), NewRoster()
		defer roster.enter(w)()
		roster.Dismiss(t.Context())
		w.notePing(new(api.RemotePing))
		w.clear(func() time.Duration { return time.Hour })
		giveUp := renewal(&api.Renew{Lease: 1, GiveUp: true})
		if w.maySend(giveUp, 0) || !w.maySend(giveUp, maxClearance+1) {
			t.Error("the lease must be given up after the clearance, and only then")
		}
	})
}
