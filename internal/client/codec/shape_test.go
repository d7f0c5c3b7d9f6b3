package codec

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"reflect"
	"testing"
	"time"
)

type grade uint8

func (g grade) MarshalText() ([]byte, error) { return []byte{byte(g)}, nil }

func (g *grade) UnmarshalText(text []byte) error {
	if len(text) != 1 {
		return errors.New("a grade is one letter")
	}
	*g = grade(text[0])
	return nil
}

type plainValue struct {
	Text   string `json:"text"`
	Small  int8   `json:",omitempty"`
	Count  uint64
	Share  float64 `json:"a-share,omitempty"`
	Yes    bool
	Bytes  []byte    `json:",omitempty"`
	At     time.Time `json:",omitempty"`
	Grade  grade
	Span   *time.Duration
	Lists  [][]string
	Inner  []*struct{ N int } `json:",omitempty"`
	Hidden chan int           `json:"-"`
}

var plainSeeds = []string{
	`{"text":"a\u00e9\n\"é","Small":-128,"Count":18446744073709551615,"a-share":0.25,"Yes":true,"Bytes":"YQ==",` +
		`"At":"2027-01-08T01:00:00.5+01:00","Grade":"B","Span":5,"Lists":[["a","b"],[],null],"Inner":[{"N":1},null,{}]}`,
	`{}`, `{"Bytes":"","Span":null,"Lists":[]}`,
}

func TestAShapeDoesNotGiveUpOnUsualValues(t *testing.T) {
	s := planOf(reflect.TypeFor[plainValue]()).shape
	for _, data := range plainSeeds {
		if v := reflect.ValueOf(new(plainValue)).Elem(); !s.readAll(unread(data), v) || s.write(nil, v) == nil {
			t.Errorf("it gave up on %s", data)
		}
	}
}

func FuzzAShapeReadsWhatThePackageReads(f *testing.F) {
	for _, seed := range append([]string{
		`{"Small":128}`, `{"Small":01}`, `{"Small":1.0}`, `{"Count":-0}`, `{"a-share":1e3}`, `{"a-share":1.}`, `{"text":null}`, `{"At":null}`, `null`, ``,
		`{"text":"\ud800"}`, "{\"text\":\"\xff\"}", "{\"text\":\"\n\"}", `{"text":"a","text":"b"}`, `{"TEXT":"a"}`, `{"Yes":true,}`, `{,"Yes":true}`,
		`{"Bytes":"YQ"}`, `{"Bytes":"Y\nQ=="}`, `{"Lists":[[],]}`, `{"Lists":]}`, `{} x`, `{"Grade":66}`,
	}, plainSeeds...) {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want plainValue
		if !planOf(reflect.TypeFor[plainValue]()).shape.readAll(data, reflect.ValueOf(&got).Elem()) {
			return
		}
		if err := cmp.Or(unmarshalJSON(data, &want), checkNulls(reflect.TypeFor[plainValue](), data)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v, %v", got, want, err)
		}
		checkShapeWrites(t, got)
	})
}

func FuzzAShapeWritesWhatThePackageWrites(f *testing.F) {
	f.Add("plain", 0.1, int64(1e9), 3600, byte('A'))
	f.Add("<\u2028\b\x7f", math.Copysign(0, -1), int64(0), 0, byte('&'))
	f.Add("\xff", 1.0, int64(0), 0, byte(0))
	f.Add("", math.NaN(), int64(0), 0, byte(0))
	f.Add("", 1e21, int64(1e12), 0, byte(0))
	f.Add("", 0.0, int64(0), 3601, byte(200))
	f.Fuzz(func(t *testing.T, text string, share float64, seconds int64, offset int, letter byte) {
		at := time.Unix(seconds, 0).In(time.FixedZone("", offset))
		checkShapeWrites(t, plainValue{Text: text, Bytes: []byte(text), Share: share, At: at, Grade: grade(letter)})
	})
}

func checkShapeWrites(t *testing.T, value plainValue) {
	got := planOf(reflect.TypeFor[plainValue]()).shape.write(nil, reflect.ValueOf(&value).Elem())
	if want, err := marshalJSON(&value); got != nil && (err != nil || !bytes.Equal(got, want)) {
		t.Errorf("wrote %s, want %s, %v", got, want, err)
	}
}

type ownNumber int

func (*ownNumber) EncodeKeelson() ([]byte, error) { return nil, nil }
func (*ownNumber) DecodeKeelson([]byte) error     { return nil }

func TestATypeWithAnEncodingOfItsOwnInsideIsNotPlain(t *testing.T) {
	if data, err := Encode(struct{ N []ownNumber }{[]ownNumber{1}}); err == nil {
		t.Errorf("it was stored as %s", data)
	}
}
