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

func TestAnArmWaitsForTheThreadThatItsSiblingBlocks(t *testing.T) {
	w := New(t.Context(), Link{})
	arm := &branch{port: &port{worker: w, tag: 2}, main: 1}
	for blocker, want := range []bool{0: true, 1: false, 2: false, 3: true} {
		if w.notePing(&api.RemotePing{BlockedMs: 250, BlockedBy: uint64(blocker)}); arm.waitsForThread() != want {
			t.Errorf("whether it waits for branch %d must be %v", blocker, want)
		}
	}
}

func TestOnlyAStallOfTheLinkExcusesATimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stall = 1300 * time.Millisecond
		for sentAfter, want := range map[time.Duration]bool{250 * time.Millisecond: true, stall: false} {
			w := New(t.Context(), Link{})
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			a := &attempt{branch: &branch{port: &port{worker: w}}, ctx: ctx, began: time.Now(), hasRead: true}
			w.notePing(new(api.RemotePing))
			time.Sleep(stall)
			if w.notePing(&api.RemotePing{ClockUs: sentAfter.Microseconds()}); a.lostTimeToLag() != want {
				t.Errorf("with a ping that was sent after %v, it must be %v", sentAfter, want)
			}
			cancel()
		}
	})
}

func TestABranchThatIsBusyDoesNotHoldUpItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, freed := New(t.Context(), Link{}), 0
		b := w.newBranch(nil, nil)
		for range 2 * maxQueuedFrames {
			w.Deliver(Frame{Tag: b.tag, FromWorker: &api.FromWorker{Kind: &api.FromWorker_HeldUp{HeldUp: true}}, Free: func() { freed++ }})
		}
		if freed != 2*maxQueuedFrames {
			t.Errorf("only %d frames have been taken", freed)
		}
	})
}

func TestANodeAsksEveryPartitionBeforeItTakesItselfForCutOff(t *testing.T) {
	const partitions = 16
	layout, asked := new(api.Layout), map[uint32]bool{}
	for i := range uint32(partitions) {
		layout.Partitions = append(layout.Partitions, &api.Partition{Id: i + 1, Slot: i * (api.DirectorySlot / partitions), SlotEnd: (i + 1) * (api.DirectorySlot / partitions)})
	}
	layout.Partitions = append(layout.Partitions, &api.Partition{Slot: api.DirectorySlot, SlotEnd: api.DirectorySlot + 1})
	for _, key := range keysToProbe(layout, "n") {
		asked[layout.Owner(api.NameSlot("n", key)).Id] = true
	}
	if len(asked) != partitions {
		t.Errorf("it asks only %v", asked)
	}
}

func TestAShortStallExcusesATimeOutOnlyIfItTookItsEnd(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	w := New(t.Context(), Link{Send: func(uint64, *api.ToWorker) {}})
	a := &attempt{branch: &branch{port: &port{worker: w}}, ctx: ctx, began: time.Now().Add(-time.Hour), hasRead: true}
	w.lagUs.Add(time.Second.Microseconds())
	if a.abort(); a.lostTimeToLag() {
		t.Error("an earlier stall has excused it")
	}
	if w.lagUs.Add(time.Second.Microseconds()); !a.lostTimeToLag() {
		t.Error("a stall at its end has not excused it")
	}
}

func TestNoLiveBranchOfARunJamsThatRun(t *testing.T) {
	w := New(t.Context(), Link{})
	main, other := w.newBranch(nil, nil), w.newBranch(nil, nil)
	arm, abandoned := w.newBranch(nil, main), w.newBranch(nil, main)
	abandoned.disown()
	for blocker, jams := range map[*branch]bool{main: false, arm: false, w.newBranch(nil, arm): false, abandoned: true, other: true} {
		if w.notePing(&api.RemotePing{BlockedMs: 6000, BlockedBy: blocker.tag}); w.jammedFor(arm.main) > 0 != jams {
			t.Errorf("whether branch %d jams the run must be %v", blocker.tag, jams)
		}
	}
	w.notePing(&api.RemotePing{BlockedMs: 6000, BlockedBy: arm.tag})
	if arm.forget(); w.jammedFor(main.tag) > 0 {
		t.Error("a branch that has ended since the ping jams its run")
	}
}
