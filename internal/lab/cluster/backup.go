package cluster

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"
)

// Backup copies the node's disk as it is at one instant, and returns the copy's path. A running
// node is paused only for the files that changed while the rest was copied.
func (n *Node) Backup() (string, error) {
	backup, err := os.MkdirTemp(filepath.Dir(n.Dir), n.Name+"-backup-")
	if err != nil {
		return "", err
	}
	copied := map[string]time.Time{}
	if n.Up() {
		_ = mirror(n.Dir, backup, copied) // files come and go under it
		if err := n.Pause(); err != nil {
			return "", err
		}
		return backup, errors.Join(mirror(n.Dir, backup, copied), n.Resume())
	}
	return backup, mirror(n.Dir, backup, copied)
}

// Rewind gives the node a Backup for its disk, and so uses that up.
func (n *Node) Rewind(backup string) error {
	if err := n.Wipe(); err != nil {
		return err
	}
	return os.Rename(backup, n.Dir)
}

const (
	// stampGrain is more than the coarsest clock that a file system stamps changes with.
	stampGrain = 50 * time.Millisecond
	// Files under smallFile bytes are always copied: one that was renamed into place has an old stamp.
	smallFile = 1 << 20
)

// mirror makes one folder the same as another. copied says when it last began to copy each file.
func mirror(from, to string, copied map[string]time.Time) error {
	entries, err := os.ReadDir(from)
	if err = errors.Join(err, os.MkdirAll(to, 0o700)); err != nil {
		return err
	}
	stale, _ := os.ReadDir(to)
	for _, entry := range stale {
		if _, missing := os.Stat(filepath.Join(from, entry.Name())); missing != nil {
			err = errors.Join(err, os.RemoveAll(filepath.Join(to, entry.Name())))
		}
	}
	for _, entry := range entries {
		source, target := filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())
		switch info, gone := entry.Info(); {
		case gone != nil:
			err = errors.Join(err, gone)
		case entry.IsDir():
			err = errors.Join(err, mirror(source, target, copied))
		case info.ModTime().Add(stampGrain).After(copied[source]) || info.Size() < smallFile:
			began := time.Now()
			if failed := copyFile(source, target); failed != nil {
				err = errors.Join(err, failed)
			} else {
				copied[source] = began
			}
		}
	}
	return err
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
