package cli

import (
	"bytes"
	"io"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"keelson.dev/keelson/api"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// The last change that the watch has printed has left the window by the time that it fails to print the next.
func TestAWatchThatFailsToPrintAfterAQuietTimeGivesACursorThatStillWorks(t *testing.T) {
	s := newShell(t)
	// A watch begins at the present, so writes go on until it has met one.
	writeUntil := func(key string, reached <-chan struct{}) {
		for {
			select {
			case <-reached:
				return
			default:
				s.ok("kv put " + key + " old")
			}
		}
	}
	watch := func(out io.Writer, prefix string) (cursor *string, ended chan struct{}) {
		cursor, ended = new(string), make(chan struct{})
		go func() {
			defer close(ended)
			said, _ := s.run(out, "kv watch --prefix "+prefix)
			*cursor = regexp.MustCompile(`--cursor \S+`).FindString(said)
		}()
		return cursor, ended
	}
	printed := make(chan struct{})
	notePrinted := sync.OnceFunc(func() { close(printed) })
	cursor, failed := watch(writerFunc(func(p []byte) (int, error) {
		if notePrinted(); bytes.Contains(p, []byte("new")) {
			return 0, syscall.ENOSPC
		}
		return len(p), nil
	}), "price")
	writeUntil("price", printed)
	s.ok("cluster configure --watch-window 3s")
	s.ok("kv put other old")
	later, taken := watch(fullDisk{}, "other")
	writeUntil("other", taken)
	for {
		s.ok("kv put other old")
		if _, err := s.run(io.Discard, "kv watch --prefix other --limit 1 "+*later); err != nil {
			if asMessage(err).Code != api.Code_CODE_TRUNCATED {
				t.Fatal(err)
			}
			break
		}
	}
	s.ok("cluster configure --watch-window 1h")
	s.ok("kv put price new")
	<-failed
	if again := s.ok("kv watch --prefix price --limit 1 " + *cursor); !strings.Contains(again, "new") {
		t.Errorf("it went on with %q", again)
	}
}
