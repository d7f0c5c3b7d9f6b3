package flat

// A pool's block doubles whenever a round has used it up, until it has so many values, or items of lists.
const (
	maxValues = 64
	maxItems  = 512
)

// Pool gives out the values of a block one after the other, and begins again in each round.
// So a round ends at no cost, and the next one works in memory that the processor has cached.
type Pool[T any] struct {
	round, used uint32
	block       []T
}

// Take gives a zero value, which is valid until the pool is used in another round.
func (p *Pool[T]) Take(round uint32) *T {
	if p.round != round {
		p.round, p.used = round, 0
	}
	if int(p.used) >= len(p.block) {
		p.block, p.used = make([]T, min(2*p.used+1, maxValues)), 0
	}
	value := &p.block[p.used]
	p.used++
	var zero T
	*value = zero
	return value
}

// Append is the built-in append for a list that is valid as long as Take's values.
func (p *Pool[T]) Append(round uint32, list []T, item T) []T {
	if len(list) < cap(list) || len(list) > maxItems/4 {
		return append(list, item)
	}
	if p.round != round {
		p.round, p.used = round, 0
	}
	room := 2*len(list) + 2
	if int(p.used)+room > len(p.block) {
		p.block, p.used = make([]T, min(2*len(p.block)+room, maxItems)), 0
	}
	longer := p.block[p.used:][: len(list)+1 : room]
	p.used += uint32(room)
	if len(list) > 0 {
		copy(longer, list)
	}
	longer[len(list)] = item
	return longer
}
