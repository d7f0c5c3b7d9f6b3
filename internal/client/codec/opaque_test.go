package codec

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"encoding/asn1"
	"fmt"
	"io"
	"testing"
)

func gobOf[T any](value T) []byte {
	data, _ := inGob[T]{value}.EncodeKeelson()
	return data
}

func zipped(data []byte, header bool) []byte {
	var out bytes.Buffer
	var to io.WriteCloser = gzip.NewWriter(&out)
	if !header {
		to, _ = flate.NewWriter(&out, flate.DefaultCompression)
	}
	_, _ = to.Write(data)
	_ = to.Close()
	return out.Bytes()
}

func TestOnlyAFormWithAPieceCutOutHasLostAField(t *testing.T) {
	type legWithALongerName olderLeg
	older, newer := gobOf(olderLeg{"milk"}), gobOf(newerLeg{"milk", new(1)})
	long := gobOf(olderLeg{string(bytes.Repeat([]byte("milk"), 99))})
	balance, _ := asn1.Marshal(struct{ Balance int }{100})
	debt, _ := asn1.Marshal(struct{ Balance, Debt int }{100, 5})
	for name, c := range map[string]struct {
		stored, again []byte
		want          bool
	}{
		"gob":               {newer, older, true},
		"compressed gob":    {zipped(newer, true), zipped(older, true), true},
		"a short field":     {debt, balance, true},
		"a counted field":   {[]byte{0x92, 100, 5}, []byte{0x91, 100}, true},
		"a renamed type":    {gobOf(legWithALongerName{"milk"}), older, false},
		"a duration":        {[]byte(`"120000ms"`), []byte(`"2m0s"`), false},
		"after a duration":  {[]byte(`"2m0s,1s"`), []byte(`"2m0s"`), true},
		"now in gzip":       {long, zipped(long, true), false},
		"now deflated":      {long, zipped(long, false), false},
		"now not padded":    {[]byte{0, 0, 0, 100}, []byte{100}, false},
		"now another form":  {[]byte("balance=100"), balance, false},
		"no longer in JSON": {[]byte(`"milk"`), []byte("milk"), false},
	} {
		if got := isCut(c.stored, c.again, func() []byte { return c.again }); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAFormWhoseLengthVariesHasLostNothing(t *testing.T) {
	items := map[string]int{}
	for i := range 100 {
		items[fmt.Sprint("sku-", i*7919)] = i % 9
		write := func() []byte { return zipped(gobOf(struct{ Items map[string]int }{items}), i%2 == 0) }
		if isCut(write(), write(), write) {
			t.Fatalf("a cart of %d items has lost something", len(items))
		}
	}
}

func FuzzIsCut(f *testing.F) {
	f.Add(gobOf(newerLeg{"milk", new(1)}), zipped(gobOf(olderLeg{"milk"}), true))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		if isCut(a, b, func() []byte { return b }) && isCut(b, a, func() []byte { return a }) {
			t.Errorf("each of %q and %q is a piece of the other", a, b)
		}
	})
}

// weight ignores what follows a semicolon.
type weight struct{ Grams float64 }

func (w weight) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%v kg", w.Grams/1000), nil }

func (w *weight) UnmarshalText(text []byte) error {
	var unit string
	text, _, _ = bytes.Cut(text, []byte(";"))
	_, err := fmt.Sscanf(string(text), "%f %s", &w.Grams, &unit)
	if w.Grams *= map[string]float64{"grams": 1, "kg": 1000}[unit]; w.Grams == 0 {
		panic("no weight")
	}
	return err
}

func TestATextThatIsReadThroughoutMayBecomeShorter(t *testing.T) {
	for stored, want := range map[string]string{`"1500 grams"`: "", `"1.5 kg;7"`: "value", `"1.5 kg;wet"`: "value", `"1500 grams;!"`: "value"} {
		if got := lostBy[weight](t, []byte(stored)); got != want {
			t.Errorf("%s has lost %q, want %q", stored, got, want)
		}
	}
}
