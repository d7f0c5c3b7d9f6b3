package keelson

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// IdempotencyKey is for outside services. Every attempt has the same, in every SDK, and no other job shares it, while an ID
// is unique only in one namespace of one cluster. c must have the job's namespace.
func (j Job[T]) IdempotencyKey(c *Client) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s\x00%s\x00%d", c.namespace, j.ID, j.PushedAt.UnixMilli()))
	return hex.EncodeToString(sum[:16])
}
