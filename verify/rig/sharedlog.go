//go:build linux

package rig

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"keelson.dev/keelson/verify/record"
)

// These faults are aimed at the folder "log", which has the newest writes of all of a node's busy replicas.
// A replica that is alone writes nothing there. So a fault counts only if that folder has just been written to.

const (
	logFolder        = "log"
	partitionFolders = "partition-*"
	// logBlock is the step at which the log's records begin.
	logBlock = 4096
)

var errNotShared = errors.New("the node's log was not in use")

// activeLogFile is the one that was written last, if that was within two seconds. A spare file, which has only zeros, is passed over.
func (n *node) activeLogFile() (path string, used int, _ error) {
	paths, _ := filepath.Glob(filepath.Join(n.disk, logFolder, "*.segment")) // the pattern is sound
	newest := time.Now().Add(-2 * time.Second)
	for _, candidate := range paths {
		if info, err := os.Stat(candidate); err == nil && info.ModTime().After(newest) {
			content, _ := os.ReadFile(candidate) // one that has gone is empty
			if size := len(bytes.TrimRight(content, "\x00")); size > 0 {
				path, used, newest = candidate, size, info.ModTime()
			}
		}
	}
	if path == "" {
		return "", 0, errNotShared
	}
	return path, used, nil
}

// sharer picks a node, and waits until the cluster is well and that node's log is in use.
func (h *hand) sharer(op *record.Op) (*node, error) {
	n := h.nodes[h.victim(op)]
	if !h.catchUp() {
		return nil, errUnwell
	}
	for deadline := time.Now().Add(5 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		if _, _, err := n.activeLogFile(); err == nil || time.Now().After(deadline) {
			return n, err
		}
	}
}

// damageLog harms the file in use, often in its last records, where that could pass for a torn write. It says what it did.
func (h *hand) damageLog(n *node, hows ...string) (string, error) {
	path, used, err := n.activeLogFile()
	if err != nil {
		return "", err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return "", err
	}
	blocks, how := (used+logBlock-1)/logBlock, hows[h.IntN(len(hows))]
	at := int64(blocks-1-h.IntN(min(blocks, []int{1, 20, blocks}[h.IntN(3)]))) * logBlock
	switch how {
	case "scribble":
		_, err = file.WriteAt([]byte("rot"), at+h.Int64N(100))
	case "zero":
		_, err = file.WriteAt(make([]byte, int64(used)-at), at)
	case "cut":
		err = file.Truncate(at)
	case "delete":
		err = os.Remove(path)
	default:
		err = os.RemoveAll(filepath.Dir(path))
	}
	return fmt.Sprintf("%s %s at %d of %d", how, path, at, used), errors.Join(err, file.Close())
}

var logDamages = []string{"scribble", "zero", "cut", "delete", "delete the folder of"}

func (h *hand) perhapsReboot(n *node) error {
	if h.IntN(2) == 0 {
		return nil
	}
	return os.RemoveAll(n.witness)
}

func damagedLog(h *hand, op *record.Op) error {
	n, err := h.sharer(op)
	if err != nil {
		return err
	}
	defer h.mend(n)
	return h.bounce(syscall.SIGKILL, func() (err error) {
		op.Value, err = h.damageLog(n, logDamages...)
		return errors.Join(err, h.perhapsReboot(n))
	}, &n.process)
}

func rottenLog(h *hand, op *record.Op) error {
	n, err := h.sharer(op)
	if err != nil {
		return err
	}
	defer h.mend(n)
	op.Value, err = h.damageLog(n, "scribble")
	h.linger(0, 4*time.Second)
	return errors.Join(err, h.bounce(syscall.SIGKILL, nil, &n.process))
}

func oldLog(h *hand, op *record.Op) error    { return h.rewindPart(op, logFolder) }
func oldFolder(h *hand, op *record.Op) error { return h.rewindPart(op, partitionFolders) }

func (h *hand) rewindPart(op *record.Op, pattern string) error {
	n, err := h.sharer(op)
	if err != nil {
		return err
	} else if err := n.copyDisk(); err != nil {
		return err
	}
	h.linger(50*time.Millisecond, 4*time.Second)
	defer h.rebuild(n)
	return h.bounce(syscall.SIGKILL, func() (err error) {
		op.Value, err = h.putBack(n, pattern)
		return errors.Join(err, h.perhapsReboot(n), os.RemoveAll(n.oldDisk()))
	}, &n.process)
}

// putBack takes one folder of a stopped node from its old disk, and names it.
func (h *hand) putBack(n *node, pattern string) (string, error) {
	folders, _ := filepath.Glob(filepath.Join(n.oldDisk(), pattern)) // the pattern is sound
	if _, _, err := n.activeLogFile(); err != nil || folders == nil {
		return "", errNotShared
	}
	old := folders[h.IntN(len(folders))]
	path := filepath.Join(n.disk, filepath.Base(old))
	return path, errors.Join(os.RemoveAll(path), os.Rename(old, path))
}

// logTrap is the trap for a node that loses only what its log has.
func logTrap(h *hand, op *record.Op) error {
	return h.trap(op, true, func(n *node) (func() error, error) {
		return func() (err error) {
			if h.IntN(2) == 0 {
				op.Value, err = h.putBack(n, logFolder)
			} else {
				op.Value, err = h.damageLog(n, logDamages...)
			}
			return errors.Join(err, h.perhapsReboot(n), os.RemoveAll(n.oldDisk()))
		}, n.copyDisk()
	})
}
