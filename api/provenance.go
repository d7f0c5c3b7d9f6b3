package api

import (
	"strconv"
	"strings"
)

// Provenance says which leaders appended a stream's records within one epoch. Those from the offset From on are of the Raft
// term Term, and the ones before them are of the term Before or of earlier ones. Clients know it only as an opaque string.
type Provenance struct{ Term, From, Before uint64 }

// String is empty if nothing has been appended in the epoch.
func (p Provenance) String() string {
	if p.Term == 0 {
		return ""
	}
	text := strconv.AppendUint(make([]byte, 0, maxProvenanceBytes), p.Term, 10)
	text = strconv.AppendUint(append(text, '.'), p.From, 10)
	return string(strconv.AppendUint(append(text, '.'), p.Before, 10))
}

// maxProvenanceBytes fits three numbers and two dots.
const maxProvenanceBytes = 3*20 + 2

// ParseProvenance undoes Provenance.String.
func ParseProvenance(text string) (p Provenance, ok bool) {
	if text == "" {
		return p, true
	}
	term, rest, _ := strings.Cut(text, ".")
	from, before, _ := strings.Cut(rest, ".")
	ok = len(text) <= maxProvenanceBytes
	number := func(digits string) uint64 {
		n, err := strconv.ParseUint(digits, 10, 64)
		ok = ok && err == nil
		return n
	}
	p = Provenance{number(term), number(from), number(before)}
	return p, ok
}
