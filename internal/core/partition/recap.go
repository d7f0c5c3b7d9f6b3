package partition

import (
	"encoding/binary"

	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
)

// recap is what a follower that takes its leader's rows would have learned by executing, and the rows do not say.
// It travels as numbers of eight bytes: the count of commands, and then the topics that were woken.
type recap struct {
	commands uint64
	woken    []state.Topic
}

func (m *machine) addToRecap(applied *view.Applied) {
	m.recap.commands += uint64(len(applied.Commands))
	m.recap.woken = append(m.recap.woken, applied.Woken...)
	if applied.Split { // Every replica must end its waits.
		m.store.VoidNotes()
	}
}

func (m *machine) Recap() []byte {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, 8*(1+len(m.recap.woken))), m.recap.commands)
	for _, topic := range m.recap.woken {
		data = binary.LittleEndian.AppendUint64(data, uint64(topic))
	}
	m.recap = recap{woken: m.recap.woken[:0]}
	return data
}

func (m *machine) Skip(term, index uint64, recap []byte) {
	// An operator may refuse only an entry that no replica has ever applied.
	m.supervisor.progress.Begin(term, index)
	m.supervisor.progress.End()
	m.followFormat()
	m.views = OpenViews(m.viewsFormat, m.store, &m.supervisor)
	m.views.UseWatches(&m.reads.watches)
	if len(recap) >= 8 {
		m.commands += binary.LittleEndian.Uint64(recap)
	}
	if m.reads.parked.len()+m.reads.watches.Len() == 0 {
		return
	}
	woken := map[state.Topic]bool{}
	for at := 8; at+8 <= len(recap); at += 8 {
		topic := state.Topic(binary.LittleEndian.Uint64(recap[at:]))
		m.reads.wake(topic)
		woken[topic] = true
	}
	m.reads.watches.Missed(func(topic state.Topic) bool { return woken[topic] })
	m.reads.wakeWatches()
}
