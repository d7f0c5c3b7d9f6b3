package codec

import "testing"

func TestJSONMayBeginWithAByteOrderMark(t *testing.T) {
	type order struct {
		City string `json:"city"`
	}
	stored := []byte("\ufeff" + `{"city":"Leeds","zip":"LS1"}` + "\r\n")
	if got, err := Decode[order](stored); err != nil || got.City != "Leeds" {
		t.Errorf("it is read as %v: %v", got, err)
	}
	written := []byte(`{"city":"York"}`)
	if kept, lost := keepUnknown[order](stored, written, FieldSet{}); string(kept) != `{"city":"York","zip":"LS1"}` {
		t.Errorf("a put writes %s, and loses %q", kept, lost)
	}
	if pathOfLoss(UnreadInput[order](stored, FieldSet{})) == "" {
		t.Error("a next input may drop its unknown field")
	}
	if text, _ := Decode[string](stored); text != string(stored) {
		t.Errorf("as a text it is %q", text)
	}
}
