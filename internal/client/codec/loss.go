package codec

import "fmt"

// A Loss is a part of a stored value that a type would not write back as it is.
type Loss struct {
	Path string
	how  howLost
	part *node
	// again is what the type writes in its place, or why it cannot.
	again []byte
}

type howLost int

const (
	skipped    howLost = iota // The type has no place for it.
	omitted                   // It has one, and leaves that out.
	changed                   // It writes another value.
	renamed                   // It writes a map's key in another way.
	resized                   // It writes a list of another length.
	unreadable                // It cannot read the value, or not write what it has read.
	varying                   // It does not write the same bytes each time.
	ambiguous                 // It reads several stored times as one.
)

// String has both spellings, and a way to keep the part. It follows the words "would erase".
func (l *Loss) String() string {
	var fate string
	switch l.how {
	case skipped:
		fate = "the type leaves out: deploy code that has that field or a keelson.Rest beside it, outside any type with its own UnmarshalJSON"
	case omitted:
		fate = "the type leaves out: deploy code that writes it, as a pointer does, or a field without omitempty"
	case changed, resized:
		fate = "the type writes as " + excerpt(l.again) + ": deploy code that reads it as it is stored, as a json.Number does a long number"
	case renamed:
		fate = fmt.Sprintf("the type writes under the name %q: deploy code whose map has strings for keys", l.again)
	case unreadable:
		fate = fmt.Sprintf("the type cannot read and write again (%s): deploy code that can", l.again)
	case varying:
		fate = "cannot be compared, since the type's bytes vary, as gob's do: use JSON or an encoding that sorts its maps"
	case ambiguous:
		return fmt.Sprintf("the last digits or the offset of %s, since the type reads several stored times as %s: deploy code that reads them whole",
			l.Path, excerpt(l.again))
	}
	return fmt.Sprintf("%s, which is stored as %s and %s", l.Path, excerpt(l.part.raw), fate)
}

const maxExcerptRunes = 60

func excerpt(data []byte) string {
	if treeOf(data) == nil {
		return fmt.Sprintf("%.*q", maxExcerptRunes, data)
	}
	text := fmt.Sprintf("%.*s", maxExcerptRunes, data)
	if len(text) < len(data) {
		text += "..."
	}
	return text
}
