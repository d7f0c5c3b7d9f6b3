package driver

import (
	"encoding/json"
	"errors"
	"os"
	"testing"
)

func TestVectorsOfCursors(t *testing.T) {
	var vectors struct {
		Cursors []struct {
			Cluster, Namespace, Key, Cursor string
			Position                        uint64
		}
	}
	text, err := os.ReadFile("../../../sdk/conformance/testdata/vectors.json")
	if err = errors.Join(err, json.Unmarshal(text, &vectors)); err != nil || len(vectors.Cursors) == 0 {
		t.Fatalf("there are no vectors of cursors: %v", err)
	}
	for _, v := range vectors.Cursors {
		w := &Watch{namespace: v.Namespace, key: v.Key}
		w.positions = map[span]uint64{w.span(): v.Position}
		if got := w.cursorIn(v.Cluster); got != v.Cursor {
			t.Errorf("the cursor of %+q is %s, want %s", v.Key, got, v.Cursor)
		}
	}
}
