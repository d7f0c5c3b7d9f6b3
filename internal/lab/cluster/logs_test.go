package cluster

import (
	"os"
	"path/filepath"
	"testing"

	"keelson.dev/keelson/internal/lab/cluster/process"
)

func TestReplicasThatDisagreeFailTheRun(t *testing.T) {
	log := filepath.Join(t.TempDir(), "node.log")
	nodes := []*Node{{Process: &process.Process{Log: log}}}
	for line, fails := range map[string]bool{`level=ERROR msg="replicas disagree"`: true, `level=ERROR msg="replica stopped"`: false} {
		if err := os.WriteFile(log, []byte(line+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := CheckLogs(nodes); (err != nil) != fails {
			t.Errorf("%s gives %v", line, err)
		}
	}
}
