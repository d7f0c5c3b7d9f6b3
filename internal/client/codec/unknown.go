package codec

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// Decoding skips a field that the type does not have, so code that reads a key and writes it back would erase what newer
// code has stored there. This file carries such a field over into the new value. It refuses the write where the field has no
// place: in a type that encodes itself, in a list that the code has changed, and in a struct that it may have moved or replaced.

// valueRoot begins the path of each field of a key's value.
const valueRoot = "value"

// KeepUnknown gives written, with the fields of stored that a T lacks and that are not to be dropped. If one of those has no
// certain place, it gives that one's path as lost. It is for a written value that [HasFields].
func KeepUnknown[T any](stored, written []byte, dropping FieldSet, unmoved Unmoved) (kept []byte, lost string, _ error) {
	c := carrier{dropping: dropping, unmoved: unmoved}
	kept, err := carryValue[T](&c, stored, written)
	if c.carried == "" { // Nulls alone must not make a swap another command.
		kept = written
	}
	return kept, c.lost, err
}

// PassOn is KeepUnknown for a run's next input. It always keeps nulls.
func PassOn[T any](input, next []byte, unmoved Unmoved) (kept []byte, lost string, _ error) {
	c := carrier{unmoved: unmoved}
	kept, err := carryValue[T](&c, input, next)
	return kept, c.lost, err
}

// PassOnWhatFits is PassOn for code that may have given up fields. If one has no certain place, only those at the top are kept.
func PassOnWhatFits[T any](input, next []byte, unmoved Unmoved) []byte {
	for _, dropping := range []FieldSet{{}, innerFields()} {
		c := carrier{dropping: dropping, unmoved: unmoved}
		if kept, err := carryValue[T](&c, input, next); err == nil && c.lost == "" {
			return kept
		}
	}
	return next
}

var innerFields = sync.OnceValue(func() FieldSet { return FieldSet{}.With([]string{".*.*", "*[]"}) })

func carryValue[T any](c *carrier, stored, written []byte) ([]byte, error) {
	t := reflect.TypeFor[T]()
	c.parts = &planOf(t).parts
	namesTell := !c.parts.ownForm && (!c.parts.interfaces || !fineNumber.Match(stored))
	if len(stored) == 0 || namesTell && (!hasParts(stored) || sameShape(stored, written)) {
		return written, nil
	}
	decoded, err := Decode[T](stored)
	if err != nil {
		return written, nil //nolint:nilerr // It was not read as a T, so the write replaces it with a value of another kind.
	}
	read, err := spell(&decoded)
	if err != nil || namesTell && sameShape(stored, read) {
		return written, err
	}
	c.changes = sync.OnceValue(func() *changes { return changesOf(t, stored, read, written, c.unmoved) })
	c.numbers = sync.OnceValue(func() map[string]bool { return numbersIn(written) })
	return c.carry(t, valueRoot, stored, read, written), nil
}

// HasFields tells whether the stored form of a T may have fields, and is not just bytes or text that look so.
func HasFields[T any](data []byte) bool {
	t := reflect.TypeFor[T]()
	return hidesFields(t) || hasParts(data) && t != reflect.TypeFor[string]() && t != reflect.TypeFor[[]byte]()
}

// hasParts tells whether data begins as an object or a list does in JSON.
func hasParts(data []byte) bool {
	data = bytes.TrimSpace(data)
	return len(data) > 0 && (data[0] == '{' || data[0] == '[')
}

// sameShape tells, without allocating, whether two JSON values have the same objects with the same names in the same order.
func sameShape(a, b []byte) bool {
	for {
		var x, y []byte
		x, a = nextOfShape(a)
		y, b = nextOfShape(b)
		if same := bytes.Equal(x, y); !same || x == nil {
			return same
		}
	}
}

// nextOfShape finds the next brace or name.
func nextOfShape(data []byte) (token, rest []byte) {
	text := 0
	for i := 0; i < len(data); i++ {
		switch data[i] {
		case '{', '}':
			return data[i : i+1], data[i+1:]
		case ':':
			return data[text : i+1], data[i+1:]
		case '"':
			text = i
			for i++; i < len(data) && data[i] != '"'; i++ {
				if data[i] == '\\' {
					i++
				}
			}
		}
	}
	return nil, nil
}

