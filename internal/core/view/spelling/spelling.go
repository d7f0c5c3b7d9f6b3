// Package spelling gives equal bytes for payloads that are one value in JSON, so that a request can be repeated from another SDK.
// Stored rows have hashes of those bytes, so they may change only with the format.
package spelling

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// A payload that is longer or deeper is left as it is. That bounds the work of an entry.
const maxBytes, maxDepth = 64 << 10, 32

const spaces = " \t\r\n"

var escape = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// Canonical ignores spaces, escapes, the order of fields and the form of numbers within an object or a list.
// It leaves anything else as it is, since that may be a text such as "1.10".
func Canonical(payload []byte) []byte {
	if len(payload) == 0 || len(payload) > maxBytes || payload[0] != '{' && payload[0] != '[' || !json.Valid(payload) {
		return payload
	}
	r := reader{rest: payload}
	if out := r.value(make([]byte, 0, len(payload)), 0); !r.tooDeep {
		return out
	}
	return payload
}

// CanonicalInput is Canonical for a run's input. There a text is the same with quotes and without, and no input is an empty object.
func CanonicalInput(input []byte) []byte {
	if len(input) <= maxBytes && bytes.HasPrefix(input, []byte(`"`)) {
		if text, exact := unquote(input); exact {
			input = []byte(text)
		}
	}
	if len(input) == 0 {
		return []byte("{}")
	}
	return Canonical(input)
}

// unquote is not exact if the decoder may have replaced a character.
func unquote(quoted []byte) (text string, exact bool) {
	err := json.Unmarshal(quoted, &text)
	return text, err == nil && !strings.ContainsRune(text, utf8.RuneError)
}

// A reader goes through JSON that is known to be valid.
type reader struct {
	rest    []byte
	tooDeep bool
}

// peek passes over spaces and separators.
func (r *reader) peek() byte {
	r.rest = bytes.TrimLeft(r.rest, spaces+",:")
	return r.rest[0]
}

func (r *reader) take(n int) (token []byte) {
	token, r.rest = r.rest[:n], r.rest[n:]
	return token
}

func (r *reader) value(out []byte, depth int) []byte {
	switch c := r.peek(); c {
	case '{', '[':
		return r.parts(out, depth+1)
	case '"':
		return r.text(out)
	case 't', 'f', 'n':
		return append(out, r.take(bytes.IndexAny(r.rest, spaces+",]}"))...)
	}
	return appendNumber(out, string(r.take(bytes.IndexAny(r.rest, spaces+",]}"))))
}

// parts keeps the order of fields with one name, since the last of them counts.
func (r *reader) parts(out []byte, depth int) []byte {
	type part struct{ name, whole []byte }
	var parts []part
	opening := r.take(1)[0]
	for r.tooDeep = depth > maxDepth; !r.tooDeep && r.peek() != '}' && r.peek() != ']'; {
		var name []byte
		if opening == '{' {
			name = append(r.text(nil), ':')
		}
		parts = append(parts, part{name, r.value(name, depth)})
	}
	if r.tooDeep {
		return nil
	}
	slices.SortStableFunc(parts, func(a, b part) int { return bytes.Compare(a.name, b.name) })
	out = append(out, opening)
	for _, p := range parts {
		out = append(append(out, p.whole...), ',')
	}
	return append(bytes.TrimSuffix(out, []byte(",")), r.take(1)...)
}

func (r *reader) text(out []byte) []byte {
	end, escaped := 1, false
	for ; r.rest[end] != '"'; end++ {
		if r.rest[end] == '\\' {
			end, escaped = end+1, true
		}
	}
	quoted := r.take(end + 1)
	if escaped {
		if text, exact := unquote(quoted); exact {
			return append(out, `"`+escape.Replace(text)+`"`...)
		}
	}
	return append(out, quoted...)
}

// appendNumber writes the digits that matter, and a power of ten. It rounds nothing.
func appendNumber(out []byte, number string) []byte {
	mantissa, exponent, hasExponent := strings.Cut(strings.ToLower(number), "e")
	power, err := strconv.ParseInt(exponent, 10, 32)
	if hasExponent && err != nil {
		return append(out, number...)
	}
	mantissa, negative := strings.CutPrefix(mantissa, "-")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	padded := strings.TrimLeft(whole+fraction, "0")
	digits := strings.TrimRight(padded, "0")
	if digits == "" {
		return append(out, '0')
	}
	if negative {
		out = append(out, '-')
	}
	return strconv.AppendInt(append(append(out, digits...), 'e'), power+int64(len(padded)-len(digits)-len(fraction)), 10)
}
