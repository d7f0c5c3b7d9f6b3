//go:build linux

package witness

import (
	"os"
	"path/filepath"
	"testing"
)

func TestMarkOutlivesItsWriter(t *testing.T) {
	dir, err := os.MkdirTemp(Dir, "witness-test-")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	var want Mark
	for n := range uint64(3) {
		f, err := Open(filepath.Join(dir, "node", "group"))
		if err != nil {
			t.Fatal(err)
		}
		if got := f.Load(); got != want {
			t.Fatalf("loaded %+v, want %+v", got, want)
		}
		want = Mark{Disk: 1, Term: 2, Vote: 3, Index: n, LogTerm: 1 << 63}
		f.Store(want)
		// The process is killed in the middle of the next Store.
		f.page.slots[(f.page.current.Load()+1)%2].Term = 99
		if err := f.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestRefusesAnotherFileSystem(t *testing.T) {
	if inMemory("/proc") || !inMemory(Dir) {
		t.Fatal("only a tmpfs will do")
	}
}

func TestRefusesAnotherUsersFile(t *testing.T) {
	dir, err := os.MkdirTemp(Dir, "witness-test-")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	if _, err := open(filepath.Join(dir, "group"), os.Geteuid()+1); err == nil {
		t.Fatal("a file that another user can change was taken for a witness")
	}
}
