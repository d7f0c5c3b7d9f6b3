package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// aNight is the unit's commands, with a folder and a program of the test's own.
func aNight(t *testing.T, backups, program string) string {
	unit, err := os.ReadFile("keelson-backup.service")
	if err != nil {
		t.Fatal(err)
	}
	expand := strings.NewReplacer("$$", "$", "%%", "%", "/var/backups/keelson", backups, "keelson backup", program)
	night := "set -e\n"
	for line := range strings.Lines(string(unit)) {
		if command, ok := strings.CutPrefix(line, "ExecStart="); ok {
			night += expand.Replace(command)
		}
	}
	return night
}

func TestTheBackupUnitLeavesTheFoldersAloneIfItHasAStore(t *testing.T) {
	night := exec.CommandContext(t.Context(), "sh", "-c", aNight(t, filepath.Join(t.TempDir(), "absent"), "echo"))
	night.Env = append(os.Environ(), "BACKUP_STORE=s3://backups/prod")
	if out, err := night.CombinedOutput(); err != nil || string(out) != "s3://backups/prod --keep 14\n" {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestTheBackupUnitGoesByNumbersAndNotByTheClock(t *testing.T) {
	backups := t.TempDir()
	night := aNight(t, backups, "mkdir")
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
