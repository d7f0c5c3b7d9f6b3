// Package inspect prints logs and states for people. It only reads, needs no node, and goes on past damage.
package inspect

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/base/format"
)

// Options say what is printed, and how. The zero value prints everything, as text.
type Options struct {
	// Partition leaves out the folders of all others.
	Partition *uint32
	// From and To are the first and the last index of a log. A To of 0 is its end.
	From, To uint64
	// Tables are those of a state, by name.
	Tables []string
	// Match leaves out each command, message and row whose text does not have it.
	Match string
	JSON  bool
}

// ErrDamaged follows output that has said where.
var ErrDamaged = errors.New("some of it is damaged")

// walk calls show for each folder at or below path that holds what is wanted.
func walk(out io.Writer, fs vfs.FS, path string, opts Options, what string, holds func(names []string) bool, show func(*printer, string) error) error {
	dirs, err := find(fs, path, opts.Partition, holds)
	if err != nil {
		return err
	}
	if len(dirs) == 0 {
		return fmt.Errorf("there is no such %s in %s: name a node's folder, a backup, or a folder within one", what, path)
	}
	p := &printer{Options: opts, fs: fs, out: bufio.NewWriter(out)}
	for _, dir := range dirs {
		if err := show(p, dir); format.IsUnknown(err) {
			return errors.Join(fmt.Errorf("%s: %w", dir, err), p.out.Flush())
		} else if err != nil {
			p.damage(fmt.Errorf("%s: %w", dir, err))
		}
	}
	if err := p.out.Flush(); err != nil || !p.damaged {
		return err
	}
	return ErrDamaged
}

// find lists the folders at or below dir whose names fit holds, and passes over those of other partitions.
func find(fs vfs.FS, dir string, partition *uint32, holds func([]string) bool) (found []string, err error) {
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	if holds(names) {
		return []string{dir}, nil
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if id, ok := strings.CutPrefix(name, "partition-"); ok && partition != nil && id != fmt.Sprint(*partition) {
			continue
		}
		if info, err := fs.Stat(fs.PathJoin(dir, name)); err == nil && info.IsDir() {
			within, err := find(fs, fs.PathJoin(dir, name), partition, holds)
			if err != nil {
				return nil, err
			}
			found = append(found, within...)
		}
	}
	return found, nil
}
