//go:build !linux

package headroom

// costOfBlock is the garbage that it makes room for, and its own pages, which may have been in use.
const costOfBlock = 2 * blockBytes

func newBlock() []byte { return make([]byte, blockBytes) }
