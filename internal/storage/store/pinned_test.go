package store

import "testing"

// An iterator keeps a block of each blob file that it has lately read, and would stay open until a flush ends. So the first case is a control.
func TestLargeValuesThatWereReadLeaveTheMemory(t *testing.T) {
	const values, valueBytes = 5, 1 << 20
	get := func(s *Store) {
		for i := range values {
			s.Get(numbered(i))
		}
	}
	fetch := func(s *Store) {
		for i := range values {
			s.Want(numbered(i))
		}
		f := s.StartFetch()
		f.Read()
		f.Finish()
	}
	for name, read := range map[string]func(*Store){
		"gets, then a flush": func(s *Store) {
			get(s)
			s.Put(numbered(values), nil)
			mustFlush(t, s)
		},
		"gets": get,
		"a scan": func(s *Store) {
			for range s.Scan(numbered(0), numbered(values)) { //nolint:revive // Only the reading matters.
			}
		},
		"a fetch, then gets": func(s *Store) {
			fetch(s)
			get(s)
		},
		"a fetch in vain, then a shortage": func(s *Store) {
			fetch(s)
			s.GiveWay()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := counted(t, 256<<10)
			for i := range values {
				s.Put(numbered(i), incompressible(valueBytes))
				mustFlush(t, s)
			}
			liveHeap() // It takes two cycles to empty the pools.
			before := liveHeap()
			read(s)
			liveHeap()
			if held := liveHeap() - before; held > valueBytes {
				t.Errorf("a store with a block cache of 256 KiB holds %d KiB more for what it has read", held>>10)
			}
		})
	}
}

func TestAStoreThatGivesWayKeepsOnlyTheRowsThatEntriesAwait(t *testing.T) {
	t.Parallel()
	s, _ := counted(t, 256<<10)
	for i := range 3 {
		s.Put(numbered(i), incompressible(2*maxKeptRow))
	}
	mustFlush(t, s)
	s.Get(numbered(0))
	s.Want(numbered(1))
	s.AwaitingFor(7, func() { s.Want(numbered(2)) })
	f := s.StartFetch()
	f.Read()
	f.Finish()
	s.GiveWay()
	if open := s.takeIterators(); len(open) > 0 {
		closeAll(open)
		t.Errorf("%d iterators are still open", len(open))
	}
	if s.ahead.find(numbered(1)) != nil || s.ahead.find(numbered(2)) == nil {
		t.Errorf("it has the row that nobody awaits: %t, and the entry's: %t", s.ahead.find(numbered(1)) != nil, s.ahead.find(numbered(2)) != nil)
	}
}
