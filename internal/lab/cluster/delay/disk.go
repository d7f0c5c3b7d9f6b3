package delay

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// logCategory is the one with which package raftlog opens its files.
const logCategory = "raft-log"

// FS wraps a node's file system, so that each sync of a log's file takes longer by n.Sync, and each read
// that reaches the disk by n.Read.
func (n Network) FS(inner vfs.FS) vfs.FS {
	if n.Sync == 0 && n.Read == 0 {
		return inner
	}
	return slowFS{inner, n}
}

type slowFS struct {
	vfs.FS
	delays Network
}

func (s slowFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, opts...)
	return s.wrap(file, vfs.WriteCategoryUnspecified), err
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
	if file != nil && s.delays.Read > 0 {
		file = slowReader{file, s.delays.Read}
	}
	if file != nil && s.delays.Sync > 0 && category == logCategory {
		file = slowFile{file, s.delays.Sync}
	}
	return file
}

type slowFile struct {
	vfs.File
	delay time.Duration
}

func (f slowFile) Sync() error {
	syncLateness.sleep(f.delay)
	return f.File.Sync()
}

func (f slowFile) SyncData() error {
	syncLateness.sleep(f.delay)
	return f.File.SyncData()
}
