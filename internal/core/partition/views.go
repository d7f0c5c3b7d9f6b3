package partition

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view5"
	"keelson.dev/keelson/internal/storage/store"
)

// OpenViews gives the machine that applies entries of a format to the state in s. The supervisor may be nil.
func OpenViews(format uint32, s *store.Store, supervisor view.Supervisor) view.StateMachine {
	if format == view5.Format {
		m := view5.New(s)
		m.Supervisor = supervisor
		return frozenViews{m}
	}
	m := view.New(s)
	m.Supervisor = supervisor
	return m
}

// frozenViews leaves out the time of an earlier leap, which a recovery has waited for.
type frozenViews struct{ *view5.Machine }

func (v frozenViews) Leap(by uint64, restoredMs, nowMs int64) {
	v.Machine.Leap(by, restoredMs, 0, nowMs)
}

func (frozenViews) Foresee([]byte) [][]byte { return nil }

func (frozenViews) StaleSchedules(state.Key, string, func(state.Key, string)) state.Key { return nil }

func (frozenViews) UseWatches(*state.Watches) {}

func (frozenViews) CountWoken(*api.Command) int { return 0 }

func (frozenViews) CountWave(*api.Command, uint32) (all, rationed int) { return 0, 0 }

func (v frozenViews) HasReadyJob(poll *api.Command) bool {
	return !v.Sweeping() && v.EstimateWork(poll) > 0
}

func (v frozenViews) Bears(cmd *api.Command) api.Shortage {
	if cmd.Step == nil && v.HasAnswer(cmd) {
		return api.AheadOfPace
	}
	return cmd.Bears()
}

func (frozenViews) NextHeldDeadline(api.Shortage) (at int64, held bool) { return 0, false }

func (frozenViews) ForeseeNext([][]byte) {}

func (frozenViews) HasBlocked(string, []string) bool { return false }

func (frozenViews) InCrew(string, uint64, uint64) (belongs, dozes bool) { return false, false }

func (frozenViews) Scout() (func() error, []byte) { return nil, nil }

func (frozenViews) Recount() (func() error, *viewpb.Deductions) { return nil, nil }

func (m *machine) openViews(format uint32) {
	m.views, m.viewsFormat = OpenViews(format, m.store, &m.supervisor), format
	m.reads.watches = state.Watches{}
	m.views.UseWatches(&m.reads.watches)
	m.reads.wakeAll()
}

// followFormat changes machines once the replica has come to an entry of another format.
func (m *machine) followFormat() {
	if m.viewsFormat != m.Format() {
		invariant.Assert(m.viewsFormat < m.Format(), "only a loaded state lowers the format")
		m.openViews(m.Format())
	}
}
