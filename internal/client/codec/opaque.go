package codec

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"encoding/json"
	"go/token"
	"io"
	"slices"
	"time"
	"unicode/utf8"
)

// Bytes or a text of a type's own making show no fields. This file compares such a form with what comes of reading and writing it
// again. A shorter form alone proves no loss, since one value can have many spellings.

const (
	// maxNewBytes is how many bytes the loss of a field may change in the rest: lengths, counts and a checksum.
	maxNewBytes = 8
	// maxInflatedBytes is how much of a compressed form is compared.
	maxInflatedBytes = 64 << 20
	// respellings is how often a value is written to see whether its length varies. A small map has its usual order 7 times in 8.
	respellings = 128
	// maxProbedBytes is the longest text that is read once for each of its bytes.
	maxProbedBytes = 256
)

// isCut tells whether again is stored with something cut out. respell reads and writes stored once more.
func isCut(stored, again []byte, respell func() []byte) bool {
	stored, again = inflated(stored), inflated(again)
	if len(again) >= len(stored) || json.Valid(stored) && !json.Valid(again) || isSameDuration(stored, again) {
		return false
	}
	if fields, kept := gobFields(stored), gobFields(again); len(fields) > 0 {
		for name, count := range fields {
			if len(kept) > 0 && kept[name] < count {
				return true
			}
		}
		return false
	}
	gone, added := byteChanges(stored, again)
	if gone <= added || added > min(maxNewBytes, len(again)/2) { // The type has moved on to another form.
		return false
	}
	for range respellings {
		if len(inflated(respell())) != len(again) {
			return false
		}
	}
	return true
}

// isReadThroughout tells whether a type heeds every byte of a short text, and so has only respelled it, as "1500g" to "1.5kg".
// Another digit must give another value, since a refusal may come from a checksum. Any other change must not go unnoticed.
func isReadThroughout(stored, again []byte, rewrite func([]byte) []byte) bool {
	isBinary := func(r rune) bool { return r < ' ' || r == utf8.RuneError }
	if len(stored) > maxProbedBytes || bytes.ContainsFunc(stored, isBinary) || !bytes.ContainsAny(stored, "0123456789") || !bytes.Equal(rewrite(stored), again) {
		return false
	}
	for i, b := range stored {
		with := func(other byte) []byte { return rewrite(slices.Concat(stored[:i], []byte{other}, stored[i+1:])) }
		matters := func(digit byte) bool {
			changed := with(digit)
			return changed != nil && !bytes.Equal(changed, again)
		}
		if isDigit := '0' <= b && b <= '9'; isDigit && !slices.ContainsFunc([]byte("0129"), matters) || !isDigit && bytes.Equal(with(b^1), again) {
			return false
		}
	}
	return true
}

// isSameDuration tells whether two texts are nothing but spellings of one duration.
func isSameDuration(a, b []byte) bool {
	x, errX := time.ParseDuration(string(bytes.Trim(a, `"`)))
	y, errY := time.ParseDuration(string(bytes.Trim(b, `"`)))
	return errX == nil && errY == nil && x == y
}

// inflated undoes gzip or zlib, and leaves other data as it is.
func inflated(data []byte) []byte {
	var from io.Reader
	var err error
	switch {
	case bytes.HasPrefix(data, []byte{0x1f, 0x8b}):
		from, err = gzip.NewReader(bytes.NewReader(data))
	case bytes.HasPrefix(data, []byte{0x78}):
		from, err = zlib.NewReader(bytes.NewReader(data))
	}
	if from == nil || err != nil {
		return data
	}
	plain, err := io.ReadAll(io.LimitReader(from, maxInflatedBytes))
	if err != nil {
		return data
	}
	return plain
}

// byteChanges counts the bytes that only before has, and those that only after has, in whatever order. Padding does not count as gone.
func byteChanges(before, after []byte) (gone, added int) {
	var surplus [256]int
	for _, b := range before {
		surplus[b]++
	}
	for _, b := range after {
		surplus[b]--
	}
	for _, b := range []byte("\x000. \t\r\n") {
		surplus[b] = min(surplus[b], 0)
	}
	for _, n := range surplus {
		gone, added = gone+max(n, 0), added+max(-n, 0)
	}
	return gone, added
}

// gobFields counts the names of the fields that data declares, if it is in gob. The rest of that differs between programs, which name
// and number their types as they like. A field is 1, its name with its length, 1, its type's number and 0. So is the name of a type,
// but that follows the number's negative, a kind and 1.
func gobFields(data []byte) map[string]int {
	fields := map[string]int{}
	for i := 3; i+1 < len(data); i++ {
		end := i + 2 + int(data[i+1])
		if data[i] != 1 || end+2 >= len(data) || data[end] != 1 {
			continue
		}
		name, last := string(data[i+2:end]), end+1
		if data[last] >= 0xfe { // The number takes one or two more bytes.
			last += 0x100 - int(data[last])
		}
		if last+1 >= len(data) || data[last+1] != 0 || !token.IsIdentifier(name) || !token.IsExported(name) {
			continue
		}
		if isType := data[i-1] == 1 && data[i-3]+1 == data[last]; !isType {
			fields[name]++
		}
	}
	return fields
}
