package state

import (
	"reflect"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/internal/base/invariant"
)

const (
	// Old values in the pools keep the entries and rows in memory that they point to. So the pools are emptied after
	// so much work, and at once after a large entry or item.
	releaseWork = 64 << 20
	largeBytes  = 256 << 10
	// maxLent bounds the values of one type that a Tx keeps for lending. Any more are allocated.
	maxLent = 64
	// arenaBytes is how far the arena grows, as items need it. That of one replica among very many ends sooner.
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
		tx.arena, n = make([]byte, 0, min(2*(cap(tx.arena)+size), max(tx.store.OverlayBytes(), maxScratch), arenaBytes)), 0
	}
	tx.arena = tx.arena[:n+size]
	return tx.arena[n : n : n+size]
}

// Message is a generated message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Generated is a Message whose encoder writes backward from the end of a buffer, which may be longer than needed.
type Generated interface {
	Message
	proto.Message
}

// Encode encodes into Scratch, for bytes that are only hashed, or copied into a row.
func (tx *Tx) Encode(m Generated) []byte {
	data := tx.EncodeForCopy(m)
	if len(data) > maxScratch {
		return data
	}
	return append(tx.Scratch(len(data)), data...)
}

// EncodeForCopy is Encode for bytes that are used at once. They are valid only until Scratch is next used.
//
// To measure a message takes half as long as to encode it, so that is done only if it turns out not to fit.
func (tx *Tx) EncodeForCopy(m Generated) []byte {
	if data := encodeWithin(tx.spareScratch(maxScratch), m); data != nil {
		return data
	}
	return tx.encodeForCopy(m)
}

// encodeWithin gives nil if the encoder has run over the beginning of the room. Any other panic comes again at the second try.
func encodeWithin(room []byte, m Generated) (data []byte) {
	defer func() {
		if data == nil {
			_ = recover()
		}
	}()
	if n, err := m.MarshalToSizedBufferVT(room); err == nil {
		return room[len(room)-n:]
	}
	return nil
}

func (tx *Tx) encodeForCopy(m Message) []byte {
	data := tx.spareScratch(m.SizeVT())
	if _, err := m.MarshalToSizedBufferVT(data); err != nil {
		panic(err)
	}
	return data
}

// spareScratch gives bytes that the next Scratch may give again.
func (tx *Tx) spareScratch(size int) []byte {
	data := tx.Scratch(size)[:size]
	if size <= maxScratch {
		tx.arena = tx.arena[:len(tx.arena)-size]
	}
	return data
}

// Borrow gives a zero value that is valid until the next Enter. It is for the structs that
// every command needs for a moment: fresh memory is never in the processor's cache, and this is.
func Borrow[T any](tx *Tx) *T {
	value := (*T)(tx.borrow((*T)(nil)))
	var zero T
	*value = zero
	if invariant.Costly {
		tx.lenders.lent = append(tx.lenders.lent, value)
	}
	return value
}

// Lend is Borrow for a copy of a small value, such as the wrapper of a oneof.
func Lend[T any](tx *Tx, value T) *T {
	lent := Borrow[T](tx)
	*lent = value
	return lent
}

// lenders lie close together, since the processor's cache has lost them by the next entry.
type lenders struct {
	// index is a hash table of places in all, whose first is not used. There are far fewer types to borrow than places.
	index [256]uint8
	count uint8
	all   [256]lender
	// lent points to the present item's values, if invariant.Costly.
	lent []any
}

// lender has a block of values of one type. All types share its code.
type lender struct {
	typeWord    uintptr
	block       unsafe.Pointer
	round, size uint32
	// lent and end are offsets in the block.
	lent, end uint32
}

// borrow is given a nil pointer of the type. The first word of that interface names the type, and no result depends on it.
func (tx *Tx) borrow(typed any) unsafe.Pointer {
	const odd = 0x9E3779B97F4A7C15
	word, lenders := *(*uintptr)(unsafe.Pointer(&typed)), &tx.lenders
	i := uint8(uint64(word) * odd >> 56)
	l := &lenders.all[lenders.index[i]]
	for ; l.typeWord != word; l = &lenders.all[lenders.index[i]] {
		if l.typeWord != 0 {
			i++
			continue
		}
		lenders.count++
		lenders.index[i], lenders.all[lenders.count].typeWord = lenders.count, word
	}
	if l.round != tx.round {
		l.round, l.lent = tx.round, 0
	}
	if l.lent == l.end {
		return l.lendFromNewBlock(reflect.TypeOf(typed).Elem())
	}
	l.lent += l.size
	return unsafe.Add(l.block, l.lent-l.size)
}

func (l *lender) lendFromNewBlock(t reflect.Type) unsafe.Pointer {
	l.size = uint32(t.Size())
	count := min(2*l.end/max(l.size, 1)+1, maxLent)
	l.block = reflect.MakeSlice(reflect.SliceOf(t), int(count), int(count)).UnsafePointer()
	l.lent, l.end = l.size, count*l.size
	return l.block
}

// spoil makes what has outlived its item wrong at once, and not only when a busy partition uses the memory again.
func (tx *Tx) spoil() {
	for i := range tx.arena {
		tx.arena[i] = '?'
	}
	for _, value := range tx.lenders.lent {
		reflect.ValueOf(value).Elem().SetZero()
	}
	clear(tx.lenders.lent)
	tx.lenders.lent = tx.lenders.lent[:0]
}

func (tx *Tx) reclaim() {
	if invariant.Costly {
		tx.spoil()
	}
	tx.round++
	tx.Decoder.Reset()
	tx.arena = tx.arena[:0]
}

// Release comes after an entry of some size. Now and then it empties the pools, and says so.
func (tx *Tx) Release(entryBytes int) (released bool) {
	if max(entryBytes, tx.meter.costliest) < largeBytes && tx.meter.total-tx.releasedAt < releaseWork {
		return false
	}
	tx.releasedAt, tx.lenders = tx.meter.total, lenders{}
	tx.Decoder.Release()
	return true
}
