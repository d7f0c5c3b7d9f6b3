package folder

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
)

const (
	// The headroom is a tenth of the disk within these bounds, and at most a third of it.
	minHeadroom, maxHeadroom = 128 << 20, 1 << 30
	// The ballast is what it takes to open and flush the replicas. It grows in steps, up to half of the headroom.
	ballastStep, ballastPerReplica = 4 << 20, 256 << 10
	// The disk is looked at so often that writes of fillRate bytes a second cannot eat far into the headroom unseen.
	fillRate                   = 1 << 30
	minLookPause, maxLookPause = 20 * time.Millisecond, time.Second
	// Ballast that was dropped is not taken again for this long, since a quota does not show as a lack of room.
	ballastPause = time.Minute
)

// Room watches how much of a folder's disk is free. Clients may not fill its headroom, which is for opening, flushing and moving
// replicas, and for deletions. If the disk is about to fill even so, a file of ballast is dropped to make room for those.
type Room struct {
	folder     Folder
	logger     *slog.Logger
	space      atomic.Pointer[Space]
	full       atomic.Bool
	load       func() (replicas, unflushed int64)
	compacting func() int64

	// These belong to Look.
	ballast   int64
	droppedAt time.Time
	warned    bool
}

// Space is a disk's at one moment, in bytes. What waits for a flush is not free. It is zero if the file system does not tell.
type Space struct {
	Total, Free int64
	// Compacting is how much of Free the next compactions may take for a while.
	Compacting int64
	// Ballast is what the node can free besides.
	Ballast int64
}

// Headroom is how much should stay free.
func (s Space) Headroom() int64 { return min(max(s.Total/10, minHeadroom), maxHeadroom, s.Total/3) }

// Spare is how much more data may come. Compactions may use half of the headroom, and the rest of their need is kept free besides.
func (s Space) Spare() int64 { return s.Free - max(s.Headroom(), s.Headroom()/2+s.Compacting) }

// IsShort tells whether too little is free.
func (s Space) IsShort() bool { return s.Spare() < 0 }

// Reserve is the part of the headroom that is not leeway: see api.Shortage.
func (s Space) Reserve() int64 { return s.Headroom() / 8 * 5 }

// Shortage goes by Free alone once the disk is short, since a compaction can wait for room.
func (s Space) Shortage() api.Shortage {
	switch {
	case !s.IsShort():
		return api.NoShortage
	case s.Free >= s.Reserve():
		return api.MildShortage
	case s.Free >= s.Headroom()/4:
		return api.SevereShortage
	}
	return api.TotalShortage
}

// NewRoom has a first look, and changes nothing. load tells how many replicas are open, and how many bytes they have yet to flush.
// compacting gives Space.Compacting.
func NewRoom(f Folder, load func() (replicas, unflushed int64), compacting func() int64, logger *slog.Logger) *Room {
	r := &Room{folder: f, load: load, compacting: compacting, logger: logger}
	r.measure()
	return r
}

// Space is as of the last look.
func (r *Room) Space() Space { return *r.space.Load() }

// NoteFailure is told why a replica has stopped.
func (r *Room) NoteFailure(err error) {
	if space := r.Space(); IsFull(err) || space.Free < min(space.Total, ballastPerReplica) {
		r.DropBallast()
	}
}

// DropBallast frees its room at the next look. It is taken again once there is room for it besides the headroom.
func (r *Room) DropBallast() { r.full.Store(true) }

// Watch looks again and again until ctx ends.
func (r *Room) Watch(ctx context.Context) {
	for {
		select {
		case <-time.After(r.Look()):
		case <-ctx.Done():
			return
		}
	}
}

// Look measures the disk, and takes or drops ballast. It says when to look again.
func (r *Room) Look() time.Duration {
	if r.full.Swap(false) {
		if r.folder.FS.Remove(r.folder.path(ballastFile)) == nil {
			r.logger.Warn("the disk is full, so the node has freed the room that it kept for opening and moving its replicas")
		}
		r.ballast, r.droppedAt = 0, time.Now()
	}
	space := r.measure()
	if space.Total == 0 {
		return maxLookPause
	}
	spare := space.Spare()
	replicas, unflushed := r.load()
	wanted := min(((replicas*ballastPerReplica+unflushed)/ballastStep+1)*ballastStep, space.Headroom()/2)
	if wanted > r.ballast && spare > wanted-r.ballast && time.Since(r.droppedAt) > ballastPause {
		r.takeBallast(wanted)
	}
	return min(max(time.Duration(spare/(fillRate/1000))*time.Millisecond, minLookPause), maxLookPause)
}

func (r *Room) measure() Space {
	usage, err := r.folder.FS.GetDiskUsage(r.folder.Dir)
	if err != nil {
		usage = vfs.DiskUsage{}
	}
	_, unflushed := r.load()
	space := Space{Total: int64(usage.TotalBytes), Free: max(int64(usage.AvailBytes)-unflushed, 0)}
	if space.Total > 0 {
		space.Compacting, space.Ballast = r.compacting(), r.ballast
	}
	if space.Ballast > 0 && int64(usage.AvailBytes) < space.Headroom()/16 { // before a replica stops for it
		r.DropBallast()
	}
	switch r.space.Store(&space); {
	case space.IsShort() && !r.warned:
		r.warned = true
		r.logger.Error("the disk is nearly full: a partition takes no more data unless most of its replicas have room",
			"free", space.Free, "wanted", space.Free-space.Spare())
	case r.warned && space.Spare() > space.Headroom()/4:
		r.warned = false
		r.logger.Info("the disk has room again", "free", space.Free)
	}
	return space
}

// takeBallast only has blocks set aside, so it writes nothing, and a copy of the folder has an empty file.
func (r *Room) takeBallast(bytes int64) {
	file, err := r.folder.FS.OpenReadWrite(r.folder.path(ballastFile), vfs.WriteCategoryUnspecified)
	if err == nil {
		_ = file.Preallocate(0, bytes) // A file system that cannot do that has only the headroom.
		_ = file.Close()
		r.ballast = bytes
	}
}
