package keelsontest_test

import (
	"os"
	"testing"

	"golang.org/x/tools/go/packages"
)

// Users run their tests on their own machines, and this package holds a whole node. Checking its types from source
// finds what the compiler would, in a tenth of the time.
func TestBuildsForWindows(t *testing.T) {
	t.Parallel()
	loaded, err := packages.Load(&packages.Config{
		Context: t.Context(), Env: append(os.Environ(), "GOOS=windows", "GOARCH=amd64", "CGO_ENABLED=0"),
		Mode: packages.NeedImports | packages.NeedDeps | packages.NeedSyntax | packages.NeedTypes,
	}, ".")
	if err != nil || len(loaded) != 1 {
		t.Fatalf("%d packages were loaded: %v", len(loaded), err)
	}
	for p := range packages.Postorder(loaded) {
		for _, err := range p.Errors {
			t.Error(err)
		}
	}
}
