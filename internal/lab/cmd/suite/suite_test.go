package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestEveryKindOfFailureFailsTheSuite(t *testing.T) {
	const sound = `func TestSound(*testing.T) {}; func TestLeftOut(t *testing.T) { t.Fail() }; func TestSkips(t *testing.T) { t.Skip() };`
	for name, c := range map[string]struct{ source, want string }{
		"none":    {``, "1 passed, 0 failed, 1 skipped"},
		"failure": {`func TestZ(t *testing.T) { t.Fail() }`, "1 passed, 1 failed, 1 skipped"},
		"exit":    {`func TestZ(*testing.T) { os.Exit(0) }`, "1 passed, 1 failed, 1 skipped"},
		"crash":   {`func TestZ(*testing.T) { os.Exit(3) }`, "1 passed, 1 failed, 1 skipped"},
		"build":   {`func`, "0 passed, 1 failed, 0 skipped"},
	} {
		for _, folder := range []string{"whole", spread[1]} {
			t.Run(name+" in "+folder, func(t *testing.T) {
				t.Parallel()
				dir := t.TempDir()
				source := `package p; import ("os"; "testing"); var _ = os.Args;` + sound + c.source
				for file, text := range map[string]string{"go.mod": "module p", "p_test.go": source} {
					if err := os.WriteFile(filepath.Join(dir, file), []byte(text), 0o600); err != nil {
						t.Fatal(err)
					}
				}
				var out strings.Builder
				s := suite{skip: "LeftOut", report: report{out: &out}}
				s.test(testPackage{folder, dir}, filepath.Join(dir, "p.test"), 2)
				if err := s.report.close(); (err == nil) != (name == "none") || !strings.Contains(out.String(), c.want) {
					t.Errorf("got %v, and want %q in:\n%s", err, c.want, &out)
				}
			})
		}
	}
}

func TestAFailedTestsOwnLinesFollowItsVerdict(t *testing.T) {
	got := withoutPassed(`=== RUN   TestA
=== CONT  TestA/part
    a_test.go:1: the reason
=== NAME  TestB
    b_test.go:1: noise
WARNING: DATA RACE
--- PASS: TestB (1.00s)
--- FAIL: TestA (2.00s)
=== RUN   TestC
    c_test.go:1: last words
panic: no more
`)
	const want = "--- FAIL: TestA (2.00s)\n    a_test.go:1: the reason\n\nWARNING: DATA RACE\npanic: no more\nTestC\n    c_test.go:1: last words\n"
	if got != want {
		t.Errorf("got\n%s", got)
	}
}
