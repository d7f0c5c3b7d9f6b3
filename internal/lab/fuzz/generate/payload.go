package generate

import (
	"bytes"
	"fmt"
)

// A payload begins with a token that names it, and a space. Padding then takes some past the sizes at which rows are divided.

func (g *Generator) pad(token string) []byte {
	n := Pick(g.Dice, 0, 0, 0, 600, 2500)
	if g.LargeBytes > 0 && g.OneIn(3) {
		n = g.IntN(g.LargeBytes)
	}
	return append([]byte(token+" "), make([]byte, n)...)
}

func (g *Generator) token(kind string) string { g.tokens++; return fmt.Sprint(kind, g.tokens) }

// TokenOf is empty for a payload without one.
func TokenOf(data []byte) string {
	if i := bytes.IndexByte(data[:min(len(data), 16)], ' '); i > 1 {
		return string(data[:i])
	}
	return ""
}