// A carrier takes the fields that a type lacks from a stored value into the one that replaces it.
type carrier struct {
	dropping FieldSet
	unmoved  Unmoved
	parts    *census
	changes  func() *changes
	// numbers has those of the whole written value.
	numbers func() map[string]bool
	// carried and lost are the paths of the first such field that has found a place, and of the first that has none.
	carried, lost string
	// hasData is set once a field that is not zero has found a place.
	hasData bool
	// inRemoved is set within a part that is no longer where it was.
	inRemoved bool
	// isTrial is set if the carrier only looks for a reason to refuse.
	isTrial bool
}

// carry adds to written what stored has and t lacks. read is what t alone has kept of stored, so it differs from written by the
// code's changes. Both are nil for a part that was left out. The caller is sure that all three are the same part.
func (c *carrier) carry(t reflect.Type, path string, stored, read, written []byte) []byte {
	if bytes.Equal(stored, read) || c.dropping.has(path) {
		return written
	}
	isRemoved := t.Kind() != reflect.Struct && (isNull(written) && !isNull(read) || string(written) == "[]" && string(read) != "[]")
	switch inner, plain := plainType(t); {
	case inner.Kind() == reflect.Interface:
		return c.carryDigits(path, stored, read, written)
	case !plain:
		c.refuseUnknown(inner, path, stored, read)
	case isRemoved:
		c.refuseIfMoved(t, path, stored, read)
	case inner.Kind() == reflect.Struct, inner.Kind() == reflect.Map:
		return c.carryMembers(inner, path, stored, read, written)
	case inner.Kind() == reflect.Slice, inner.Kind() == reflect.Array:
		return c.carryElements(inner.Elem(), path+"[]", stored, read, written)
	}
	return written
}

// trial is a carrier that has found nothing yet.
func (c *carrier) trial() *carrier {
	return &carrier{dropping: c.dropping, unmoved: c.unmoved, parts: c.parts, changes: c.changes, numbers: c.numbers, isTrial: true}
}

// refuseIfMoved is for a part that is gone. It takes its unknown fields along, unless it may have gone to another place.
func (c *carrier) refuseIfMoved(t reflect.Type, path string, stored, read []byte) {
	trial := c.trial()
	trial.inRemoved = true
	trial.carryPart(t, path, stored, read, read, false)
	c.lost = cmp.Or(c.lost, trial.lost)
}

// firstUnknown gives the path of an unknown field in a part, or "".
func (c *carrier) firstUnknown(t reflect.Type, path string, stored, read []byte) string {
	trial := c.trial()
	trial.carry(t, path, stored, read, read)
	return cmp.Or(trial.lost, trial.carried)
}

// carryPart is carry for what lies in the same place, but may be another struct.
func (c *carrier) carryPart(t reflect.Type, path string, stored, read, written []byte, isEntry bool) []byte {
	inner, plain := plainType(t)
	var unknown string
	if plain && inner.Kind() == reflect.Struct && c.lost == "" && (c.inRemoved || !bytes.Equal(read, written)) {
		trial := c.trial()
		trial.carry(t, path, stored, read, read)
		if unknown = cmp.Or(trial.lost, trial.carried); unknown != "" && !c.isCertain(t, path, read, written, trial.hasData) {
			c.lost = unknown
		}
	}
	kept := c.carry(t, path, stored, read, written)
	if unknown != "" && c.lost == "" && c.changes().mayBeCopy(inner, membersIn(read), membersIn(written), membersIn(kept), isEntry) {
		c.lost = unknown
	}
	return kept
}

// isCertain tells whether it is known what has become of a struct that has unknown fields. A swap has no decoded pointers
// to go by. There a pointer counts as a name if those fields are all zero, as a new struct's would be.
func (c *carrier) isCertain(t reflect.Type, path string, read, written []byte, hasData bool) bool {
	inner, _ := plainType(t)
	before, after := membersIn(read), membersIn(written)
	switch isPointer := t.Kind() == reflect.Pointer; {
	case c.inRemoved, isPointer && after == nil:
		return c.changes().isGone(inner, before)
	case isPointer && !c.unmoved[path] && (hasData || c.unmoved != nil):
		return false
	}
	return c.changes().isSame(inner, before, after, c.unmoved[path] || !c.parts.replaceable[inner])
}

