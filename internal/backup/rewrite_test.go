package backup_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// hasBytes searches all files under a folder. Parcels are random, so no compression hides them.
func (s site) hasBytes(dir string, wanted []byte) (found bool) {
	s.check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		found = found || bytes.Contains(data, wanted)
		return err
	}))
	return found
}

func TestARewrittenBackupHasNoByteOfWhatWasDeletedOrErased(t *testing.T) {
	t.Parallel()
	const batches, batch = 100, 1000 // Their rows take seconds to go.
	s := start(t, nodetest.Options{Nodes: 1, Partitions: 1})
	c, value, record, last := s.connect(), parcel(1)[:64], parcel(2)[:64], parcel(3)[:64]
	filler := make([][]byte, batch)
	for i := range filler {
		filler[i] = []byte{1}
	}
	for range batches {
		s.check(errorOf(ledger.Append(t.Context(), c, "ledger", filler)))
	}
	s.check(errorOf(ledger.Append(t.Context(), c, "ledger", [][]byte{record, last})))
	s.check(blobs.Put(t.Context(), c, "gone", value), blobs.Put(t.Context(), c, "kept", last), blobs.Delete(t.Context(), c, "gone"))
	s.check(ledger.Erase(t.Context(), c, "ledger", batches*batch+1, 0))
	old, clean := filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "clean")
	s.check(errorOf(s.job(old).Take(t.Context(), unpaced)), errorOf(s.job(old).Rewrite(t.Context(), clean)))
	if !s.hasBytes(old, value) || s.hasBytes(clean, value) || s.hasBytes(clean, record) || !s.hasBytes(clean, last) {
		t.Errorf("the old backup has the value: %t, and the new one the value: %t, and the record: %t", s.hasBytes(old, value), s.hasBytes(clean, value), s.hasBytes(clean, record))
	}

	restored := startEmpty(t, 3)
	s.check(errorOf(restored.job(clean).Restore(t.Context(), restored.Addrs, 3)))
	c = restored.connect()
	s.check(errorOf(ledger.Append(t.Context(), c, "ledger", [][]byte{value})), blobs.Put(t.Context(), c, "new", value))
	var read [][]byte
	for r, err := range ledger.Read(t.Context(), c, "ledger", keelson.ReadOptions{Offset: new(uint64(batches*batch + 1))}) {
		s.check(err)
		read = append(read, r.Value)
	}
	if kept, err := blobs.Get(t.Context(), c, "kept"); !bytes.Equal(kept, last) || fmt.Sprint(read) != fmt.Sprint([][]byte{last, value}) {
		t.Errorf("the restored cluster has %d records, and the key gives %v", len(read), err)
	}
}
