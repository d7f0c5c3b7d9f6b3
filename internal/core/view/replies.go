package view

import "bytes"

// replyBlockBytes is small, since one reply that is kept keeps its whole block.
const replyBlockBytes = 4 << 10

// replyBlock is the rest of an allocation that short replies share. A session and the client's answer have the same bytes.
type replyBlock []byte

// keep gives a copy that never changes, and is not nil.
func (b *replyBlock) keep(reply []byte) (kept []byte) {
	if len(reply) > replyBlockBytes/4 {
		return bytes.Clone(reply)
	}
	if len(reply) >= len(*b) {
		*b = make([]byte, replyBlockBytes)
	}
	n := copy(*b, reply)
	kept, *b = (*b)[:n:n], (*b)[n:]
	return kept
}