// carryDigits is carry for an interface. That has every field, but lacks the digits of a number that a float64 cannot hold.
func (c *carrier) carryDigits(path string, stored, read, written []byte) []byte {
	switch kind := jsontext.Value(stored).Kind(); {
	case kind != jsontext.Value(written).Kind():
	case kind == '{':
		return c.carry(reflect.TypeFor[map[string]any](), path, stored, read, written)
	case kind == '[':
		return c.carry(reflect.TypeFor[[]any](), path, stored, read, written)
	case kind == '0' && bytes.Equal(read, written) && isInexact(string(stored)):
		if c.isTrial && (isLongFloat(string(stored)) || !c.numbers()[string(read)]) { // It is only respelled, or the code has removed it.
			break
		}
		c.carried, c.hasData = cmp.Or(c.carried, path), true
		return stored
	}
	return written
}

// refuseUnknown is for a type that encodes itself. A struct may leave out a zero, but not one that it does not even declare.
func (c *carrier) refuseUnknown(t reflect.Type, path string, stored, read []byte) {
	if read == nil {
		read = []byte("null")
	} else if losesHiddenField(t, stored, read) {
		c.lost = cmp.Or(c.lost, path)
	}
	trial := c.trial()
	if t.Kind() == reflect.Struct && (hasParts(read) || isNull(read)) {
		trial.carryMembers(t, path, stored, read, read)
	}
	c.lost = cmp.Or(c.lost, lostPart(t, path, stored, read, c.dropping), trial.carried)
}

func (c *carrier) carryMembers(t reflect.Type, path string, stored, read, written []byte) []byte {
	before, after := splitJSON(read, '{'), splitJSON(written, '{')
	inBefore, inAfter := indexByName(before), indexByName(after)
	var own string // the first unknown field of this object itself
	fromCode := len(after)
	for _, member := range splitJSON(stored, '{') {
		inner, _ := memberOf(t, member.name)
		name, at := writtenName(t, member.name), pathOf(path, member.name)
		var kept []byte
		if i, found := inBefore[name]; found {
			kept = before[i].value
		}
		switch i, found := inAfter[name]; {
		case inner == nil:
			if !found && !c.dropping.has(at) {
				if after = append(after, member); !isNull(member.value) {
					c.carried, own = cmp.Or(c.carried, at), cmp.Or(own, at)
					c.hasData = c.hasData || !isZeroJSON(string(member.value))
				}
			}
		case found:
			after[i].value = c.carryPart(inner, at, member.value, kept, after[i].value, t.Kind() == reflect.Map)
		case t.Kind() == reflect.Struct: // It may only have been left out for being zero.
			if member.value = c.carryPart(inner, at, member.value, kept, nil, false); member.value != nil {
				after = append(after, member)
			}
		case kept == nil: // The map spells this key in another way.
			c.refuseUnknown(inner, at, member.value, nil)
		default:
			c.refuseIfMoved(inner, at, member.value, kept)
		}
	}
	if own != "" && c.lost == "" && !bytes.Equal(read, written) && !embeddedAreSame(t, c.changes, read, written, c.unmoved[path]) {
		c.lost = own
	}
	if len(after) == 0 {
		return written
	}
	if len(after) > fromCode {
		after = inStoredOrder(after[:fromCode:fromCode], after[fromCode:], stored)
	}
	return joinJSON('{', after, '}')
}

// inStoredOrder puts each carried member before the one that followed it, since newer code may swap by the value's bytes.
func inStoredOrder(written, carried []rawPart, stored []byte) (all []rawPart) {
	place := indexByName(splitJSON(stored, '{'))
	for _, member := range written {
		for len(carried) > 0 && place[carried[0].name] < place[member.name] {
			all, carried = append(all, carried[0]), carried[1:]
		}
		all = append(all, member)
	}
	return append(all, carried...)
}

