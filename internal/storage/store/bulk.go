package store

import (
	"bufio"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// bulkWriteBytes is the size of a write to a table or a blob file. Pebble's own are of 4 KiB.
const bulkWriteBytes = 128 << 10

var bulkBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bulkWriteBytes) }}

// bulkFile is a file that a flush or a compaction writes from start to end, syncs and closes. It paces its writer.
type bulkFile struct {
	vfs.File
	buffer *bufio.Writer
	pace   *pacer
}

func newBulkFile(f vfs.File, pace *pacer) *bulkFile {
	buffer := bulkBuffers.Get().(*bufio.Writer)
	buffer.Reset(f)
	return &bulkFile{f, buffer, pace}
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
