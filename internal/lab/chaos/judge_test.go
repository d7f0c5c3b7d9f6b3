package chaos

import (
	"io"
	"strings"
	"testing"
)

func TestARecordWithoutWorkDoesNotPass(t *testing.T) {
	if err := Judge(io.Discard, nil); err == nil || !strings.Contains(err.Error(), "too little work") {
		t.Errorf("the verdict on an empty record is %v", err)
	}
}
