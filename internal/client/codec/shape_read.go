package codec

import (
	"encoding"
	"encoding/base64"
	"reflect"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// unread is the rest of some JSON.
type unread []byte

// readAll fills in v, which is zero and addressable. If it gives up, v may have a part of the value.
func (s *shape) readAll(in unread, v reflect.Value) bool { return s.read(&in, v) && len(in) == 0 }

func (s *shape) read(in *unread, v reflect.Value) bool {
	if (s.form == bytesForm || s.form == sliceForm || s.form == pointerForm) && in.skip("null") {
		return true
	}
	switch s.form {
	case boolForm:
		v.SetBool(in.skip("true"))
		return v.Bool() || in.skip("false")
	case intForm, uintForm, floatForm:
		return s.readNumber(in.number(), v) == nil
	case sliceForm:
		return s.readSlice(in, v)
	case pointerForm:
		v.Set(reflect.New(v.Type().Elem()))
		return s.elem.read(in, v.Elem())
	case structForm:
		return s.readStruct(in, v)
	default:
		text, ok := in.text()
		return ok && s.readText(text, v) == nil
	}
}

func (s *shape) readNumber(digits []byte, v reflect.Value) error {
	switch s.form {
	case intForm:
		n, err := strconv.ParseInt(string(digits), 10, v.Type().Bits())
		v.SetInt(n)
		return err
	case uintForm:
		n, err := strconv.ParseUint(string(digits), 10, v.Type().Bits())
		v.SetUint(n)
		return err
	default:
		n, err := strconv.ParseFloat(string(digits), 64)
		v.SetFloat(n)
		return err
	}
}

func (s *shape) readText(text []byte, v reflect.Value) error {
	switch s.form {
	case bytesForm:
		data, err := base64.StdEncoding.AppendDecode([]byte{}, text)
		v.SetBytes(data)
		return err
	case timeForm:
		return v.Addr().Interface().(*time.Time).UnmarshalText(text)
	case textForm:
		return v.Addr().Interface().(encoding.TextUnmarshaler).UnmarshalText(text)
	default:
		v.SetString(string(text))
		return nil
	}
}

func (s *shape) readSlice(in *unread, v reflect.Value) bool {
	if in.skip("[]") {
		v.Set(reflect.MakeSlice(v.Type(), 0, 0))
		return true
	}
	for i, before := 0, "["; in.skip(before); i, before = i+1, "," {
		v.Grow(1)
		if v.SetLen(i + 1); !s.elem.read(in, v.Index(i)) {
			return false
		}
	}
	return v.Len() > 0 && in.skip("]")
}

func (s *shape) readStruct(in *unread, v reflect.Value) bool {
	if !in.skip("{") {
		return false
	}
	comma := ""
	for _, f := range s.fields {
		if rest := *in; rest.skip(comma) && rest.skip(f.label) {
			if *in, comma = rest, ","; !f.read(in, v.Field(f.index)) {
				return false
			}
		} else if f.required {
			return false
		}
	}
	return in.skip("}")
}

func (in *unread) skip(text string) bool {
	found := len(*in) >= len(text) && string((*in)[:len(text)]) == text
	if found {
		*in = (*in)[len(text):]
	}
	return found
}

func (in *unread) skipDigits() (found bool) {
	for len(*in) > 0 && '0' <= (*in)[0] && (*in)[0] <= '9' {
		*in, found = (*in)[1:], true
	}
	return found
}

// number takes a number up to its exponent, or gives nil.
func (in *unread) number() []byte {
	all := *in
	in.skip("-")
	if !in.skip("0") && !in.skipDigits() || in.skip(".") && !in.skipDigits() {
		return nil
	}
	return all[:len(all)-len(*in)]
}

// text takes a string, and gives what it stands for.
func (in *unread) text() (_ []byte, ok bool) {
	all, literal := *in, true
	if len(all) == 0 || all[0] != '"' {
		return nil, false
	}
	for i := 1; i < len(all); i++ {
		switch c := all[i]; {
		case c == '"':
			if *in = all[i+1:]; literal {
				return all[1:i:i], true
			}
			text, err := jsontext.AppendUnquote(nil, []byte(all[:i+1]))
			return text, err == nil
		case c == '\\':
			i++
			literal = false
		case c < ' ' || c >= utf8.RuneSelf:
			literal = false
		}
	}
	return nil, false
}
