package hosting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/storage/raftlog"
	"keelson.dev/keelson/internal/storage/scrub"
	"keelson.dev/keelson/internal/storage/store"
)

// A scrub reads all of a replica's files to find damage before anything needs them. A replica that finds some goes on
// serving, since reads check for themselves, until Config.MayRebuild says that its group can do without it.

const (
	// DefaultScrubEvery is the longest time between the starts of two scrubs, unless one takes longer than that.
	DefaultScrubEvery = 24 * time.Hour
	// firstScrubDelay follows the opening of a replica. Its files may have changed while it was closed, so it begins with a scrub.
	firstScrubDelay = 2 * time.Second
	// scrubAgain follows a scrub that broke off.
	scrubAgain = 10 * time.Second
	// confirmDelay separates the two checks of a part that seems damaged.
	confirmDelay = 100 * time.Millisecond
	// askToRebuild is the mean time between a damaged replica's looks at its group.
	askToRebuild = time.Second
	// A damaged part is checked again after a pause that doubles up to maxRecheckPause, since it may be large.
	maxRecheckPause = time.Minute
)

// scrubs is what one life of a replica knows of its files.
type scrubs struct {
	mu sync.Mutex
	// began is when the last scrub began, and passed the same of the last that found everything whole.
	began, passed time.Time
	// unreadSince is as passed, but outlasts restarts. It is only for the metrics, since it depends on the wall clock.
	unreadSince time.Time
	damage      error
	rebuilding  bool
	// lacking is how many bytes the disk is short of, for the copy that would replace a damaged state.
	lacking int64
	// wanted holds a token if another scrub is to begin at once.
	wanted chan struct{}
}

func (s *scrubs) locked(fn func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fn()
}

// Scrub has the replica read all of its files, unless it began to within maxAge. It does not wait for that.
func (h *Hosted) Scrub(maxAge time.Duration) {
	if l, _ := h.current(); l != nil {
		l.scrubs.locked(func() {
			if time.Since(l.scrubs.began) > maxAge && len(l.scrubs.wanted) == 0 {
				l.scrubs.wanted <- struct{}{}
			}
		})
	}
}

// HasRoomToRebuild tells whether the disk would hold a copy of that size, in place of a damaged state of this one.
func (h *Hosted) HasRoomToRebuild(copyBytes, ownBytes uint64) bool {
	var lacking int64
	if room := h.cfg.Room; room != nil && room.Space().Total > 0 {
		space := room.Space() // The node's other replicas go on writing meanwhile.
		lacking = int64(copyBytes) - int64(ownBytes) - (space.Free - space.Headroom()/2)
	}
	if l, _ := h.current(); l != nil {
		l.scrubs.locked(func() { l.scrubs.lacking = lacking })
	}
	return lacking <= 0
}

// keepScrubbing lasts as long as this life of the replica.
func (l *loop) keepScrubbing() {
	since, noted := l.loadScrubTime()
	l.scrubs.locked(func() { l.scrubs.unreadSince = since })
	for delay := firstScrubDelay; ; {
		select {
		case <-time.After(delay):
		case <-l.scrubs.wanted:
		case <-l.ctx.Done():
			return
		}
		if !l.await(l.ctx, func(*loop) bool { return l.serving }) {
			return
		}
		if !noted {
			noted = l.saveScrubTime(l.began)
		}
		began := time.Now()
		l.scrubs.locked(func() {
			l.scrubs.began = began
			select {
			case <-l.scrubs.wanted: // This scrub is the one that was asked for.
			default:
			}
		})
		switch damaged, err := l.scrub(); {
		case l.ctx.Err() != nil:
			return
		case damaged != nil:
			l.repair(damaged, err)
			delay = 0
		case err != nil:
			l.logger.Warn("a scrub broke off, and will be repeated", "error", err)
			delay = scrubAgain
		default:
			l.saveScrubTime(began)
			l.scrubs.locked(func() { l.scrubs.passed, l.scrubs.unreadSince = began, began })
			// Replicas that were started together drift apart.
			every := cmp.Or(l.cfg.ScrubEvery, DefaultScrubEvery)
			delay = every - rand.N(every/4+1) - time.Since(began)
		}
	}
}

// scrub checks every part once. If one is damaged, it returns that, and the error says how.
func (l *loop) scrub() (damaged *scrub.Part, err error) {
	var parts []scrub.Part
	if !l.do(func() { parts = l.partition.Parts() }) || len(parts) == 0 {
		return nil, errors.New("the replica has no files open")
	}
	// It begins anywhere, so that a replica whose lives are all shorter than a scrub has each of its parts read in some.
	first := rand.N(len(parts))
	for _, part := range slices.Concat(parts[first:], parts[:first]) {
		if err := l.check(part); err != nil {
			// A sector that cannot be read is the commonest damage of all.
			if replica.IsDamage(err) || errors.Is(err, syscall.EIO) {
				damaged = &part
			}
			return damaged, fmt.Errorf("%s: %w", part.Name, err)
		}
	}
	return nil, nil
}

