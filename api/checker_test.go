package api

import (
	"strings"
	"testing"
)

func TestEveryByteOfANameIsJudgedWhereverItStands(t *testing.T) {
	for at := range 20 {
		before, after := strings.Repeat("~", at), strings.Repeat(" ", 19-at)
		for b := range 256 {
			if name := before + string([]byte{byte(b)}) + after; printable(name) != (' ' <= b && b <= '~') {
				t.Errorf("%q is misjudged", name)
			}
		}
		if !printable(before+"€"+after) || printable(before+"€"+after+"\n") {
			t.Errorf("a name with € at %d is misjudged", at)
		}
	}
}
