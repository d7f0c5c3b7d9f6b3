package partition

import (
	"slices"

	"keelson.dev/keelson/internal/core/view5"
)

// An answer whose rows are on a slow disk waits for them while the loop goes on. It is attempted from memory, and each
// attempt that fails has what it lacked fetched. The next begins afresh, so an answer is made from one state, which is
// no older than the one that the request was admitted for.

// maxAttempts ends a long chain of reads, and the wait of a request whose rows keep leaving memory. The loop then reads the rest.
const maxAttempts = 32

// attempt runs read for a request. If it returns false, what read has found is void, and the request must wait until r.fetch is over.
func (p *Partition) attempt(r *Request, read func()) bool {
	if r.attempts == maxAttempts || p.viewsFormat == view5.Format {
		read()
	} else if r.fetch = p.store.Attempt(read); len(r.fetch) > 0 {
		r.attempts++
		return false
	}
	r.attempts = 0
	return true
}

// fetching are requests whose attempts have failed.
type fetching []*Request

// takeFetched appends those that can be attempted again.
func (f *fetching) takeFetched(to []*Request) []*Request {
	*f = slices.DeleteFunc(*f, func(r *Request) bool {
		over := r.fetch.Over()
		if over {
			to = append(to, r)
		}
		return over
	})
	return to
}

// rows counts those that their last attempts have wanted.
func (f fetching) rows() (n int) {
	for _, r := range f {
		n += r.wantedRows
	}
	return n
}
