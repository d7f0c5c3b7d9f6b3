package codec

import (
	"encoding"
	"encoding/base64"
	"encoding/json"
	"math"
	"reflect"
	"strconv"
	"time"
	"unicode/utf8"
)

// write appends the JSON of v, which is addressable. It gives nil if it gives up.
func (s *shape) write(out []byte, v reflect.Value) []byte {
	if (s.form == bytesForm || s.form == sliceForm || s.form == pointerForm) && v.IsNil() {
		return append(out, "null"...)
	}
	switch s.form {
	case boolForm:
		return strconv.AppendBool(out, v.Bool())
	case intForm:
		return strconv.AppendInt(out, v.Int(), 10)
	case uintForm:
		return strconv.AppendUint(out, v.Uint(), 10)
	case floatForm:
		if size := math.Abs(v.Float()); size == 0 || 1e-6 <= size && size < 1e21 { // Others have an exponent.
			return strconv.AppendFloat(out, v.Float(), 'f', -1, 64)
		}
	case stringForm:
		return writeString(out, v.String())
	case bytesForm:
		return append(base64.StdEncoding.AppendEncode(append(out, '"'), v.Bytes()), '"')
	case timeForm:
		return writeTime(out, v.Addr().Interface().(*time.Time))
	case textForm:
		if text, err := v.Addr().Interface().(encoding.TextMarshaler).MarshalText(); err == nil {
			return writeString(out, string(text))
		}
	case sliceForm:
		return s.writeSlice(out, v)
	case pointerForm:
		return s.elem.write(out, v.Elem())
	case structForm:
		return s.writeStruct(out, v)
	}
	return nil
}

func writeString(out []byte, text string) []byte {
	for _, c := range []byte(text) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			quoted, err := json.Marshal(text)
			if err != nil || !utf8.ValidString(text) {
				return nil
			}
			return append(out, quoted...)
		}
	}
	return append(append(append(out, '"'), text...), '"')
}

func writeTime(out []byte, at *time.Time) []byte {
	out, err := at.AppendText(append(out, '"'))
	if _, offset := at.Zone(); err != nil || offset%60 != 0 {
		return nil
	}
	return append(out, '"')
}

func (s *shape) writeSlice(out []byte, v reflect.Value) []byte {
	out = append(out, '[')
	for i := range v.Len() {
		if i > 0 {
			out = append(out, ',')
		}
		if out = s.elem.write(out, v.Index(i)); out == nil {
			return nil
		}
	}
	return append(out, ']')
}

func (s *shape) writeStruct(out []byte, v reflect.Value) []byte {
	if s.rest != nil && v.FieldByIndex(s.rest).Len() > 0 {
		return nil
	}
	out = append(out, '{')
	began := len(out)
	for _, f := range s.fields {
		field := v.Field(f.index)
		if f.omitEmpty && field.Kind() != reflect.Struct && (field.IsZero() || field.Kind() == reflect.Slice && field.Len() == 0) {
			continue
		}
		if len(out) > began {
			out = append(out, ',')
		}
		if out = f.write(append(out, f.label...), field); out == nil {
			return nil
		}
	}
	return append(out, '}')
}
