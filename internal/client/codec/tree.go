package codec

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// A node is a part of some JSON, as it is spelled.
type node struct {
	// name is that of the nearest member, so a list's elements have the list's.
	name  string
	raw   []byte
	parts []*node
	// uncut is the stored form of a time that a type has cut.
	uncut []byte
}

// treeOf gives nil for what is not JSON.
func treeOf(data []byte) *node {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsonOptions)
	root, err := readNode(decoder, data, "")
	if _, after := decoder.ReadToken(); err != nil || !errors.Is(after, io.EOF) {
		return nil
	}
	return root
}

func readNode(from *jsontext.Decoder, data []byte, name string) (*node, error) {
	n, kind := &node{name: name}, from.PeekKind()
	if kind != '{' && kind != '[' {
		leaf, err := from.ReadValue()
		n.raw = data[int(from.InputOffset())-len(leaf) : from.InputOffset()]
		return n, err
	}
	if _, err := from.ReadToken(); err != nil {
		return nil, err
	}
	start := from.InputOffset() - 1
	for from.PeekKind() != '}' && from.PeekKind() != ']' {
		if kind == '{' {
			label, err := from.ReadToken()
			if err != nil {
				return nil, err
			}
			name = label.String()
		}
		part, err := readNode(from, data, name)
		if err != nil {
			return nil, err
		}
		n.parts = append(n.parts, part)
	}
	_, err := from.ReadToken()
	n.raw = data[start:from.InputOffset()]
	return n, err
}

func (n *node) kind() jsontext.Kind { return jsontext.Value(n.raw).Kind() }

func (n *node) isEmpty() bool { return hasParts(n.raw) && len(n.parts) == 0 }

// pathTo is given the node's own path.
func (n *node) pathTo(path string, part *node) string {
	if n.kind() == '[' {
		return path + "[]"
	}
	return pathOf(path, part.name)
}

// anyLeaf counts an empty list or object as a leaf.
func (n *node) anyLeaf(is func(*node) bool) bool {
	for _, part := range n.parts {
		if part.anyLeaf(is) {
			return true
		}
	}
	return len(n.parts) == 0 && is(n)
}

// rebuilt spells the node with other forms for its parts.
func (n *node) rebuilt(formOf func(part *node) []byte) []byte {
	if len(n.parts) == 0 {
		return n.raw
	}
	parts := make([]rawPart, len(n.parts))
	for i, part := range n.parts {
		if parts[i].value = formOf(part); n.kind() == '{' {
			label, _ := jsontext.AppendQuote(nil, part.name) // The decoder has accepted it.
			parts[i].label = append(label, ':')
		}
	}
	return joinJSON(n.kind(), parts)
}

var (
	numberPattern = regexp.MustCompile(`^(-?)(0|[1-9]\d*)(?:\.(\d+))?(?:[eE]([-+]?\d{1,9}))?$`)
	timePattern   = regexp.MustCompile(`^"(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(?:\.(\d+))?(Z|[-+]\d\d:\d\d)"$`)
)

// worth is the same for the spellings of a leaf: of one text, one number, one decimal in a text, or one time with all its digits and
// its offset. Go writes null for an empty list or map, so those are worth a null.
func (n *node) worth() string {
	switch kind := n.kind(); {
	case hasParts(n.raw):
		return "null"
	case kind == '0':
		number := string(n.raw)
		if spellsFloat(number) {
			f, _ := strconv.ParseFloat(number, 64)
			number = strconv.FormatFloat(f, 'e', -1, 64)
		}
		return decimalOf(number)
	case kind == '"':
		if at := timePattern.FindSubmatch(n.raw); at != nil {
			return `@` + string(at[1]) + "." + strings.TrimRight(string(at[2]), "0") + strings.Replace(string(at[3]), "+00:00", "Z", 1)
		}
		text, _ := jsontext.AppendUnquote(nil, n.raw) // The decoder has accepted it.
		return `"` + decimalOf(string(text))
	}
	return string(n.raw)
}

// decimalOf gives one spelling to each number, and leaves another text as it is. Zeros in front may be part of an id.
func decimalOf(text string) string {
	number := numberPattern.FindStringSubmatch(text)
	if number == nil {
		return text
	}
	all := strings.TrimLeft(number[2]+number[3], "0")
	digits := strings.TrimRight(all, "0")
	if digits == "" {
		return "0"
	}
	exponent, _ := strconv.Atoi(number[4]) // It may be absent.
	return number[1] + digits + "e" + strconv.Itoa(exponent-len(number[3])+len(all)-len(digits))
}

// isRespelledAs is false of a whole number that gains an exponent, as one does that is too long for its float.
func (n *node) isRespelledAs(again *node) bool {
	if hasParts(n.raw) || hasParts(again.raw) {
		return isNull(n.raw) && again.isEmpty()
	}
	return n.worth() == again.worth() && (!n.isWhole() || !bytes.ContainsAny(again.raw, "eE"))
}

func (n *node) isWhole() bool { return n.kind() == '0' && !bytes.ContainsAny(n.raw, ".eE") }

// isCutTo tells whether again is the same time, without its last digits or with another offset.
func (n *node) isCutTo(again *node) bool {
	whole, cut := timePattern.FindSubmatch(n.raw), timePattern.FindSubmatch(again.raw)
	if whole == nil || cut == nil || !bytes.HasPrefix(whole[2], bytes.TrimRight(cut[2], "0")) {
		return false
	}
	one, err := time.Parse(time.RFC3339, string(whole[1])+string(whole[3]))
	other, otherErr := time.Parse(time.RFC3339, string(cut[1])+string(cut[3]))
	return err == nil && otherErr == nil && one.Equal(other)
}

func (n *node) isZero() bool {
	worth := n.worth()
	return len(n.parts) == 0 && (worth == "null" || worth == "0" || worth == "false" || worth == `"`)
}

func (n *node) hasData() bool { return n.anyLeaf(func(leaf *node) bool { return !leaf.isZero() }) }
