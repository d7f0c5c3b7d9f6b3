package codec

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"
)

// JSON decodes a number into an interface as a float64, which cannot hold every whole number beyond 2^53.
// This file finds one that would be rounded, so that the read fails and does not give another id or amount.

// longNumber matches every number that is beyond 2^53, and rules out most data without decoding it again.
var longNumber = regexp.MustCompile(`\d{16}`)

// checkNumbers fails if data, which JSON has decoded into a t, lost digits on the way.
func checkNumbers(t reflect.Type, data []byte) error {
	if !planOf(t).mayLoseFields || !longNumber.Match(data) { // The first is true of every type with an interface in it.
		return nil
	}
	exact, decoder := reflect.New(t), json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	// The data has been decoded once already. An error's field of the type error does not fit here, and is passed over.
	if err := decoder.Decode(exact.Interface()); err != nil && !errors.As(err, new(*json.UnmarshalTypeError)) {
		return err
	}
	if number := roundedNumber(exact); number != "" {
		return fmt.Errorf("%s would be rounded to a float64: decode it into an int64 or a json.Number in place of any", number)
	}
	return nil
}

// roundedNumber is a whole number in one of v's interfaces that a float64 cannot hold, or "".
func roundedNumber(v reflect.Value) string {
	if !v.IsValid() || !planOf(v.Type()).mayLoseFields || reflect.PointerTo(v.Type()).Implements(reflect.TypeFor[json.Unmarshaler]()) {
		return ""
	}
	switch v.Kind() {
	case reflect.Interface, reflect.Pointer:
		held := v.Elem()
		if held.IsValid() && held.Type() == reflect.TypeFor[json.Number]() && isRounded(held.String()) {
			return held.String()
		}
		return roundedNumber(held)
	case reflect.Struct:
		for _, field := range v.Fields() {
			if number := roundedNumber(field); number != "" {
				return number
			}
		}
	default: // It is a slice, an array or a map.
		for _, element := range v.Seq2() {
			if number := roundedNumber(element); number != "" {
				return number
			}
		}
	}
	return ""
}

// isRounded is false of the exact value of a float64, and also of the shorter form in which JSON writes one.
func isRounded(number string) bool {
	if strings.ContainsAny(number, ".eE") {
		return false
	}
	f, _ := strconv.ParseFloat(number, 64) // JSON has accepted it
	return number != strconv.FormatFloat(f, 'f', 0, 64) && number != strconv.FormatFloat(f, 'f', -1, 64)
}
