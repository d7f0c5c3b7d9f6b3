package delay

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/nap"
)

// logCategory is the one with which package raftlog opens its files.
const logCategory = "raft-log"

// FS wraps a node's file system, so that each sync of a log's file takes longer by n.Sync.
func (n Network) FS(inner vfs.FS) vfs.FS {
	if n.Sync == 0 {
		return inner
	}
	return slowFS{inner, n.Sync}
}

type slowFS struct {
	vfs.FS
	delay time.Duration
}

func (s slowFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	return s.wrap(file, category), err
}

func (s slowFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(name, category, opts...)
	return s.wrap(file, category), err
}

func (s slowFS) wrap(file vfs.File, category vfs.DiskWriteCategory) vfs.File {
	if file == nil || category != logCategory {
		return file
	}
	return slowFile{file, s.delay}
}

type slowFile struct {
	vfs.File
	delay time.Duration
}

func (f slowFile) Sync() error {
	f.wait()
	return f.File.Sync()
}

func (f slowFile) SyncData() error {
	f.wait()
	return f.File.SyncData()
}

func (f slowFile) wait() {
	due := syncLateness.due(f.delay)
	for time.Until(due) > 0 {
		nap.Sleep(time.Until(due))
	}
	syncLateness.observe(due)
}
