package replica

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/store"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// outgoing is a snapshot for one peer: a checkpoint taken in the next flush,
// checked for damage, and then offered. The peer pulls it (fetch.go), so the
// sender keeps no position and need not even stay leader. The log after it is
// kept because the peer is not silent (truncate).
type outgoing struct {
	id        uint64
	dir       string
	users     int  // pieces of work off the loop that are using dir
	taken     bool // by a flush
	withdrawn bool

	state  *replicapb.State // nil until it is ready
	files  []*replicapb.File
	usedAt int64 // the tick at which it was last fetched from
}

func totalSize(files []*replicapb.File) (sum int64) {
	for _, file := range files {
		sum += file.Size
	}
	return sum
}

func (r *Replica) wantSnapshot(p *peer) {
	if p.snapshot == nil {
		id := r.rand.Uint64()
		p.snapshot = &outgoing{id: id, dir: r.folder().path(scratchName, fmt.Sprintf("out-%016x", id))}
	}
}

// takeUnmadeSnapshots returns the snapshots that the flush which starts now must take.
func (r *Replica) takeUnmadeSnapshots() (unmade []*outgoing) {
	for _, p := range r.peers {
		if s := p.snapshot; s != nil && !s.taken {
			s.taken, s.users = true, 1
			unmade = append(unmade, s)
		}
	}
	return unmade
}

// inspectSnapshot sees to it that damage never spreads. A checkpoint's files are links to the live
// ones, so damage here is damage there. The sums of the rows' files are taken first, so that they are of bytes which have
// then passed the check, and the receiver compares what it gets with them.
func (r *Replica) inspectSnapshot(s *outgoing, state *replicapb.State) {
	var files []*replicapb.File
	r.background(func() (err error) {
		if files, err = listFiles(r.cfg.FS, s.dir, nil); err == nil {
			err = store.Verify(r.cfg.FS, s.dir)
		}
		if err == nil {
			files, err = listFiles(r.cfg.FS, s.dir, files)
		}
		return err
	}, func() {
		s.state, s.files = state, files
		r.releaseSnapshot(s)
	})
}

// listFiles does not read a file of rows again that an earlier list has.
func listFiles(fs vfs.FS, dir string, earlier []*replicapb.File) (files []*replicapb.File, err error) {
	names, err := fs.List(dir)
	slices.Sort(names)
	for _, name := range names {
		i, found := slices.BinarySearchFunc(earlier, name, func(f *replicapb.File, name string) int { return strings.Compare(f.Name, name) })
		if found && store.HoldsRows(name) {
			files = append(files, earlier[i])
			continue
		}
		file, err := describeFile(fs, dir, name)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, err
}

func describeFile(fs vfs.FS, dir, name string) (*replicapb.File, error) {
	f, err := fs.Open(fs.PathJoin(dir, name))
	if err != nil {
		return nil, err
	}
	sum := xxhash.New()
	size, err := io.Copy(sum, f)
	return &replicapb.File{Name: name, Size: size, Sum: sum.Sum64()}, errors.Join(err, f.Close())
}

// offerSnapshots sees to it that each follower which is behind the start of the log is offered one.
func (r *Replica) offerSnapshots(progress []progress) {
	for _, p := range progress {
		if p.next < r.firstIndex() && r.ticks-p.heardAt < electionTicks {
			r.wantSnapshot(p.peer)
		}
		switch s := p.snapshot; {
		case s == nil || s.state == nil: // none is ready
		case p.match >= s.state.Applied.Index || s.state.Applied.Index+1 < r.firstIndex():
			r.withdrawSnapshot(p.peer)
		default:
			offer := &replicapb.Offer{Id: s.id, From: r.home.member, To: p.id, Term: r.term, State: s.state, Files: s.files}
			offer.Roster, offer.Refusals = r.roster.known, r.cfg.Refusals.count()
			r.send(nodeOf(p.id), &replicapb.Message{Offer: offer})
		}
	}
}

func (r *Replica) answerFetch(fetch *replicapb.Fetch) {
	i := slices.IndexFunc(r.peers, func(p *peer) bool { return p.snapshot != nil && p.snapshot.id == fetch.Offer })
	if i < 0 {
		return
	}
	s := r.peers[i].snapshot
	if fetch.Mismatch { // The check of the next snapshot finds the damage, if it lasts.
		r.logger.Warn("a snapshot's file has changed since it was checked", "peer", nodeOf(r.peers[i].id))
		r.withdrawSnapshot(r.peers[i])
		return
	}
	if s.users >= maxFetchStreams || int(fetch.File) >= len(s.files) || fetch.Offset < 0 || fetch.Offset > s.files[fetch.File].Size {
		return
	}
	r.peers[i].heardAt = r.ticks
	s.users++
	to, file := nodeOf(r.peers[i].id), s.files[fetch.File]
	chunk := &replicapb.Chunk{Fetch: fetch}
	r.background(func() (err error) {
		chunk.Data = make([]byte, min(chunkBytes, file.Size-fetch.Offset))
		err = readAt(r.cfg.FS, r.cfg.FS.PathJoin(s.dir, file.Name), chunk.Data, fetch.Offset)
		chunk.Crc32C = crc32.Checksum(chunk.Data, castagnoli)
		return err
	}, func() {
		r.send(to, &replicapb.Message{Chunk: chunk})
		r.releaseSnapshot(s)
	})
}

func readAt(fs vfs.FS, path string, data []byte, offset int64) error {
	if len(data) == 0 {
		return nil
	}
	f, err := fs.Open(path)
	if err != nil {
		return err
	}
	n, err := f.ReadAt(data, offset)
	if n == len(data) {
		err = nil // it may be io.EOF
	}
	return errors.Join(err, f.Close())
}

func (r *Replica) tickOutgoing() {
	for _, p := range r.peers {
		if s := p.snapshot; s != nil && s.state != nil && r.ticks-s.usedAt > silenceTicks {
			r.withdrawSnapshot(p)
		}
	}
}

func (r *Replica) withdrawSnapshot(p *peer) {
	if s := p.snapshot; s != nil {
		p.snapshot, s.withdrawn = nil, true
		if s.users == 0 {
			r.removeLater(s.dir)
		}
	}
}

// releaseSnapshot ends a piece of work on s.
func (r *Replica) releaseSnapshot(s *outgoing) {
	s.users--
	s.usedAt = r.ticks
	if s.withdrawn && s.users == 0 {
		r.removeLater(s.dir)
	}
}
