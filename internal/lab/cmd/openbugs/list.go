package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	tag  = "open"
	page = "docs/known-issues.md"
)

var (
	// A row of the known issues says what a user sees, and ends with its test.
	rowPattern  = regexp.MustCompile("^\\| .+ \\| `(Test\\w+)` \\|$")
	testPattern = regexp.MustCompile(`(?m)^func (Test\w+)\(\w+ \*testing\.T\)`)
)

type bug struct{ test, dir string }

// list reads the known issues, and finds their tests. It fails if either is without the other. There may be none.
func list(root fs.FS) (bugs []bug, err error) {
	if bugs, err = knownIssues(root); err != nil {
		return nil, err
	}
	var problems []error
	err = fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "node_modules" || entry.Name() == ".git" && entry.IsDir():
			return fs.SkipDir
		case !strings.HasSuffix(name, "_test.go"):
			return nil
		}
		source, err := fs.ReadFile(root, name)
		if err != nil || !bytes.HasPrefix(source, []byte("//go:build "+tag)) {
			return err
		}
		for _, match := range testPattern.FindAllSubmatch(source, -1) {
			if i := slices.IndexFunc(bugs, func(b bug) bool { return b.test == string(match[1]) }); i >= 0 {
				bugs[i].dir = path.Dir(name)
			} else {
				problems = append(problems, fmt.Errorf("%s in %s is not among the known issues of %s", match[1], name, page))
			}
		}
		return nil
	})
	for _, b := range bugs {
		if b.dir == "" {
			problems = append(problems, fmt.Errorf("a known issue names %s, and no file with the build tag %q has that", b.test, tag))
		}
	}
	return bugs, errors.Join(append(problems, err)...)
}

func knownIssues(root fs.FS) (bugs []bug, err error) {
	text, err := fs.ReadFile(root, page)
	if err != nil {
		return nil, err
	}
	for line := range strings.SplitSeq(string(text), "\n") {
		if match := rowPattern.FindStringSubmatch(line); match != nil {
			bugs = append(bugs, bug{test: match[1]})
		} else if strings.HasPrefix(line, "| ") && !strings.HasPrefix(line, "| what you see |") {
			return nil, fmt.Errorf("this known issue does not end with a test: %s", line)
		}
	}
	return bugs, nil
}
