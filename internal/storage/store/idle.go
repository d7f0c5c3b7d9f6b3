package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// idleReaders keep their iterators from one Fetch to the next, since to open one costs more than a get.
// Like the loop's, they last until a flush ends: before that, the layers hide all rows in which the files have changed.
type idleReaders struct {
	mu      sync.Mutex
	age     uint64 // how often they have been retired
	readers []*fetchedTables
}

func (p *idleReaders) take() *fetchedTables {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.readers) - 1
	if last < 0 {
		return &fetchedTables{timer: newReadTimer(Beside), age: p.age}
	}
	t := p.readers[last]
	p.readers = p.readers[:last]
	return t
}

func (p *idleReaders) put(t *fetchedTables) {
	p.mu.Lock()
	stays := t.age == p.age && len(t.open) > 0 && len(p.readers) < readersPerFetch
	if stays {
		p.readers = append(p.readers, t)
	}
	p.mu.Unlock()
	if !stays {
		t.close()
	}
}

// retire appends their iterators to open, for the caller to close. Those that are reading close their own.
func (p *idleReaders) retire(open []*pebble.Iterator) []*pebble.Iterator {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range p.readers {
		for _, f := range t.open {
			open = f.takeIterators(open)
		}
	}
	p.readers, p.age = nil, p.age+1
	return open
}
