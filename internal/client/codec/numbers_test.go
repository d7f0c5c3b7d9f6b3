package codec

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

func TestALongNumberIsFoundWhereverItLies(t *testing.T) {
	for before := range 3 * longDigits {
		for after := range 3 {
			for digits := range 2 * longDigits {
				// A shorter number comes first, and is cut at each of its digits in turn.
				text := strings.Repeat("123456789012345,", 4)[:before] + "," + strings.Repeat("9", digits) + strings.Repeat("}", after)
				if got := hasLongNumber([]byte(text)); got != (digits >= longDigits) {
					t.Fatalf("hasLongNumber(%q) = %v", text, got)
				}
			}
		}
	}
}

// BenchmarkALargeValue should give about the same bytes a second for each size, although only the smallest is read by its shape.
func BenchmarkALargeValue(b *testing.B) {
	type parcel struct {
		Manifest []byte
		Rest     jsontext.Value `json:",embed,omitzero"`
	}
	for _, size := range []int{4 << 10, 8 << 10, 128 << 10} {
		value := parcel{Manifest: make([]byte, size)}
		_, _ = rand.NewChaCha8([32]byte{}).Read(value.Manifest)
		data, err := Encode(value)
		if err != nil {
			b.Fatal(err)
		}
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				if _, err := DecodeForRun[parcel](data); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
