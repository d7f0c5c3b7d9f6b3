package store

import (
	"bytes"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"keelson.dev/keelson/internal/storage/durable"
)

func filesOf(t *testing.T, fs vfs.FS) map[string][]byte {
	names, err := fs.List(dir)
	succeed(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		files[name] = readFile(t, fs, fs.PathJoin(dir, name))
	}
	return files
}

// flushedTwice also gives the manifest's path, and what that held after the first flush.
func flushedTwice(t *testing.T, fs vfs.FS) (s *Store, manifest string, old []byte) {
	s, err := Open(fs, dir, Options{Repeatable: true})
	succeed(t, err)
	writeRound(s, 3)
	succeed(t, flush(s))
	name, err := atomicfs.ReadMarker(fs, dir, "manifest")
	succeed(t, err)
	manifest = fs.PathJoin(dir, name)
	old = readFile(t, fs, manifest)
	writeRound(s, 4)
	succeed(t, flush(s))
	return s, manifest, old
}

func TestARunningStoreNoticesThatItsManifestWasPutBack(t *testing.T) {
	fs := vfs.NewMem()
	s, manifest, old := flushedTwice(t, fs)
	defer s.Close()
	succeed(t, s.Parts()[0].Check(fs))
	replaceFile(t, fs, manifest, old)
	if err := s.Parts()[0].Check(fs); !IsDamage(err) {
		t.Errorf("the scrub gave %v", err)
	}
	var syncs durable.Batch
	if err := s.Clone().Checkpoint("scratch/clone", &syncs); !IsDamage(err) {
		t.Errorf("the clone gave %v", err)
	}
	succeed(t, syncs.Sync())
}

func TestAStoreWithABadManifestIsRefusedAndLeftAsItWas(t *testing.T) {
	for _, damage := range []string{"a wrong bit", "an old copy", "no marker"} {
		fs := vfs.NewMem()
		s, manifest, old := flushedTwice(t, fs)
		succeed(t, s.Close())
		switch data := readFile(t, fs, manifest); damage {
		case "a wrong bit":
			data[len(old)+10] ^= 1
			replaceFile(t, fs, manifest, data)
		case "an old copy":
			replaceFile(t, fs, manifest, old)
		default:
			for name := range filesOf(t, fs) {
				if strings.HasPrefix(name, "marker.") {
					succeed(t, fs.Remove(fs.PathJoin(dir, name)))
				}
			}
		}
		before := filesOf(t, fs)
		if _, err := OpenSurvey(fs, dir, nil); !IsDamage(err) {
			t.Errorf("with %s, the survey gave %v", damage, err)
		}
		if _, err := Open(fs, dir, Options{}); !IsDamage(err) {
			t.Errorf("with %s, the opening gave %v", damage, err)
		}
		if !maps.EqualFunc(before, filesOf(t, fs), bytes.Equal) {
			t.Errorf("with %s, the folder was changed", damage)
		}
	}
}

func TestVerifyFindsDamageInAValueThatWasOverwritten(t *testing.T) {
	fs := vfs.NewMem()
	s, err := Open(fs, dir, Options{Repeatable: true})
	succeed(t, err)
	s.Put(numbered(1), bytes.Repeat([]byte("large"), 4000))
	succeed(t, flush(s))
	s.Put(numbered(1), []byte("small"))
	succeed(t, flush(s))
	succeed(t, s.Close())
	succeed(t, Verify(fs, dir))
	for name, data := range filesOf(t, fs) {
		if strings.HasSuffix(name, blobSuffix) {
			data[20] ^= 1
			replaceFile(t, fs, fs.PathJoin(dir, name), data)
		}
	}
	if err := Verify(fs, dir); !IsDamage(err) {
		t.Fatalf("it gave %v", err)
	}
}
