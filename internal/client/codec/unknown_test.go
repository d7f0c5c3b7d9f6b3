package codec

import (
	"reflect"
	"testing"
)

func FuzzKeepUnknown(f *testing.F) {
	type account struct {
		Points int
		Legs   []struct{ To string }
		Home   struct{ City string }
	}
	f.Add([]byte(`{"Points":1,"Home":{"City":"a\\\":{","Zip":7},"Legs":[{"To":"b","Toll":0}],"Frozen":true}`))
	f.Fuzz(func(t *testing.T, stored []byte) {
		decoded, err := Decode[account](stored)
		written, _ := Encode(decoded)
		kept, lost, refusal := KeepUnknown[account](stored, written, FieldSet{}, nil)
		if err != nil || refusal != nil || lost != "" {
			return
		}
		if back, err := Decode[account](kept); err != nil || !reflect.DeepEqual(back, decoded) {
			t.Errorf("%s has become %s: %v", stored, kept, err)
		}
		if part := lostPart(reflect.TypeFor[account](), valueRoot, stored, kept, FieldSet{}); part != "" {
			t.Errorf("%s has lost %s", stored, part)
		}
	})
}
