package codec

import (
	"cmp"
	"fmt"
	"reflect"
	"testing"
	"time"
)

func FuzzAPlainTypeIsReadLikeAnyOther(f *testing.F) {
	type Inner struct{ N, n, Ab int8 }
	type plain struct {
		*Inner
		AB, Text string
		Quoted   int   `json:"q,string"`
		List     []int `json:",string"`
		Bytes    []byte
		Pair     [2]uint8
		At       time.Time
		Span     time.Duration
		ByNumber map[int]*float32
		Next     *plain
	}
	if !planOf(reflect.TypeFor[plain]()).plain {
		f.Fatal("the type is not plain")
	}
	for _, seed := range []string{
		`{"N":1,"text":"a","q":"7","Bytes":"YQ==","Pair":[1,2],"At":"2027-01-08T1:00:00+01:00","Span":5,"ByNumber":{"1":0.5,"2":null}}`,
		`{"ab":1,"AB":"x"}`, `{"List":[1]}`, `{"Bytes":[1]}`, `{"Next":{"N":1},"Next":{"Text":"b"}}`, `{"N":300,"Text":"c"}`,
		`{"At":null}`, `{"q":"null"}`, `{"Text":"\ud800"}`, `{"Pair":[1]}`, `{"N":1} x`, `{"N":1,"other":[}`, `null`, ``,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want plain
		gotErr, wantErr := decodeJSON(data, &got), unmarshalJSON(data, &want)
		if wantErr != nil && fmt.Sprint(gotErr) != wantErr.Error() {
			t.Errorf("got the error %v, want %v", gotErr, wantErr)
		}
		if wantErr = cmp.Or(wantErr, checkNulls(reflect.TypeFor[plain](), data)); (gotErr == nil) != (wantErr == nil) || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v, %v", got, gotErr, want, wantErr)
		}
	})
}
