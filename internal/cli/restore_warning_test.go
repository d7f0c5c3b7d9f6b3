package cli

import (
	"strings"
	"testing"

	"keelson.dev/keelson/internal/base/format"
)

func TestARestorePromisesSuspendedTokensOnlyOfNodesThatSuspendThem(t *testing.T) {
	for founded, want := range map[uint32]string{format.Oldest: "work again", 9: "work again", 12: "are refused", format.Newest: "are refused"} {
		if warning := restoreWarning(founded); !strings.Contains(warning, want) {
			t.Errorf("format %d: %s", founded, warning)
		}
	}
}
