package state

const (
	// maxLent bounds the values of one type that a Tx keeps for lending. Any more are allocated.
	maxLent    = 64
	arenaBytes = 64 << 10
	maxScratch = arenaBytes / 4
)

// Scratch gives an empty slice with room for size bytes, which is valid until the next Enter.
func (tx *Tx) Scratch(size int) []byte {
	if size > maxScratch {
		return make([]byte, 0, size)
	}
	n := len(tx.arena)
	if n+size > cap(tx.arena) {
		tx.arena, n = make([]byte, 0, arenaBytes), 0
	}
	tx.arena = tx.arena[:n+size]
	return tx.arena[n : n : n+size]
}

// Message is a generated message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Encode encodes into Scratch, for bytes that are only hashed, or copied into a row.
func (tx *Tx) Encode(m Message) []byte {
	size := m.SizeVT()
	data := tx.Scratch(size)[:size]
	if _, err := m.MarshalToSizedBufferVT(data); err != nil {
		panic(err)
	}
	return data
}

// encodeForCopy is Encode for bytes that are copied at once, so that the next ones can take their place.
func (tx *Tx) encodeForCopy(m Message) []byte {
	data := tx.Encode(m)
	if len(data) <= maxScratch {
		tx.arena = tx.arena[:len(tx.arena)-len(data)]
	}
	return data
}

// Borrow gives a zero value that is valid until the next Enter. It is for the structs that
// every command needs for a moment: fresh memory is never in the processor's cache, and this is.
func Borrow[T any](tx *Tx) *T {
	for _, lender := range tx.lenders {
		if l, ok := lender.(*lenderOf[T]); ok {
			return l.lend(tx)
		}
	}
	l := new(lenderOf[T])
	tx.lenders = append(tx.lenders, l)
	return l.lend(tx)
}

func (tx *Tx) reclaim() {
	for _, l := range tx.owed {
		l.reclaim()
	}
	tx.owed, tx.arena = tx.owed[:0], tx.arena[:0]
}

type lender interface{ reclaim() }

type lenderOf[T any] struct {
	values []*T
	lent   int
}

func (l *lenderOf[T]) lend(tx *Tx) *T {
	if l.lent == 0 {
		tx.owed = append(tx.owed, l)
	}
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
