package resources

import (
	"strings"
	"testing"
)

func TestALogsSizeIsCheckedAndARefusalGivesTheLimits(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]LogSize{
		"128MiB": 128 << 20, "1MiB": 1 << 20, "16GiB": 16 << 30, "": 0, "0": 0, "128": 0, "-1GiB": 0, "1,5GiB": 0, "2PiB": 0, "all": 0,
	} {
		var got LogSize
		if err := got.Set(text); got != want || (err == nil) != (want != 0) || err != nil && !strings.Contains(err.Error(), "from 1.0 MiB to 1.0 PiB") {
			t.Errorf("%q is %d, want %d: %v", text, got, want, err)
		}
	}
}
