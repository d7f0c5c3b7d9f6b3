// Package spelling gives equal bytes for payloads that are one value in JSON, so that a request can be repeated from another SDK.
// Stored rows have hashes of those bytes, so they may change only with the format.
package spelling

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// A payload that is deeper is left as it is. That bounds how often a byte is copied.
const maxDepth = 32

const spaces = " \t\r\n"

var escape = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// Canonical ignores spaces, escapes, the order of fields and the form of numbers within an object or a list.
// No payload is an empty object, as Go writes it. It leaves anything else as it is, since that may be a text such as "1.10".
func Canonical(payload []byte) []byte { return canonical(orNothing(payload), onHeap) }

// CanonicalInput is Canonical for a run's input. There a text is the same with quotes and without.
func CanonicalInput(input []byte) []byte { return Canonical(bareInput(input)) }

// CouldRespell tells from their sizes whether a stored payload is worth comparing with a request's. So a small request costs little.
func CouldRespell(stored, sent int) bool { return stored <= 8*sent+1<<10 }

// orNothing is for signals and inputs. Other payloads may well be an empty text.
func orNothing(payload []byte) []byte {
	if len(payload) == 0 {
		return []byte("{}")
	}
	return payload
}

func onHeap(size int) []byte { return make([]byte, 0, size) }

func canonical(payload []byte, room func(size int) []byte) []byte {
	value := bytes.TrimLeft(payload, spaces)
	if len(value) == 0 || value[0] != '{' && value[0] != '[' || !isValid(value) {
		return payload
	}
	r := reader{rest: value, out: room(len(value) * 5 / 2)} // Numbers grow a little, and sorting takes a copy.
	if r.value(0); r.tooDeep {
		return payload
	}
	return r.out
}

// asStandard has the package accept what json.Valid does.
var asStandard = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

// isValid is json.Valid in a third of the time.
func isValid(value []byte) bool { return jsontext.Value(value).IsValid(asStandard...) }

func bareInput(input []byte) []byte {
	if bytes.HasPrefix(input, []byte(`"`)) {
		if text, exact := unquote(input); exact {
			input = []byte(text)
		}
	}
	return input
}

// unquote is not exact if the decoder may have replaced a character.
func unquote(quoted []byte) (text string, exact bool) {
	err := json.Unmarshal(quoted, &text)
	return text, err == nil && !strings.ContainsRune(text, utf8.RuneError)
}

// A reader goes through JSON that is known to be valid.
type reader struct {
	rest, out []byte
	tooDeep   bool
}

// A field is where one lies in a reader's output, with its comma.
type field struct{ from, colon, end int }

// peek passes over spaces and separators.
func (r *reader) peek() byte {
	for r.rest[0] <= ' ' || r.rest[0] == ',' || r.rest[0] == ':' {
		r.rest = r.rest[1:]
	}
	return r.rest[0]
}

func (r *reader) take(n int) (token []byte) {
	token, r.rest = r.rest[:n], r.rest[n:]
	return token
}

func (r *reader) value(depth int) {
	switch c := r.peek(); c {
	case '{', '[':
		r.parts(depth + 1)
	case '"':
		r.text()
	case 't', 'f', 'n':
		r.out = append(r.out, r.take(bytes.IndexAny(r.rest, spaces+",]}"))...)
	default:
		r.out = appendNumber(r.out, r.take(bytes.IndexAny(r.rest, spaces+",]}")))
	}
}

func (r *reader) parts(depth int) {
	opening, fields := r.take(1)[0], make([]field, 0, 16)
	r.out = append(r.out, opening)
	for r.tooDeep = depth > maxDepth; !r.tooDeep && r.peek() != '}' && r.peek() != ']'; {
		f := field{from: len(r.out)}
		if opening == '{' {
			r.text()
			f.colon, r.out = len(r.out), append(r.out, ':')
		}
		r.value(depth)
		r.out = append(r.out, ',')
		if f.end = len(r.out); opening == '{' {
			fields = append(fields, f)
		}
	}
	if !r.tooDeep {
		r.sort(fields)
		r.out = append(bytes.TrimSuffix(r.out, []byte(",")), r.take(1)...)
	}
}

// sort orders the fields that end the output. It keeps the order of those with one name, since the last of them counts.
func (r *reader) sort(fields []field) {
	byName := func(a, b field) int {
		return cmp.Or(bytes.Compare(r.out[a.from:a.colon], r.out[b.from:b.colon]), a.from-b.from)
	}
	if slices.IsSortedFunc(fields, byName) {
		return
	}
	from, end := fields[0].from, len(r.out)
	slices.SortFunc(fields, byName)
	for _, f := range fields {
		r.out = append(r.out, r.out[f.from:f.end]...)
	}
	r.out = append(r.out[:from], r.out[end:]...)
}

func (r *reader) text() {
	end := 1 + bytes.IndexByte(r.rest[1:], '"')
	escapeAt := bytes.IndexByte(r.rest[:end], '\\')
	if escapeAt < 0 {
		r.out = append(r.out, r.take(end+1)...)
		return
	}
	for end = escapeAt; r.rest[end] != '"'; end++ {
		if r.rest[end] == '\\' {
			end++
		}
	}
	quoted := r.take(end + 1)
	if text, exact := unquote(quoted); exact {
		quoted = []byte(`"` + escape.Replace(text) + `"`)
	}
	r.out = append(r.out, quoted...)
}

// appendNumber writes the digits that matter, and a power of ten. It rounds nothing.
func appendNumber(out, number []byte) []byte {
	mantissa, power := number, int64(0)
	if at := bytes.IndexAny(number, "eE"); at >= 0 {
		var err error
		if power, err = strconv.ParseInt(string(number[at+1:]), 10, 32); err != nil {
			return append(out, number...)
		}
		mantissa = number[:at]
	}
	mantissa, negative := bytes.CutPrefix(mantissa, []byte("-"))
	whole, fraction, _ := bytes.Cut(mantissa, []byte("."))
	padded := bytes.TrimLeft(append(append(make([]byte, 0, 32), whole...), fraction...), "0")
	digits := bytes.TrimRight(padded, "0")
	if len(digits) == 0 {
		return append(out, '0')
	}
	if negative {
		out = append(out, '-')
	}
	return strconv.AppendInt(append(append(out, digits...), 'e'), power+int64(len(padded)-len(digits)-len(fraction)), 10)
}