// carryElements can tell which element is which only if the code has at most appended to the list.
func (c *carrier) carryElements(element reflect.Type, path string, stored, read, written []byte) []byte {
	old, before, after := splitJSON(stored, '['), splitJSON(read, '['), splitJSON(written, '[')
	isAppended := slices.EqualFunc(before, after[:min(len(before), len(after))], func(a, b rawPart) bool { return bytes.Equal(a.value, b.value) })
	for i := range min(len(old), len(before)) {
		if isAppended {
			after[i].value = c.carryPart(element, path, old[i].value, before[i].value, before[i].value, false)
		} else {
			c.lost = cmp.Or(c.lost, c.firstUnknown(element, path, old[i].value, before[i].value))
		}
	}
	if len(after) == 0 {
		return written
	}
	return joinJSON('[', after, ']')
}

func isNull(data []byte) bool { return data == nil || string(data) == "null" }

// A rawPart is an object's member or a list's element, as it is spelled.
type rawPart struct {
	name         string
	label, value []byte // A member's label is its quoted name and a colon.
}

// splitJSON gives the parts of an object or a list in their order, or none if data is not of the given kind.
func splitJSON(data []byte, kind jsontext.Kind) (parts []rawPart) {
	decoder := jsontext.NewDecoder(bytes.NewReader(data), jsonOptions)
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != kind {
		return nil
	}
	for {
		var part rawPart
		value, err := decoder.ReadValue()
		if err == nil && kind == '{' {
			name, _ := jsontext.AppendUnquote(nil, value) // The decoder has accepted it.
			part.name, part.label = string(name), append(bytes.Clone(value), ':')
			value, err = decoder.ReadValue()
		}
		if err != nil { // It has met the closing bracket.
			return parts
		}
		part.value = bytes.Clone(value)
		parts = append(parts, part)
	}
}

func joinJSON(opening byte, parts []rawPart, closing byte) []byte {
	data := []byte{opening}
	for _, part := range parts {
		data = fmt.Appendf(data, "%s%s,", part.label, part.value)
	}
	return append(bytes.TrimSuffix(data, []byte(",")), closing)
}

func indexByName(members []rawPart) map[string]int {
	index := make(map[string]int, len(members))
	for i, member := range members {
		index[member.name] = i
	}
	return index
}

// pathOf escapes the dots in a name, such as those of an address that is a map's key.
func pathOf(object, name string) string { return object + "." + strings.ReplaceAll(name, ".", `\.`) }

// FieldSet matches the paths of some fields. The zero value has none. It can be compared, so that a Keys can.
type FieldSet struct{ paths *regexp.Regexp }

// With adds fields, which are named as for keelson.Keys.Dropping.
func (dropping FieldSet) With(fields []string) FieldSet {
	wildcards := strings.NewReplacer(`\\`, `\\`, `\*`, `(?:\\\.|[^.])*`, `\.`, `\\?\.`) // A dot in a name is escaped.
	for _, field := range fields {
		pattern := "^" + valueRoot + `\.?` + wildcards.Replace(regexp.QuoteMeta(strings.ToValidUTF8(field, "\uFFFD"))) + "$"
		if dropping.paths != nil {
			pattern += "|" + dropping.paths.String()
		}
		dropping.paths = regexp.MustCompile(pattern)
	}
	return dropping
}

// NameToDrop gives the name by which [FieldSet.With] knows the path of a lost field.
func NameToDrop(path string) string {
	return strings.ReplaceAll(strings.TrimPrefix(strings.TrimPrefix(path, valueRoot), "."), `\.`, ".")
}

func (dropping FieldSet) has(path string) bool {
	return dropping.paths != nil && dropping.paths.MatchString(path)
}

// removeFrom takes the set's fields out of decoded JSON.
func (dropping FieldSet) removeFrom(path string, value any) {
	switch value := value.(type) {
	case map[string]any:
		for name, field := range value {
			if dropping.has(pathOf(path, name)) {
				delete(value, name)
			} else {
				dropping.removeFrom(pathOf(path, name), field)
			}
		}
	case []any:
		for _, element := range value {
			dropping.removeFrom(path+"[]", element)
		}
	}
}
