package rpc

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestAJSONBodyMayBeginWithAByteOrderMark(t *testing.T) {
	t.Parallel()
	var get api.Get
	if err := strictJSON("json").Unmarshal([]byte("\ufeff{\"key\": \"seat\"}\r\n"), &get); err != nil || get.Key != "seat" {
		t.Errorf("the key is %q: %v", get.Key, err)
	}
	if err := strictJSON("json").Unmarshal([]byte("\ufeff{\"key\": \"se\xffat\"}"), &get); err == nil {
		t.Errorf("a key that is not UTF-8 was taken for %q", get.Key)
	}
}
