// Command changed lists the packages whose tests a change can reach: those that it touches, and all that import one of them.
// The change is all that differs from where the branch has left another, whether it is committed or not.
//
//	go run ./tools/changed BRANCH
package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

type goPackage struct {
	ImportPath, Dir                 string
	Deps, TestImports, XTestImports []string
}

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: changed BRANCH")
		os.Exit(2)
	}
	if err := run(os.Args[1]); err != nil {
		fmt.Fprintln(os.Stderr, "changed:", err)
		os.Exit(1)
	}
}

func run(branch string) error {
	edited, err := output("git", "diff", "-z", "--name-only", "--no-renames", "--merge-base", branch, "--")
	if err != nil {
		return err
	}
	added, err := output("git", "ls-files", "-z", "--others", "--exclude-standard")
	if err != nil {
		return err
	}
	packages, err := listPackages()
	if err != nil {
		return err
	}
	for _, importPath := range reached(packages, strings.FieldsFunc(edited+added, func(r rune) bool { return r == 0 })) {
		fmt.Println(importPath)
	}
	return nil
}

func output(program string, args ...string) (string, error) {
	cmd := exec.Command(program, args...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", cmd, err)
	}
	return string(out), nil
}

// listPackages gives the module's, each with its folder's path within that.
func listPackages() (packages []goPackage, _ error) {
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	list, err := output("go", "list", "-json=ImportPath,Dir,Deps,TestImports,XTestImports", "./...")
	for decoder := json.NewDecoder(strings.NewReader(list)); err == nil && decoder.More(); {
		var p goPackage
		if err = decoder.Decode(&p); err == nil {
			p.Dir, err = filepath.Rel(root, p.Dir)
			packages = append(packages, p)
		}
	}
	return packages, err
}

func reached(packages []goPackage, files []string) (importPaths []string) {
	// A change to a package's tests, or to their data, reaches no other.
	tested, changed := map[string]bool{}, map[string]bool{}
	for _, file := range files {
		if owner := ownerOf(packages, file); owner != "" {
			tested[owner] = true
			changed[owner] = changed[owner] || !strings.HasSuffix(file, "_test.go") && !strings.Contains("/"+file, "/testdata/")
		}
	}
	differs := map[string]bool{}
	for _, p := range packages {
		differs[p.ImportPath] = changed[p.ImportPath] || slices.ContainsFunc(p.Deps, func(dep string) bool { return changed[dep] })
	}
	for _, p := range packages {
		imports := slices.Concat([]string{p.ImportPath}, p.TestImports, p.XTestImports)
		if tested[p.ImportPath] || slices.Contains(files, "go.mod") || slices.ContainsFunc(imports, func(path string) bool { return differs[path] }) {
			importPaths = append(importPaths, p.ImportPath)
		}
	}
	return importPaths
}

// ownerOf gives the nearest package above a file, which may embed or read it. The root's has only its own Go files.
func ownerOf(packages []goPackage, file string) string {
	for dir := filepath.Dir(file); dir != "." || filepath.Dir(file) == "." && filepath.Ext(file) == ".go"; dir = filepath.Dir(dir) {
		if i := slices.IndexFunc(packages, func(p goPackage) bool { return p.Dir == dir }); i >= 0 {
			return packages[i].ImportPath
		}
		if dir == "." {
			break
		}
	}
	return ""
}
