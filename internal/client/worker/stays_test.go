package worker

import (
	"slices"
	"testing"
	"time"
)

func TestTheRunsThatStayAreBoundedByTheirBytes(t *testing.T) {
	s, evicted := stays{most: 10}, []int{}
	stay := func(since, bytes int) {
		s.add(stayer{since: time.Unix(int64(since), 0), bytes: bytes, evict: func() { evicted = append(evicted, since) }})
	}
	stay(2, maxStayingBytes/2)
	stay(1, maxStayingBytes/2)
	oldest := s.byAge.Front()
	stay(3, 1)
	if s.remove(oldest); !slices.Equal(evicted, []int{1}) || s.bytes != maxStayingBytes/2+1 {
		t.Errorf("%v were evicted, and %d bytes are left", evicted, s.bytes)
	}
}
