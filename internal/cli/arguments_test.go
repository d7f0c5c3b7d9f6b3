package cli

import (
	"strings"
	"testing"
)

func TestANegativeAgeIsRefused(t *testing.T) {
	t.Parallel()
	if _, err := parseTime("-5m"); err == nil || !strings.HasSuffix(err.Error(), "give 5m") {
		t.Errorf("the error is %v", err)
	}
}
