package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheBackupUnitGoesByNumbersAndNotByTheClock(t *testing.T) {
	unit, err := os.ReadFile("keelson-backup.service")
	if err != nil {
		t.Fatal(err)
	}
	backups := t.TempDir()
	expand := strings.NewReplacer("$$", "$", "%%", "%", "/var/backups/keelson", backups, "keelson backup", "mkdir")
	night := "set -e\n"
	for line := range strings.Lines(string(unit)) {
		if command, ok := strings.CutPrefix(line, "ExecStart="); ok {
			night += expand.Replace(command)
		}
	}
	nights := exec.CommandContext(t.Context(), "sh", "-c", "touch notes.txt; mkdir own-20260101T000000Z 20991231T000000Z 20991231T000001Z.unfinished-1\n"+strings.Repeat(night, 15))
	nights.Dir = backups
	if out, err := nights.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	kept, _ := filepath.Glob(filepath.Join(backups, "*Z*"))
	if len(kept) != 15 || !strings.Contains(kept[0], "no000002-") || !strings.Contains(kept[13], "no000015-") {
		t.Errorf("it has kept %q", kept)
	}
}
