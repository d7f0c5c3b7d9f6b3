package partition

import (
	"errors"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/storage/store"
	"keelson.dev/keelson/internal/storage/witness"
)

// Replayed is a partition's views for a replica.Replay. The zero value is ready.
type Replayed struct {
	views      view.StateMachine
	format     uint32
	supervisor supervisor
}

// Refuse takes the items that its replicas have refused from a layout that is newer than the entries to come.
func (m *Replayed) Refuse(p *api.Partition) { m.supervisor.refused = p.GetRefused() }

// Load is part of replica.Replayed.
func (m *Replayed) Load(s *store.Store, format uint32) {
	m.supervisor.progress = new(witness.Progress)
	m.views, m.format = OpenViews(format, s, &m.supervisor), format
}

// Apply is part of replica.Replayed.
func (m *Replayed) Apply(index uint64, at replica.Stamp, data []byte) error {
	m.supervisor.begin(at.Term, index)
	defer m.supervisor.progress.End()
	_, err := m.views.Apply(ViewTime(at, m.format), at.Term, data)
	return err
}

// Forget is view.Machine's, for a state whose format is not a frozen one.
func (m *Replayed) Forget(at replica.Stamp, between func() error) (err error) {
	defer func() { err = errors.Join(store.Recovered(recover()), err) }()
	return m.views.(*view.Machine).Forget(ViewTime(at, m.format), between)
}
