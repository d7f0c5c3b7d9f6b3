package process

import (
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAProcessRunsOnlyOnItsCores(t *testing.T) {
	all := OwnCores()
	p := &Process{Name: "sleep", Log: filepath.Join(t.TempDir(), "log"), Cores: all[len(all)-1:]}
	if err := p.Start("sleep", "600"); err != nil {
		t.Fatal(err)
	}
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(p.life.Pid, &set); err != nil || set.Count() != 1 || !set.IsSet(p.Cores[0]) {
		t.Errorf("it has %d cores, and was given %v: %v", set.Count(), p.Cores, err)
	}
	if err := p.Kill(); err != nil || len(OwnCores()) != len(all) {
		t.Errorf("its parent has the cores %v, and had %v: %v", OwnCores(), all, err)
	}
}
