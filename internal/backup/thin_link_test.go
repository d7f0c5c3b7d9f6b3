package backup_test

import (
	"net/http"
	"path"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/internal/backup/objects"
)

// timekeeper notes for each method whether a call of it has had a deadline, which a link can be too thin for.
type timekeeper struct {
	next  http.RoundTripper
	timed *sync.Map
}

func (k timekeeper) RoundTrip(r *http.Request) (*http.Response, error) {
	if _, isTimed := r.Context().Deadline(); isTimed {
		k.timed.Store(path.Base(r.URL.Path), true)
	} else {
		k.timed.LoadOrStore(path.Base(r.URL.Path), false)
	}
	return k.next.RoundTrip(r)
}

func TestNoCallThatCarriesDataHasADeadline(t *testing.T) {
	t.Parallel()
	s, heir, store := startInMemory(t, oneSmallNode), startInMemory(t, emptyNode), objects.Folder(t.TempDir())
	var timed sync.Map
	shipping, restoring := s.storeJob(store, nil), heir.replayJob(store, time.Time{})
	for _, client := range []*http.Client{shipping.Client, restoring.Client} {
		client.Transport = timekeeper{client.Transport, &timed}
	}
	sh := s.shipJob(shipping)
	sh.catchUp()
	s.check(sh.stop(), errorOf(restoring.Restore(t.Context(), heir.Addrs, 0)))
	for _, method := range []string{"ListCopy", "ReadCopy", "ReadLog", "WriteCopy"} {
		if isTimed, wasCalled := timed.Load(method); !wasCalled || isTimed == true {
			t.Errorf("%s was called: %v, with a deadline: %v", method, wasCalled, isTimed)
		}
	}
}
