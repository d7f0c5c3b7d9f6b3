package main

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/fstest"
	"time"
)

func TestTheKnownIssuesAndTheirTestsMatch(t *testing.T) {
	if _, err := list(os.DirFS("../../../..")); err != nil {
		t.Error(err)
	}
}

func TestAnIssueWithoutATestAndATestWithoutAnIssueAreRefused(t *testing.T) {
	const row, test = "| It hangs. | `TestA` |\n", "func TestA(t *testing.T) {}\n"
	for _, c := range []struct{ rows, source, want string }{
		{row, "//go:build open\n" + test, ""},
		{"None is known.\n", test, ""},
		{"| what you see | test |\n|---|---|\n", test, ""},
		{row, test, "no file with the build tag"},
		{"", "//go:build open\n" + test, "is not among"},
		{"| It hangs. | |\n", "", "does not end with a test"},
	} {
		_, err := list(fstest.MapFS{page: {Data: []byte("# Known issues\n" + c.rows)}, "a/a_test.go": {Data: []byte(c.source)}})
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q and %q gave %v, and not %q", c.rows, c.source, err, c.want)
		}
	}
}

func TestEachWayToEndHasItsVerdict(t *testing.T) {
	roomy := bounds{time: 5 * time.Minute, memoryMiB: 1 << 10}
	for name, c := range map[string]struct {
		body  string
		limit bounds
		want  verdict
	}{
		"a failure":   {`t.Fail()`, roomy, failed},
		"a crash":     {`go panic("no"); time.Sleep(time.Hour)`, roomy, failed},
		"a pass":      {``, roomy, passed},
		"a skip":      {`t.Skip()`, roomy, didNotRun},
		"a bad build": {`nothing()`, roomy, didNotRun},
		"a hang":      {`time.Sleep(time.Hour)`, bounds{10 * time.Second, roomy.memoryMiB}, outOfTime},
		"a leak":      {`kept = make([]byte, 128<<20); for i := range kept { kept[i] = 1 }; time.Sleep(time.Hour)`, bounds{roomy.time, 64}, outOfMemory},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if c.want == outOfMemory && runtime.GOOS != "linux" {
				t.Skip("memory is read from /proc")
			}
			dir := t.TempDir()
			source := "//go:build open\n\npackage a\nimport (\"testing\"; \"time\")\nvar _ time.Time\nvar kept []byte\nfunc TestA(t *testing.T) {" + c.body + "}\n"
			if err := errors.Join(
				os.WriteFile(filepath.Join(dir, "go.mod"), []byte("module a\ngo 1.26\n"), 0o644),
				os.WriteFile(filepath.Join(dir, "a_test.go"), []byte(source), 0o644),
			); err != nil {
				t.Fatal(err)
			}
			if got, output := (bug{test: "TestA", dir: dir}).run(t.Context(), c.limit); got != c.want {
				t.Errorf("the verdict is %q, and not %q:\n%s", got, c.want, output)
			}
		})
	}
}
