package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// open opens a lease in the first partition. The worker's is 0 if it was declined.
func (c *cluster) open(crew uint64, spare bool) (w *worker, shortHanded bool) {
	w = &worker{c: c, length: longLease}
	result := c.ok(c.try(w.command(&api.Renew{LeaseMs: longLease, Crew: crew, Spare: spare}))).Results[0].GetRenew()
	w.lease = result.Lease
	return w, result.ShortHanded
}

// isSpared renews the lease as spare, and tells whether that has ended it.
func (w *worker) isSpared() bool {
	reply := w.c.ok(w.c.try(w.command(&api.Renew{Lease: w.lease, LeaseMs: w.length, Spare: true})))
	return reply.Results[0].GetRenew().Lease == 0
}

func TestSpareLeaseIsOpenedOnlyForAShortCrew(t *testing.T) {
	c := newCluster(t)
	for crew := range uint64(2) {
		var last *worker
		for range api.CrewSize {
			w, short := c.open(crew, true)
			want(t, "opened, and short-handed", w.lease != 0 && short, true)
			last = w
		}
		w, short := c.open(crew, true)
		want(t, "opened or short-handed, with a full crew", w.lease != 0 || short, false)
		last.giveUp()
		w, _ = c.open(crew, true)
		want(t, "opened after one has left", w.lease != 0, true)
	}
}

func TestSpareLeaseEndsOnlyBehindAFullCrewAndWithoutRuns(t *testing.T) {
	c := newCluster(t)
	oldest, _ := c.open(1, false)
	second, _ := c.open(1, false)
	for range api.CrewSize - 1 {
		want(t, "spared with too few behind it", oldest.isSpared(), false)
		c.open(2, false)
		c.open(1, false)
	}
	want(t, "spared, though an older one makes up the crew", second.isSpared(), false)

	run := oldest.begin("b1")
	want(t, "spared with a run", oldest.isSpared(), false)
	run.finish("")
	want(t, "spared", oldest.isSpared(), true)
	want(t, "the next renewal", oldest.renew().Error.GetCode(), api.Code_CODE_LEASE_LOST)
}

const shortLease, doze = 3000, 30_000

// doze opens or renews the lease, and asks for a doze.
func (w *worker) doze() *worker {
	w.c.t.Helper()
	w.lease = w.c.ok(w.c.try(w.command(&api.Renew{Lease: w.lease, LeaseMs: shortLease, DozeMs: doze}))).Results[0].GetRenew().Lease
	return w
}

func (w *worker) lives() bool { return w.c.try(w.claimCommand(1)).Error == nil }

func TestADozingLeaseIsKeptUntilItsDozeIsOver(t *testing.T) {
	c := newCluster(t)
	w := c.worker(home, shortLease).doze()
	c.pass(shortLease + doze)
	want(t, "alive at the end of its doze", w.lives(), true)
	c.pass(1)
	want(t, "alive after it", w.lives(), false)

	w = (&worker{c: c, length: shortLease}).doze()
	c.pass(2 * shortLease)
	c.ok(w.renew())
	c.pass(shortLease + 1)
	want(t, "alive after a plain renewal has run out", w.lives(), false)
}

func TestADozeKeepsNoRunWithADeadWorker(t *testing.T) {
	for name, story := range map[string]func(*cluster, *worker) (run *held, leftMs int64){
		"claimed while dozing": func(c *cluster, w *worker) (*held, int64) {
			w.doze()
			c.pass(2 * shortLease)
			return w.begin("b1"), shortLease / 3
		},
		"claimed while the worker counts on the lease": func(_ *cluster, w *worker) (*held, int64) {
			return w.doze().begin("b1"), shortLease
		},
		"claimed just before the doze was asked for": func(_ *cluster, w *worker) (*held, int64) {
			run := w.begin("b1")
			w.doze()
			return run, shortLease
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			// The term must be an old one, or the grace that a new leader gives would keep every lease alive.
			c.pass(0)
			c.pass(2 * shortLease)
			run, leftMs := story(c, c.worker(home, shortLease))
			c.pass(leftMs)
			c.wantStatus(run.id(), running)
			c.pass(1)
			c.wantStatus(run.id(), ready)
		})
	}
}
