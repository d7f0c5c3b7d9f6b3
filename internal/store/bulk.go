package store

import (
	"bufio"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// bulkWriteBytes is the size of a write to a table or a blob file. Pebble's own are of 4 KiB.
	bulkWriteBytes = 128 << 10
	// workTime is how long a flush or a compaction works before it rests for as long, if it has time to spare.
	workTime = 500 * time.Microsecond
	// There is time to spare while flushes are this far apart, and level 0 is no deeper than this.
	leisureFlushGap = time.Second
	leisureDepth    = compactionDepth * 5 / 4
)

var bulkBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bulkWriteBytes) }}

// pacer has background work rest between short stretches, while there is time to spare.
type pacer struct {
	leisure *atomic.Bool
	rested  time.Time
}

func newPacer(leisure *atomic.Bool) pacer { return pacer{leisure, time.Now()} }

// rest is called between small steps of the work.
func (p *pacer) rest() {
	if p.leisure.Load() && time.Since(p.rested) > workTime {
		time.Sleep(workTime)
		p.rested = time.Now()
	}
}

// bulkFile is a file that a flush or a compaction writes from start to end, syncs and closes.
//
// It paces its writer. At full speed that would fill a core and the disk's queue for a second or two,
// and the log's syncs would wait behind it.
type bulkFile struct {
	vfs.File
	buffer *bufio.Writer
	pace   pacer
}

func newBulkFile(f vfs.File, leisure *atomic.Bool) *bulkFile {
	buffer := bulkBuffers.Get().(*bufio.Writer)
	buffer.Reset(f)
	return &bulkFile{f, buffer, newPacer(leisure)}
}

func (f *bulkFile) Write(p []byte) (int, error) {
	f.pace.rest()
	return f.buffer.Write(p)
}

func (f *bulkFile) Sync() error     { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *bulkFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *bulkFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

// Close drops what was not synced: such a file was given up.
func (f *bulkFile) Close() error {
	bulkBuffers.Put(f.buffer)
	return f.File.Close()
}
