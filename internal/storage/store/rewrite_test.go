package store

import (
	"bytes"
	"encoding/binary"
	"io"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func bytesOfFiles(t *testing.T, fs vfs.FS, dir string) (all []byte) {
	names, err := fs.List(dir)
	succeed(t, err)
	for _, name := range names {
		f, err := fs.Open(fs.PathJoin(dir, name))
		succeed(t, err)
		data, err := io.ReadAll(f)
		succeed(t, err)
		succeed(t, f.Close())
		all = append(all, data...)
	}
	return all
}

func TestARewrittenStoreHasEveryRowAndNoDeadByte(t *testing.T) {
	t.Parallel()
	const count, plainTable = 60, 9
	for _, minSegmentBytes := range []int{1, 1 << 30} {
		fs := vfs.NewMem()
		s, err := Open(fs, dir, Options{MinSegmentBytes: minSegmentBytes, Repeatable: true})
		succeed(t, err)
		s.Shelve(runsTable)
		keys := func(n int) [4][]byte {
			key := func(table, kind byte) []byte {
				return binary.BigEndian.AppendUint16([]byte{table, kind, byte(n)}, uint16(n/(count-1)))
			}
			return [...][]byte{recordKey("a", n), key(runsTable, 0), key(runsTable, 1), key(plainTable, 0)}
		}
		value := func(n, kind int) []byte { return noise(4*n+kind, 64+n%2*500) }
		for n := range count {
			k := keys(n)
			s.Append(k[0], value(n, 0), 1)
			archive(s, k[1], value(n, 1))
			s.Put(k[2], value(n, 2))
			s.Put(k[3], value(n, 3))
		}
		mustFlush(t, s)
		var dead [][]byte
		for n := range 2 {
			for kind, key := range keys(n) {
				s.Delete(key)
				dead = append(dead, value(n, kind))
			}
		}
		s.Put(keys(2)[2], noise(1000, 100))
		s.Shed(runsTable, Slots{0, 1})
		dead = append(dead, value(2, 2), value(count-1, 1), value(count-1, 2))
		mustFlush(t, s)
		want, digest := contents(s), s.Digest()
		succeed(t, s.Close())

		kept := func(dir string) (n int) {
			files := bytesOfFiles(t, fs, dir)
			for _, value := range dead {
				if bytes.Contains(files, value[16:48]) {
					n++
				}
			}
			return n
		}
		before := kept(dir)
		succeed(t, Rewrite(t.Context(), fs, dir, "new"))
		if after := kept("new"); before == 0 || after > 0 {
			t.Errorf("the files had %d dead values, and the new ones have %d", before, after)
		}
		succeed(t, Verify(fs, "new"))
		s, err = Open(fs, "new", Options{Strict: true})
		succeed(t, err)
		if !maps.Equal(contents(s), want) || s.Digest() != digest {
			t.Errorf("the new store has %d of %d rows, and the digest %x for %x", len(contents(s)), len(want), s.Digest(), digest)
		}
		succeed(t, s.Close())
	}
}

func TestARewrittenStoreHasNoDeletedNameInItsFilters(t *testing.T) {
	t.Parallel()
	const count, table = 200, 9
	fs, opts := vfs.NewMem(), Options{FilterPieceKeys: 4, Repeatable: true, Strict: true}
	s, err := Open(fs, dir, opts)
	succeed(t, err)
	key := func(n int) []byte { return append(append([]byte{table}, noise(n, 40)...), 0, 0) }
	for n := range count {
		s.Get(key(n)) // Reads in vain bring the filter about.
		if s.Put(key(n), []byte{1}); n%20 == 19 {
			mustFlush(t, s)
		}
	}
	for n := range count / 2 {
		s.Delete(key(n))
	}
	mustFlush(t, s)
	succeed(t, s.Close())
	succeed(t, Rewrite(t.Context(), fs, dir, "new"))
	files := bytesOfFiles(t, fs, "new")
	s, err = Open(fs, "new", opts)
	succeed(t, err)
	for n := range count {
		if _, found := s.Get(key(n)); found != (n >= count/2) || !found && bytes.Contains(files, key(n)[8:32]) {
			t.Fatalf("key %d is found: %t, or its name is in the files", n, found)
		}
	}
	succeed(t, s.Close())
}
