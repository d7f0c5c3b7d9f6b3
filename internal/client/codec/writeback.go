package codec

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// Code that reads a value and writes it back would erase what its type skips or converts. That is refused. The only fields that are
// kept without a Rest are those at the top of a key's value, which belong to the key.

// MayReadInPart is false of a type whose value is one text, truth or whole number, of which a write leaves nothing unseen.
func MayReadInPart[T any]() bool {
	t := reflect.TypeFor[T]()
	isScalar := t.Kind() <= reflect.Uintptr || t.Kind() == reflect.String || t == reflect.TypeFor[[]byte]()
	return !isScalar || planOf(t).parts.converts
}

// WrittenOver gives what to store in place of a key's value: written, with the times that a T has cut, and with the fields at the top of
// stored that a T lacks and that are not to be dropped. If a T would not write back some other part of stored, it gives that.
func WrittenOver[T any](stored, written []byte, dropping FieldSet) ([]byte, *Loss) {
	stored = withoutMark(stored)
	r := reread[T](valueRoot, stored, dropping)
	top, plain := plainType(reflect.TypeFor[T]())
	var ofKey []rawPart
	if plain && top.Kind() == reflect.Struct && !isNull(written) && !dropping.has(valueRoot) && (len(r.losses) > 0 || r.restHolds) {
		ofKey = slices.DeleteFunc(splitJSON(stored, '{'), func(member rawPart) bool { return memberNamed(top, member.name) != nil })
		isOfKey := indexByName(ofKey)
		r.losses = slices.DeleteFunc(r.losses, func(l Loss) bool {
			_, found := isOfKey[l.part.name]
			return found && l.how == skipped && l.Path == pathOf(valueRoot, l.part.name)
		})
	}
	kept, loss := writeOver[T](&r, written)
	if loss != nil || len(ofKey) == 0 {
		return kept, loss
	}
	own := splitJSON(kept, '{')
	isWritten := indexByName(own)
	ofKey = slices.DeleteFunc(ofKey, func(member rawPart) bool {
		_, isInRest := isWritten[member.name]
		return isInRest || dropping.has(pathOf(valueRoot, member.name))
	})
	if !slices.ContainsFunc(ofKey, func(member rawPart) bool { return !isNull(member.value) }) {
		return kept, nil // Nulls alone must not make a swap another command.
	}
	return WithoutDropped[T](joinJSON('{', inStoredOrder(own, ofKey, stored)), dropping), nil
}

// NextInput is WrittenOver for a run's present and next input. Only the parts that are guarded must come back.
func NextInput[T any](present, next []byte, dropping FieldSet, guarded Given) ([]byte, *Loss) {
	r := reread[T](inputRoot, withoutMark(present), dropping)
	r.losses = slices.DeleteFunc(r.losses, func(l Loss) bool { return !l.part.anyLeaf(guarded.has) })
	return writeOver[T](&r, WithoutDropped[T](next, dropping))
}

// UnreadInput gives a part of a run's input that is not zero, and that a T would leave out.
func UnreadInput[T any](input []byte, dropping FieldSet) *Loss {
	r := reread[T](inputRoot, withoutMark(input), dropping)
	return r.firstUnread()
}

func (c *comparison) firstUnread() *Loss {
	for _, l := range c.losses {
		isOpaque := l.how == varying || l.how == changed && (treeOf(l.part.raw) == nil || treeOf(l.again) == nil)
		isData := l.how == skipped && !l.part.isZero() || l.how == omitted && l.part.hasData()
		if isOpaque || isData || l.how == resized && len(treeOf(l.again).parts) < len(l.part.parts) {
			return &l
		}
	}
	return nil
}

// ReadsAs tells whether stored is a spelling of the value that a T stores as own. What it has beyond that is for [WrittenOver] to judge.
func ReadsAs[T any](stored, own []byte) bool {
	value, err := Decode[T](stored)
	if err != nil {
		return false
	}
	again, err := spellFast(&value)
	return err == nil && bytes.Equal(again, own)
}

// Settled gives a T's own JSON with the texts that the T only tidies in their tidy form, so that it can write back what it has stored.
// It changes nothing if the T could not write that back either.
func Settled[T any](written []byte) []byte {
	if !planOf(reflect.TypeFor[T]()).parts.converts {
		return written
	}
	r := reread[T](valueRoot, written, FieldSet{})
	if len(r.losses) == 0 || r.tree == nil || slices.ContainsFunc(r.losses, func(l Loss) bool { return !l.isTidying() }) {
		return written
	}
	if slices.ContainsFunc(r.losses, func(l Loss) bool { return string(l.part.raw) == `""` }) { // A repeat must fill in the same.
		if _, again, _ := readAndWrite[T](written); !bytes.Equal(again, r.tree.raw) {
			return written
		}
	}
	for _, l := range r.losses {
		if l.how == renamed {
			l.part.name = string(l.again)
		} else {
			l.part.raw = l.again
		}
	}
	settled := spelled(r.stored)
	if _, err := Decode[T](settled); err != nil || len(reread[T](valueRoot, settled, FieldSet{}).losses) > 0 {
		return written
	}
	return settled
}

func spelled(n *node) []byte { return n.rebuilt(spelled) }

// isTidying tells whether the type changes only a text's case or the space around it, or fills in a text that was left empty.
func (l Loss) isTidying() bool {
	isAlike := func(one, other string) bool {
		return strings.EqualFold(strings.TrimSpace(one), strings.TrimSpace(other))
	}
	if l.how == renamed {
		return isAlike(l.part.name, string(l.again))
	}
	var text, again string
	return l.how == changed && l.part.kind() == '"' && bytes.HasPrefix(l.again, []byte(`"`)) &&
		unmarshalJSON(l.part.raw, &text) == nil && unmarshalJSON(l.again, &again) == nil && (text == "" || isAlike(text, again))
}

