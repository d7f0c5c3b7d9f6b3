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

	"keelson.dev/keelson/internal/lab/cluster/delay"
	"keelson.dev/keelson/internal/storage/witness"
)

// The faults in this file change the files of a node that is down, and work on the keelson program too.

// witnessDir is all that the node's machine holds in memory from one process to the next. Tests in other network
// namespaces may use the same address, so the name has our process id too.
func (n *Node) witnessDir() string {
	return filepath.Join(witness.Dir, fmt.Sprintf("keelson-lab-%d-%s", os.Getpid(), strings.ReplaceAll(n.Addr, ":", "-")))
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

// EvictFiles drops the node's files from the page cache. The node may be running.
func (n *Node) EvictFiles() error { return n.eachFile(delay.Evict) }

// WarmFiles reads them back in.
func (n *Node) WarmFiles() error {
	return n.eachFile(func(path string) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, file)
		return errors.Join(err, file.Close())
	})
}

// eachFile passes over the files that go meanwhile.
func (n *Node) eachFile(do func(path string) error) error {
	return filepath.WalkDir(n.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = do(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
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
			paths = append(paths, path)
			return os.WriteFile(path, data, 0)
		}
		return err
	})
	if err == nil && paths == nil {
		err = fmt.Errorf("%s has nothing to corrupt: %w", n.Name, ErrMissed)
	}
	return paths, err
}
