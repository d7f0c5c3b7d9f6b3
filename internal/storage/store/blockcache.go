package store

import "github.com/cockroachdb/pebble/v2"

// blockCache keeps flushes from emptying the cache that a node's stores share. Pebble takes the size of each batch out of it,
// and a few batches are larger than all of it. The node has counted their memory already, by Flushing.
type blockCache struct {
	cache    *pebble.Cache // may be nil
	takeBack func()
}

// makeUpFor lends the cache as much as a batch is about to take.
func (c *blockCache) makeUpFor(batchBytes int) {
	if c.cache != nil && batchBytes > maxKeptBatchBytes {
		c.takeBack = c.cache.Reserve(-batchBytes)
	}
}

// endLoan gives what must be called once no iterator holds the batch.
func (c *blockCache) endLoan() (takeBack func()) {
	if takeBack, c.takeBack = c.takeBack, nil; takeBack == nil {
		return func() {}
	}
	return takeBack
}
