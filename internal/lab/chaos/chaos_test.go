package chaos

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

func TestARecordWithoutWorkDoesNotPass(t *testing.T) {
	if err := Judge(io.Discard, nil); err == nil || !strings.Contains(err.Error(), "too little work") {
		t.Errorf("the verdict on an empty record is %v", err)
	}
}

func TestReplicasThatDisagreeFailTheRun(t *testing.T) {
	log := filepath.Join(t.TempDir(), "node.log")
	nodes := []*cluster.Node{{Process: &process.Process{Log: log}}}
	for line, fails := range map[string]bool{`level=ERROR msg="replicas disagree"`: true, `level=ERROR msg="replica stopped"`: false} {
		if err := os.WriteFile(log, []byte(line+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := CheckLogs(nodes); (err != nil) != fails {
			t.Errorf("%s gives %v", line, err)
		}
	}
}