// check fails only if the part does so twice, and is still needed afterwards.
func (l *loop) check(part scrub.Part) error {
	if l.checkOnce(part) == nil || !l.needs(part) {
		return l.ctx.Err()
	}
	time.Sleep(confirmDelay)
	if err := l.checkOnce(part); err != nil && l.needs(part) {
		return err
	}
	return l.ctx.Err()
}

func (l *loop) checkOnce(part scrub.Part) error {
	return l.cfg.ScrubPace.Check(l.ctx, l.cfg.Replica.FS, part)
}

func (l *loop) needs(part scrub.Part) bool {
	needed := make(chan bool, 1)
	return l.do(func() { needed <- part.Needed() }) && <-needed
}

// do runs fn in a turn, and reports whether that was done before this life ended.
func (l *loop) do(fn func()) bool {
	done := make(chan struct{})
	l.post(func() {
		fn()
		close(done)
	})
	select {
	case <-done:
		return true
	case <-l.ctx.Done():
		return false
	}
}

// repair returns when the replica has stopped in order to be rebuilt, or the part is no longer needed, or can be read after all.
//
// It says in its status that it is about to stop, and only then looks at its group for the last time. So of
// two replicas that come this far together, at least one sees the other, and waits for a random time.
func (l *loop) repair(part *scrub.Part, damage error) {
	l.logger.Error("a scrub has found damage; the replica will be rebuilt once its group can do without it", "error", damage)
	found, s := time.Now(), &l.scrubs
	s.locked(func() { s.damage = damage })
	if l.stopToRecompute(damage) {
		<-l.ctx.Done()
		return
	}
	mayRebuild := func() bool { return l.cfg.MayRebuild(l.ctx, l.Hosted, found) }
	checked := found
	// No stall makes the log's synced bytes look wrong. If they are right later, they have been written anew, and the disk is no better.
	// A file that could not be found or read has shown no bytes at all.
	mayPass := !errors.Is(damage, raftlog.ErrDamaged) || errors.Is(damage, syscall.EIO) || errors.Is(damage, os.ErrNotExist)
	for l.needs(*part) {
		may := mayRebuild()
		if mayPass && (may || time.Since(checked) > min(checked.Sub(found), maxRecheckPause)) {
			if l.checkOnce(*part) == nil {
				l.logger.Warn("what seemed damaged can be read after all", "part", part.Name)
				break
			}
			checked = time.Now()
		}
		if may {
			s.locked(func() { s.rebuilding = true })
			if mayRebuild() && l.do(func() { l.partition.Rebuild(damage) }) {
				<-l.ctx.Done()
				return
			}
			s.locked(func() { s.rebuilding = false })
		}
		pause, cancel := context.WithTimeout(l.ctx, askToRebuild/2+rand.N(askToRebuild))
		<-pause.Done()
		cancel()
	}
	if l.ctx.Err() == nil {
		s.locked(func() { s.damage, s.passed = nil, time.Time{} })
	}
}

// stopToRecompute is for a lone voter, which is never rebuilt. It keeps its folder when it stops, and mends what it can.
func (l *loop) stopToRecompute(damage error) bool {
	var (
		lone  bool
		check func() bool
	)
	if !store.IsDamage(damage) || !l.do(func() { lone, check = l.partition.IsLoneVoter(), l.partition.RecomputeCheck() }) || !lone || !check() {
		return false
	}
	return l.do(func() {
		if lone = l.partition.IsLoneVoter(); lone {
			l.partition.Rebuild(damage)
		}
	}) && lone
}

// report adds what the scrubs have found to a status.
func (s *scrubs) report(status *api.ReplicaStatus) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.damage != nil {
		until := "the other replicas can rebuild it"
		if s.lacking > 0 {
			until = fmt.Sprintf("its disk has %d more bytes for a new copy, or there is a spare node", s.lacking)
		}
		status.Damage, status.Rebuilding = fmt.Sprintf("damaged, and waiting until %s: %v", until, s.damage), s.rebuilding
		status.Problem = cmp.Or(status.Problem, status.Damage)
	} else if !s.passed.IsZero() {
		status.ScrubAgeMs = new(time.Since(s.passed).Milliseconds())
	}
}

// measure gives the age of the last scrub that passed, also in an earlier life, or else the time since opened.
func (s *scrubs) measure(opened time.Time) (age time.Duration, damaged bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(cmp.Or(s.unreadSince, opened)), s.damage != nil
}
