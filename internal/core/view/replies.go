package view

import "keelson.dev/keelson/api"

// replyBlockBytes is small, since one reply that is kept keeps its whole block.
const replyBlockBytes = 4 << 10

// replyBlock is the rest of an allocation that short replies share. A session and the client's answer have the same bytes.
type replyBlock []byte

// encode gives bytes that never change, and are not nil.
func (b *replyBlock) encode(reply *api.Reply) []byte {
	size := reply.SizeVT()
	var data []byte
	if size > replyBlockBytes/4 {
		data = make([]byte, size)
	} else {
		if size >= len(*b) {
			*b = make([]byte, replyBlockBytes)
		}
		data, *b = (*b)[:size:size], (*b)[size:]
	}
	if _, err := reply.MarshalToSizedBufferVT(data); err != nil {
		panic(err)
	}
	return data
}
