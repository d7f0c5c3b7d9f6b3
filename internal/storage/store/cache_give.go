package store

// A RowCache keeps its budget divided by leastCacheShare, whatever it is asked to give.
const leastCacheShare = 4

// GiveWay has the cache do without about so many bytes from now on, and tells how many that will be. Its oldest rows go.
// After a call with less, it grows again as it fills. Any goroutine may call it.
func (c *RowCache) GiveWay(bytes int64) (given int64) {
	for i := range c.large {
		s := &c.large[i]
		s.Lock()
		chunks := uint64(len(s.chunks))
		s.given = min(uint64(max(bytes, 0))/uint64(len(c.large))/s.chunkBytes, chunks-min(max(chunks/leastCacheShare, 3), chunks))
		s.shed()
		given += int64(s.given * s.chunkBytes)
		s.Unlock()
	}
	return given
}

// reach is the age up to which a record is sure to stay.
func (s *shard) reach() uint64 {
	if s.given == 0 {
		return s.capacity()
	}
	return s.capacity() - (s.given+1)*s.chunkBytes
}

// shed frees the oldest chunks, until the shard has no more than it may.
func (s *shard) shed() {
	if s.given == 0 {
		return
	}
	all := uint64(len(s.chunks))
	for newest := s.end / s.chunkBytes; newest-s.floor/s.chunkBytes >= all-s.given; s.floor += s.chunkBytes {
		if newest-s.floor/s.chunkBytes >= all { // The ring has come round since.
			s.floor = (newest - all + 1) * s.chunkBytes
		}
		oldest, next := &s.chunks[s.floor/s.chunkBytes%all], &s.chunks[(newest+1)%all]
		if freed := *oldest; next != oldest && *next == nil { // The ring goes on in it, and so makes no garbage.
			*next = freed
		}
		*oldest = nil
	}
}
