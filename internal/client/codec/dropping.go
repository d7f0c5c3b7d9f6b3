package codec

import (
	"encoding/json"
	"reflect"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// The path of each part of a key's value, and of a run's input, begins with one of these.
const (
	valueRoot = "value"
	inputRoot = "input"
)

// pathOf escapes the dots in a name, such as those of an address that is a map's key.
func pathOf(object, name string) string { return object + "." + strings.ReplaceAll(name, ".", `\.`) }

// partOf gives the path of an object's member or a list's element, and its type if t declares one.
func partOf(t reflect.Type, path string, of jsontext.Kind, name string) (inner reflect.Type, at string) {
	if of == '[' {
		if t != nil && (t.Kind() == reflect.Slice || t.Kind() == reflect.Array) {
			inner = t.Elem()
		}
		return inner, path + "[]"
	}
	if t != nil && (t.Kind() == reflect.Struct || t.Kind() == reflect.Map) {
		inner, _ = memberOf(t, name)
	}
	return inner, pathOf(path, name)
}

// FieldSet matches the paths of some fields. The zero value has none. It can be compared, so that a Keys can.
type FieldSet struct{ paths *regexp.Regexp }

// With adds fields, which are named as for keelson.Keys.Dropping.
func (dropping FieldSet) With(fields []string) FieldSet {
	wildcards := strings.NewReplacer(`\\`, `\\`, `\*`, `(?:\\\.|[^.])*`, `\.`, `\\?\.`) // A dot in a name is escaped.
	for _, field := range fields {
		pattern := `^(?:` + valueRoot + `|` + inputRoot + `)\.?` + wildcards.Replace(regexp.QuoteMeta(strings.ToValidUTF8(field, "\uFFFD"))) + "$"
		if dropping.paths != nil {
			pattern += "|" + dropping.paths.String()
		}
		dropping.paths = regexp.MustCompile(pattern)
	}
	return dropping
}

// NameToDrop gives the name by which [FieldSet.With] knows the path of a lost field.
func NameToDrop(path string) string {
	name, isOfValue := strings.CutPrefix(path, valueRoot)
	if !isOfValue {
		name = strings.TrimPrefix(path, inputRoot)
	}
	return strings.ReplaceAll(strings.TrimPrefix(name, "."), `\.`, ".")
}

func (dropping FieldSet) has(path string) bool {
	return dropping.paths != nil && dropping.paths.MatchString(path)
}

// WithoutDropped takes the set's fields out of the Rests of a T that has been written.
func WithoutDropped[T any](written []byte, dropping FieldSet) []byte {
	t := reflect.TypeFor[T]()
	if dropping.paths == nil || !planOf(t).parts.rests || !json.Valid(written) { // A next input may be of another type.
		return written
	}
	return dropping.strip(t, valueRoot, written, false)
}

// strip is given a nil type for a part of a Rest. isNamed is set within a part that the set names, whose Rests are all emptied.
func (dropping FieldSet) strip(t reflect.Type, path string, data []byte, isNamed bool) []byte {
	if t != nil {
		var plain bool
		if t, plain = plainType(t); !plain || !planOf(t).parts.rests {
			return data
		}
	}
	kind := jsontext.Value(data).Kind()
	if kind != '{' && kind != '[' {
		return data
	}
	isNamed = isNamed || dropping.has(path)
	var kept []rawPart
	for _, part := range splitJSON(data, kind) {
		inner, at := partOf(t, path, kind, part.name)
		if inner != nil || !isNamed && !dropping.has(at) {
			part.value = dropping.strip(inner, at, part.value, isNamed)
			kept = append(kept, part)
		}
	}
	return joinJSON(kind, kept)
}
