package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// atRandomKey's row has Options.ReadAtRandom, so that it holds for whoever opens the store or a copy of it.
var atRandomKey = []byte{ownTable, 'r', 0xFF, 0xFF}

// loadReadAtRandom comes before any flush or compaction.
func (d *disk) loadReadAtRandom() error {
	if len(d.readAtRandom) > 0 {
		return nil
	}
	value, closer, err := d.db.Get(atRandomKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	d.readAtRandom = bytes.Clone(value)
	return closer.Close()
}

func (d *disk) addReadAtRandom(b *pebble.Batch) error {
	if len(d.readAtRandom) == 0 {
		return nil
	}
	return b.Set(atRandomKey, d.readAtRandom, nil)
}
