package raftlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/scrub"
)

// Parts lists what a restart or a lagging follower would need of the files as they are now.
func (l *Log) Parts() []scrub.Part { return l.disk.parts() }

func (d *disk) parts() []scrub.Part {
	d.mu.Lock()
	defer d.mu.Unlock()
	dir, salt, writes := d.dir, d.layout.Salt, d.layout.Writes
	parts := []scrub.Part{{
		Name:   d.path(manifestName),
		Check:  func(fs vfs.FS) error { return folder{fs, dir}.checkReplay(writes) },
		Needed: func() bool { return true },
	}}
	// The newest come first, since the oldest of a busy log are about to go.
	for i, s := range slices.Backward(d.layout.spans) {
		last := d.layout.lastOf(i)
		parts = append(parts, scrub.Part{
			Name: d.path(segmentName(s.File)),
			Check: func(fs vfs.FS) error {
				reader := &disk{folder: folder{fs, dir}, layout: layout{summary: summary{Salt: salt}}}
				_, err := reader.read(s, last)
				return err
			},
			Needed: func() bool { return d.stillHas(s) },
		})
	}
	return parts
}

// stillHas tells whether a span, which may have grown since, is part of the log.
func (d *disk) stillHas(s span) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	i := d.layout.find(s.First)
	return i >= 0 && d.layout.spans[i].File == s.File && d.layout.spans[i].Start == s.Start && d.layout.spans[i].Term == s.Term
}

// checkReplay makes sure that a restart would get from the manifest as far as a Write that has been synced.
// That also covers the records that have only a term or a vote, and belong to no span.
func (f folder) checkReplay(writes uint64) error {
	manifest, err := f.readFile(manifestName, 0, toEnd)
	if err != nil {
		return err
	}
	l, err := decodeLayout(manifest)
	if err != nil {
		return err
	}
	spareErr := f.checkSize(l.Spare)
	for w := (&window{folder: f}); l.Writes < writes && err == nil; {
		if _, err = w.applyHead(&l); l.Spare.File == 0 {
			break
		}
		l.roll()
	}
	if l.Writes >= writes && spareErr == nil {
		return nil
	}
	// Once there is a newer manifest, the segments that this one names may be reused.
	if now, unread := f.readFile(manifestName, 0, toEnd); unread != nil || !bytes.Equal(now, manifest) {
		return unread
	}
	return cmp.Or(spareErr, err, damaged("write %d of %d is unreadable", l.Writes+1, writes))
}

// Scrub reads all of the shared log through fs. If it finds damage, it mends that and returns it. No replica need
// be rebuilt, since all that counts is also in memory. So a false alarm does no harm either.
func (s *Shared) Scrub(fs vfs.FS) (damage, err error) {
	s.writing.Lock()
	d := s.disk
	s.writing.Unlock()
	if d == nil {
		return nil, nil
	}
	for _, part := range d.parts() {
		switch err := part.Check(fs); {
		case err == nil || !part.Needed():
		case s.isDamage(err) || errors.Is(err, syscall.EIO):
			return s.mend(d, fmt.Errorf("%s: %w", part.Name, err))
		default:
			return nil, err
		}
	}
	return nil, nil
}

// mend rewrites a disk in which something was found. If that has been given up, its files may be in other use, and the find means nothing.
func (s *Shared) mend(d *disk, found error) (damage, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.disk != d {
		return nil, nil
	}
	return found, s.rewrite()
}

// rewrite needs writing. It carries every account to another segment, and saves a manifest that needs no older one.
func (s *Shared) rewrite() error {
	d := s.disk
	renew := func() error {
		if err := d.awaitTidy(); err != nil {
			return err
		}
		d.layout.Spare = segment{} // It may be what is missing.
		d.startTidy()
		return d.awaitTidy()
	}
	carry := func() error { return s.write(nil, d.layout.Last) }
	for _, step := range []func() error{renew, d.roll, carry, d.awaitTidy} {
		if err := step(); err != nil {
			return errors.Join(err, s.giveUp())
		}
	}
	return nil
}
