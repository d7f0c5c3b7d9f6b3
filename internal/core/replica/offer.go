package replica

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/store"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// outgoing is a snapshot for one peer: a checkpoint taken in the next flush,
// offered, and checked for damage as it is sent. The peer pulls it (fetch.go), so the
// sender keeps no position and need not even stay leader. The log after it is
// kept because the peer is not silent (truncate).
type outgoing struct {
	id        uint64
	dir       string
	users     int  // pieces of work off the loop that are using dir
	taken     bool // by a flush
	withdrawn bool

	state *replicapb.State // nil until it is ready
	files []*replicapb.File
	// sums has those that were taken after the offer, by file, and a 0 while one is being taken.
	sums   map[uint32]uint64
	usedAt int64 // the tick at which it was last fetched from
	// nextOffer is the tick before which the offer is not repeated.
	nextOffer int64
}

// An offer lists every file, so a long one is repeated less often. A peer that is fetching needs none.
const (
	offeredFilesPerTick = 100
	maxOfferTicks       = 2 * second
)

func (s *outgoing) putOffOffer(now int64) {
	s.nextOffer = now + min(max(int64(len(s.files))/offeredFilesPerTick, retryTicks), maxOfferTicks)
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

// checksAsItSendsSince is the first format in which an offer may lack the sums of its files.
const checksAsItSendsSince = 9

// inspectSnapshot checks the store's own records, and lists the files.
func (r *Replica) inspectSnapshot(s *outgoing, state *replicapb.State) {
	var files []*replicapb.File
	fs, live, later := r.cfg.FS, r.store, state.Format >= checksAsItSendsSince
	r.background(func() error {
		if err := useStore(fs, s.dir, r.cfg.Store.FileCache, func(*store.Store) error { return nil }); err != nil {
			return err
		}
		names, err := fs.List(s.dir)
		slices.Sort(names)
		files = make([]*replicapb.File, len(names))
		for i := 0; i < len(names) && err == nil; i++ {
			if later && store.HoldsRows(names[i]) {
				files[i], err = measureFile(fs, s.dir, names[i])
			} else {
				files[i], err = checkFile(live, fs, s.dir, names[i])
			}
		}
		return err
	}, func() {
		s.state, s.files, s.sums = state, files, map[uint32]uint64{}
		r.releaseSnapshot(s)
	})
}

func measureFile(fs vfs.FS, dir, name string) (*replicapb.File, error) {
	info, err := fs.Stat(fs.PathJoin(dir, name))
	if err != nil {
		return nil, err
	}
	return &replicapb.File{Name: name, Size: info.Size()}, nil
}

// checkFile sees to it that damage never spreads. A checkpoint's files are links to the live ones, so damage here is damage
// there. The sum is taken first, so that it is of bytes which have then passed the check, and the receiver compares what it gets with it.
func checkFile(live *store.Store, fs vfs.FS, dir, name string) (*replicapb.File, error) {
	file, err := describeFile(fs, dir, name)
	if err == nil && store.HoldsRows(name) {
		if err = live.VerifyFile(fs, fs.PathJoin(dir, name)); err != nil {
			err = fmt.Errorf("verify %s: %w", name, err)
		}
	}
	return file, err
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
		case !p.learner && r.isDisputed(nodeOf(p.id)) && !slices.Contains(s.state.Disputed, nodeOf(p.id)):
			r.withdrawSnapshot(p.peer) // The next tells it to keep its side.
		case r.ticks >= s.nextOffer:
			s.putOffOffer(r.ticks)
			r.sendOffer(p.peer, 0)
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
	if int(fetch.File) >= len(s.files) || fetch.Offset < 0 || fetch.Offset > s.files[fetch.File].Size {
		return
	}
	r.peers[i].heardAt, s.usedAt = r.ticks, r.ticks
	s.putOffOffer(r.ticks)
	if fetch.Page {
		if len(r.progress()) > 0 { // An offer speaks for the leader of its term.
			r.sendOffer(r.peers[i], fetch.File)
		}
		return
	}
	to, file, live := nodeOf(r.peers[i].id), s.files[fetch.File], r.store
	sum, begun := s.sums[fetch.File]
	if begun && sum == 0 { // It was asked for again during its check. An answer with nothing in it shows that work goes on.
		r.send(to, &replicapb.Message{Chunk: &replicapb.Chunk{Fetch: fetch}})
		return
	}
	if s.users >= maxFetchStreams {
		return
	}
	mustCheck := file.Sum == 0 && !begun && fetch.Offset < file.Size
	if mustCheck {
		s.sums[fetch.File] = 0
	}
	s.users++
	chunk := &replicapb.Chunk{Fetch: fetch, Sum: sum}
	r.background(func() (err error) {
		if mustCheck {
			checked, err := checkFile(live, r.cfg.FS, s.dir, file.Name)
			if err != nil {
				return err
			}
			chunk.Sum = checked.Sum
		}
		if isCopyIntact(chunk) {
			return nil
		}
		chunk.Data = make([]byte, min(chunkBytes, file.Size-fetch.Offset))
		err = readAt(r.cfg.FS, r.cfg.FS.PathJoin(s.dir, file.Name), chunk.Data, fetch.Offset)
		chunk.Crc32C = crc32.Checksum(chunk.Data, castagnoli)
		return err
	}, func() {
		if mustCheck {
			s.sums[fetch.File] = chunk.Sum
		}
		r.send(to, &replicapb.Message{Chunk: chunk})
		r.releaseSnapshot(s)
	})
}

// isCopyIntact tells whether the receiver has the chunk's whole file already.
func isCopyIntact(chunk *replicapb.Chunk) bool {
	return chunk.Sum != 0 && chunk.Sum == chunk.Fetch.GetHave()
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
