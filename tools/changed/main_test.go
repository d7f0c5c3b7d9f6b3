package main

import (
	"strings"
	"testing"
)

func TestAChangeReachesThePackagesThatImportIt(t *testing.T) {
	packages := []goPackage{
		{ImportPath: "root", Dir: ".", Deps: []string{"api"}},
		{ImportPath: "api", Dir: "api"},
		{ImportPath: "view", Dir: "core/view", Deps: []string{"api"}},
		{ImportPath: "node", Dir: "node", Deps: []string{"api", "view"}},
		{ImportPath: "trials", Dir: "trials", XTestImports: []string{"node"}},
		{ImportPath: "docs", Dir: "docs", TestImports: []string{"root"}},
	}
	for files, want := range map[string]string{
		"":                           "",
		"README.md journal/a.md":     "",
		"core/view/a.go":             "view node trials",
		"core/view/a_test.go":        "view",
		"core/view/testdata/a.go":    "view",
		"node/static/page.html":      "node trials",
		"client.go docs/guides/a.md": "root docs",
		"api/a.go api/a_test.go":     "root api view node trials docs",
		"go.mod":                     "root api view node trials docs",
	} {
		if got := strings.Join(reached(packages, strings.Fields(files)), " "); got != want {
			t.Errorf("%q reaches %q, want %q", files, got, want)
		}
	}
}