// A rereading is what comes of reading a stored value and writing it unchanged.
type rereading struct {
	comparison
	root string
	// tree is what the type has written for stored, if those had to be compared as JSON.
	stored, tree *node
	// restHolds is set if the value may have a Rest at its top with something in it, which a value that is built anew lacks.
	restHolds bool
}

func reread[T any](root string, stored []byte, dropping FieldSet) rereading {
	t := reflect.TypeFor[T]()
	parts := &planOf(t).parts
	r := rereading{comparison: comparison{dropping: dropping, mayVary: parts.ownMaps}, root: root}
	if !MayReadInPart[T]() || holdsNothing(stored) || dropping.has(root) {
		return r
	}
	whole := func(how howLost, again []byte) rereading {
		r.losses = []Loss{{Path: root, how: how, part: cmp.Or(treeOf(stored), &node{raw: stored}), again: again}}
		return r
	}
	value, again, err := readAndWrite[T](stored)
	if err != nil {
		return whole(unreadable, []byte(err.Error()))
	}
	r.restHolds = parts.rests && restAtTopHolds(reflect.ValueOf(value))
	if parts.converts && isGob(stored) {
		return whole(varying, nil)
	}
	if bytes.Equal(stored, again) && !r.mayVary {
		return r
	}
	switch before, after := treeOf(stored), treeOf(again); {
	case before != nil && after != nil:
		r.stored, r.tree, r.wholes = before, after, map[[2]string][]byte{}
		r.compare(t, root, before, after)
	case varies(t, stored):
		return whole(varying, nil)
	case !bytes.Equal(stored, again):
		return whole(changed, again)
	}
	return r
}

// holdsNothing knows each SDK's form of no value.
func holdsNothing(stored []byte) bool { return len(stored) == 0 || string(stored) == nothing }

func writeOver[T any](r *rereading, written []byte) ([]byte, *Loss) {
	if len(r.losses) > 0 {
		return nil, &r.losses[0]
	}
	if len(r.cuts)+len(r.wholes) == 0 {
		return written, nil
	}
	now := treeOf(written)
	if now == nil { // A next input may be of another type.
		return written, nil
	}
	if len(r.cuts) > 0 {
		uncut, loss := r.withUncutTimes(r.root, r.tree, now)
		if loss == nil && !bytes.Equal(uncut, written) {
			loss = misread[T](r, written, uncut)
		}
		if loss != nil {
			return nil, loss
		}
		if len(r.wholes) == 0 {
			return uncut, nil
		}
		now = treeOf(uncut)
	}
	return r.withWholes(now), nil
}

// misread gives a loss unless a T reads the times that were put back as those that the code has written. It does not so read a text
// that only looks like a time.
func misread[T any](r *rereading, written, uncut []byte) *Loss {
	first, check := r.cuts[0], comparison{dropping: r.dropping}
	_, meant, _ := readAndWrite[T](written)
	_, again, _ := readAndWrite[T](uncut)
	if one, other := treeOf(meant), treeOf(again); one != nil && other != nil {
		if check.compare(reflect.TypeFor[T](), r.root, other, one); len(check.losses)+len(check.cuts) == 0 {
			return nil
		}
	}
	if len(check.cuts) > 0 {
		first = check.cuts[0]
	}
	loss := &Loss{Path: first.path, how: changed, part: first.stored, again: first.again.raw}
	if len(check.losses) > 0 {
		loss = &check.losses[0]
	}
	return loss
}

// withWholes spells a part with the stored forms of its whole numbers.
func (c *comparison) withWholes(n *node) []byte {
	if len(n.parts) == 0 && c.wholes[[2]string{n.name, string(n.raw)}] != nil {
		return c.wholes[[2]string{n.name, string(n.raw)}]
	}
	return n.rebuilt(c.withWholes)
}

// readAndWrite gives a pointer to the value too. It lets a null or a missing field pass that [Decode] refuses, so that a write can
// mend such a value, and a refusal can name the part.
func readAndWrite[T any](stored []byte) (value any, again []byte, err error) {
	defer explainPanic(&err)
	if decoded, err := Decode[T](stored); err == nil {
		again, err = spellFast(&decoded)
		return &decoded, again, err
	}
	t, _ := plainType(reflect.TypeFor[T]())
	if value, err = readAs(t, stored); err == nil {
		again, err = spell(value)
	}
	return value, again, err
}

// readAs gives a pointer to a t.
func readAs(t reflect.Type, form []byte) (value any, err error) {
	defer explainPanic(&err)
	value = reflect.New(t).Interface()
	if custom, ok := value.(customEncoding); ok {
		return value, custom.DecodeKeelson(form)
	}
	return value, unmarshalJSON(form, value)
}

func spellFast[T any](value *T) ([]byte, error) {
	if p := planOf(reflect.TypeFor[T]()); p.shape != nil {
		if data := p.shape.write(make([]byte, 0, p.usualBytes.Load()), reflect.ValueOf(value).Elem()); data != nil {
			return data, nil
		}
	}
	return spell(value)
}

func spellSafely(pointer any) (data []byte, err error) {
	defer explainPanic(&err)
	return spell(pointer)
}

// explainPanic is for the user's decoder, which need not expect another type's form, and for the encoder of what has come of that.
func explainPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("it panics: %v", cause)
	}
}

func restAtTopHolds(v reflect.Value) bool {
	for v.Kind() == reflect.Pointer {
		v = v.Elem()
	}
	return v.Kind() == reflect.Struct && slices.ContainsFunc(membersOf(v.Type()), func(m jsonMember) bool { return m.isRest && !isEmpty(v, m.Index) })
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
