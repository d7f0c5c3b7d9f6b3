package gateway

import "iter"

// A tag has a call's place in its low bits, and above those a count, so that tags are in the order of their calls.
const (
	placeBits = 19
	placeMask = 1<<placeBits - 1
)

// pendingCalls finds a route's calls by their tags. The place that was freed last is used first, as it is likely to be in the CPU's cache.
type pendingCalls struct {
	places []place
	free   []uint32
	added  uint64
}

type place struct {
	tag  uint64 // 0 if it is free
	call pending
}

func (c *pendingCalls) len() int { return len(c.places) - len(c.free) }

func (c *pendingCalls) add(p pending) (tag uint64) {
	i := len(c.places)
	if last := len(c.free) - 1; last >= 0 {
		i, c.free = int(c.free[last]), c.free[:last]
	} else {
		c.places = append(c.places, place{})
	}
	c.added = max(c.added+1<<placeBits, 1<<placeBits) // It wraps around after years, and no tag may be 0.
	tag = c.added | uint64(i)
	c.places[i] = place{tag, p}
	return tag
}

func (c *pendingCalls) take(tag uint64) (p pending, ok bool) {
	i := int(tag & placeMask)
	if tag == 0 || i >= len(c.places) || c.places[i].tag != tag {
		return p, false
	}
	p, c.places[i] = c.places[i].call, place{}
	p.endWait()
	c.free = append(c.free, uint32(i))
	if c.len() == 0 && len(c.places) > keptPlaces {
		c.places, c.free = nil, nil
	}
	return p, true
}

// all yields the calls with their tags. The one at hand may be taken.
func (c *pendingCalls) all() iter.Seq2[uint64, *pending] {
	return func(yield func(uint64, *pending) bool) {
		for i := 0; i < len(c.places); i++ {
			if at := &c.places[i]; at.tag != 0 && !yield(at.tag, &at.call) {
				return
			}
		}
	}
}
