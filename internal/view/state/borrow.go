package state

// maxLent bounds the values of one type that a Tx keeps for lending. Any more are allocated.
const maxLent = 64

// Borrow gives a zero value that is valid until the next Enter. It is for the large structs that
// every command needs for a moment: fresh memory is never in the processor's cache, and this is.
func Borrow[T any](tx *Tx) *T {
	for _, lender := range tx.lenders {
		if l, ok := lender.(*lenderOf[T]); ok {
			return l.lend()
		}
	}
	l := new(lenderOf[T])
	tx.lenders = append(tx.lenders, l)
	return l.lend()
}

type lender interface{ reclaim() }

type lenderOf[T any] struct {
	values []*T
	lent   int
}

func (l *lenderOf[T]) lend() *T {
	if l.lent == maxLent {
		return new(T)
	}
	if l.lent == len(l.values) {
		l.values = append(l.values, new(T))
	}
	l.lent++
	return l.values[l.lent-1]
}

func (l *lenderOf[T]) reclaim() {
	for _, value := range l.values[:l.lent] {
		*value = *new(T)
	}
	l.lent = 0
}
