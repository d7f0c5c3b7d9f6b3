package state

import "keelson.dev/keelson/api"

// Slots is a range of slots that a query covers.
type Slots struct{ From, End uint32 }

// Has tells whether a slot is in the range.
func (s Slots) Has(slot uint32) bool { return s.From <= slot && slot < s.End }

// Page bounds one answer by its items, by its bytes, and by the rows that were passed over to find
// them. It always has room for a first item.
type Page struct{ limit, items, bytes, skipped int }

const (
	// maxSkipped keeps a query that filters from holding up the partition.
	maxSkipped = 8192
	// itemBytes is more than what an item's numbers and framing add to its names and data.
	itemBytes = 96
)

// NewPage has room for up to limit items.
func NewPage(limit int) Page { return Page{limit: limit} }

// Fits makes room for an item of about this size, if there is any.
func (p *Page) Fits(size int) bool {
	size += itemBytes
	if p.items == p.limit || p.items > 0 && p.bytes+size > api.MaxPageBytes {
		return false
	}
	p.items, p.bytes = p.items+1, p.bytes+size
	return true
}

// Bytes is how much of the page is taken.
func (p *Page) Bytes() int { return p.bytes }

// Visit accounts for a row that a scan has come to. False means that the answer ends before it.
func (p *Page) Visit(wanted bool, size int) bool {
	if wanted {
		return p.Fits(size)
	}
	p.skipped++
	return p.skipped <= maxSkipped
}
