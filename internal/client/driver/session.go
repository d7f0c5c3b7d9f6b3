package driver

import (
	"crypto/rand"

	"keelson.dev/keelson/api"
)

// sessions are those of one namespace in one partition. Ordinary commands share one. A command that
// can wait borrows one for itself, or it would keep the partition from dropping later replies.
type sessions struct {
	shared *session
	spare  []*session
	usedAt int64
}

// session numbers commands, and knows below which number all are done.
type session struct {
	id        [api.SessionBytes]byte
	doneBelow uint64
	done      []bool // for each number that was given out, from doneBelow on
}

func (l *lane) newSession() *session {
	s := &session{doneBelow: 1}
	rand.Read(s.id[copy(s.id[:], l.sessionPrefix):])
	return s
}

// assignID fills in the command's session and number. The caller must call markDone.
func (l *lane) assignID(cmd *api.Command) *session {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := l.sessionsOf(cmd.Namespace)
	s := all.shared
	if cmd.WaitMs > 0 {
		if last := len(all.spare) - 1; last >= 0 {
			s, all.spare = all.spare[last], all.spare[:last]
		} else {
			s = l.newSession()
		}
	}
	cmd.Id.Session = s.id[:]
	cmd.Id.DoneBelow = s.doneBelow
	cmd.Id.Number = s.doneBelow + uint64(len(s.done))
	s.done = append(s.done, false)
	return s
}

// markDone notes that the command will never be sent again.
func (l *lane) markDone(cmd *api.Command, s *session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.done[cmd.Id.Number-s.doneBelow] = true
	for len(s.done) > 0 && s.done[0] {
		s.done, s.doneBelow = s.done[1:], s.doneBelow+1
	}
	if cmd.WaitMs > 0 {
		all := l.sessionsOf(cmd.Namespace)
		all.spare = append(all.spare, s)
	}
}

func (l *lane) sessionsOf(namespace string) *sessions {
	all := l.sessions[namespace]
	if all == nil {
		all = &sessions{shared: l.newSession()}
		l.sessions[namespace] = all
	}
	all.usedAt = l.sweeps
	return all
}
