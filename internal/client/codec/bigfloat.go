package codec

import (
	"math/big"
	"reflect"
	"slices"
	"strings"
)

// A big.Float has whatever precision the type around it gives it, so only the value that was read shows whether a number has fitted.

// roundsBigFloat tells whether a t reads a number of stored into a big.Float that is too short for it, and again lacks its digits.
func roundsBigFloat(t reflect.Type, stored, again []byte) bool {
	if !holds(t, isBigFloat, map[reflect.Type]bool{}) {
		return false
	}
	lost := map[string]int{}
	for text := range tokensOf(stored) {
		lost[digitsOf(text)]++
	}
	for text := range tokensOf(again) {
		lost[digitsOf(text)]--
	}
	floats := bigFloatsIn(reflect.ValueOf(readAs(t, stored)), map[visit]bool{})
	for text := range tokensOf(stored) {
		if lost[digitsOf(text)] > 0 && isRoundedIn(floats, text) {
			return true
		}
	}
	return false
}

func digitsOf(number string) string { return significantDigits(strings.TrimPrefix(number, "+")) }

// isRoundedIn tells whether one of the floats is next to a number, and none has all its digits.
func isRoundedIn(floats []*big.Float, number string) (rounded bool) {
	digits := digitsOf(number)
	for _, f := range floats {
		isNext := slices.ContainsFunc([]big.RoundingMode{big.ToZero, big.AwayFromZero}, func(mode big.RoundingMode) bool {
			next, ok := new(big.Float).SetPrec(f.Prec()).SetMode(mode).SetString(number)
			return ok && next.Cmp(f) == 0
		})
		if isNext && (digits == digitsOf(f.Text('e', len(digits)-1)) || digits == digitsOf(f.Text('e', -1))) {
			return false
		}
		rounded = rounded || isNext
	}
	return rounded
}

func isBigFloat(t reflect.Type) bool { return t == reflect.TypeFor[big.Float]() }

// bigFloatsIn looks at unexported fields too, since a type that encodes itself may write those.
func bigFloatsIn(v reflect.Value, seen map[visit]bool) (floats []*big.Float) {
	if !v.IsValid() || !holds(v.Type(), isBigFloat, map[reflect.Type]bool{}) {
		return nil
	}
	if !v.CanAddr() { // It is a map's element, or the root.
		copied := reflect.New(v.Type()).Elem()
		copied.Set(v)
		v = copied
	}
	v = reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem()
	if kind := v.Kind(); kind == reflect.Pointer || kind == reflect.Map {
		at := visit{v.Type(), v.Pointer()}
		if seen[at] {
			return nil
		}
		seen[at] = true
	}
	switch {
	case isBigFloat(v.Type()):
		return []*big.Float{v.Addr().Interface().(*big.Float)}
	case v.Kind() == reflect.Pointer:
		return bigFloatsIn(v.Elem(), seen)
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			floats = append(floats, bigFloatsIn(field, seen)...)
		}
	default: // It is a slice, an array or a map.
		for _, element := range v.Seq2() {
			floats = append(floats, bigFloatsIn(element, seen)...)
		}
	}
	return floats
}
