// Package rows reads a partition's state without the views, for the fuzzer's commands and for its checks.
package rows

import (
	"bytes"

	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/store"
)

// Namespace has all of the fuzzer's data.
const Namespace string = "saved"

var tables = func() map[string]state.Table {
	byName := map[string]state.Table{}
	for table, schema := range view.Schemas() {
		byName[schema.Name] = table
	}
	return byName
}()

// Table finds one by the name that `keelson debug` prints.
func Table(name string) state.Table {
	table, ok := tables[name]
	if !ok {
		panic("there is no table " + name)
	}
	return table
}

// Key begins the key of a row.
func Key(table string) state.Key { return state.Key{byte(Table(table))}.Name(Namespace) }

// Must panics at an error, which fails the seed.
func Must(err error) {
	if err != nil {
		panic(err)
	}
}

// Partition is one's state, and the slots that it owns.
type Partition struct {
	Store     *store.Store
	From, End uint32
}

// Owns tells whether a slot is the partition's.
func (p *Partition) Owns(slot uint32) bool { return p.From <= slot && slot < p.End }

// Has tells whether there is such a row.
func (p *Partition) Has(key state.Key) bool {
	_, ok := p.Store.Get(key)
	return ok
}

// Each visits copies of the partition's own rows in a table, so visit may apply entries.
func (p *Partition) Each(table string, visit func(key state.Key, value []byte)) {
	var keys, values [][]byte
	from := state.Key{byte(Table(table))}
	for key, value := range p.Store.Scan(from, from.End()) {
		if slot := state.Key(key).Slot(); slot == state.WholePartition || p.Owns(slot) {
			keys, values = append(keys, bytes.Clone(key)), append(values, bytes.Clone(value))
		}
	}
	for i := range keys {
		visit(keys[i], values[i])
	}
}

// Head is the row with the partition's clocks and counters.
func (p *Partition) Head() *viewpb.Head {
	head := new(viewpb.Head)
	value, _ := p.Store.Get(state.Key{byte(state.Meta)}.Name("head").In(state.WholePartition))
	Must(head.UnmarshalVT(value))
	return head
}

// Leases lists those of workers that no recovery has voided.
func (p *Partition) Leases() (all []uint64) {
	lastVoid := p.Head().LastVoidLease
	p.Each("leases", func(key state.Key, _ []byte) {
		parts := key.Parts()
		if number := parts.Uint(); number > lastVoid {
			all = append(all, number)
		}
	})
	return all
}

// Job is a job's row.
type Job struct {
	*viewpb.JobRow
	Key state.Key
}

// Jobs lists those of all queues.
func (p *Partition) Jobs() (all []Job) {
	p.Each("jobs", func(key state.Key, value []byte) {
		j := Job{new(viewpb.JobRow), key}
		Must(j.UnmarshalVT(value))
		all = append(all, j)
	})
	return all
}
