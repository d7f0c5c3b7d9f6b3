package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"keelson.dev/keelson/internal/witness"
)

// The faults in this file change the files of a node that is down, and work on the keelson program too.

// witnessDir is all that the node's machine holds in memory from one process to the next.
func (n *Node) witnessDir() string {
	return filepath.Join(witness.Dir, "keelson-lab-"+strings.ReplaceAll(n.Addr, ":", "-"))
}

// Reboot makes the node's machine forget what it held in memory, so that the node can no longer
// show that its disk is current.
func (n *Node) Reboot() error { return os.RemoveAll(n.witnessDir()) }

// Wipe leaves the node an empty disk.
func (n *Node) Wipe() error {
	if err := n.checkDown(); err != nil {
		return err
	}
	return os.RemoveAll(n.Dir)
}

// FolderBytes adds up the node's files. It misses those that go while it counts.
func (n *Node) FolderBytes() (sum int64) {
	_ = filepath.Walk(n.Dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			sum += info.Size()
		}
		return nil
	})
	return sum
}

func (n *Node) checkDown() error {
	if n.Up() {
		return fmt.Errorf("%s is running: kill it before changing its files", n.Name)
	}
	return nil
}

// Corrupt flips one bit in each of the node's log segments and tables, and returns their paths.
func (n *Node) Corrupt(random *rand.Rand) (paths []string, err error) {
	if err := n.checkDown(); err != nil {
		return nil, err
	}
	err = filepath.WalkDir(n.Dir, func(path string, _ fs.DirEntry, err error) error {
		if kind := filepath.Ext(path); err != nil || kind != ".segment" && kind != ".sst" {
			return err
		}
		data, err := os.ReadFile(path)
		// The rest of a segment is zeros that were never written.
		if used := len(bytes.TrimRight(data, "\x00")); used > 0 && err == nil {
			data[random.IntN(used)] ^= 1 << random.IntN(8)
			paths, err = append(paths, path), os.WriteFile(path, data, 0)
		}
		return err
	})
	if err == nil && paths == nil {
		err = fmt.Errorf("%s has nothing to corrupt: %w", n.Name, ErrMissed)
	}
	return paths, err
}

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

// stampGrain is more than the coarsest clock that a file system stamps changes with.
const stampGrain = 50 * time.Millisecond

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
		case info.ModTime().Add(stampGrain).After(copied[source]) || info.Size() < 1<<20: // a small file may have been renamed into place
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
