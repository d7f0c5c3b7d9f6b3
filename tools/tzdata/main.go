// Command tzdata rewrites zoneinfo.zip from the zones in the folder $TZDIR, or from the machine's. Its comment is the IANA's version.
package main

import (
	"archive/zip"
	"bytes"
	"cmp"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

func main() {
	if err := generate(cmp.Or(os.Getenv("TZDIR"), "/usr/share/zoneinfo"), "zoneinfo.zip"); err != nil {
		log.Fatal(err)
	}
}

func generate(folder, target string) error {
	source, err := os.ReadFile(filepath.Join(folder, "tzdata.zi"))
	if err != nil {
		return err
	}
	var version string
	if _, err := fmt.Sscanf(string(source), "# version %s", &version); err != nil {
		return fmt.Errorf("the version of tzdata.zi: %w", err)
	}
	old, err := zip.OpenReader(target)
	if err != nil {
		return err
	}
	defer old.Close()
	if version < old.Comment {
		return fmt.Errorf("%s has %s, which is older than %s: update the package tzdata", folder, version, old.Comment)
	}
	// The folder also has files that are no zones of the IANA, such as localtime.
	var names []string
	for _, found := range regexp.MustCompile(`(?m)^(?:Z|L \S+) (\S+)`).FindAllSubmatch(source, -1) {
		names = append(names, string(found[1]))
	}
	slices.Sort(names)
	data, err := pack(folder, names, version)
	if err != nil {
		return err
	}
	return os.WriteFile(target, data, 0o644)
}

func pack(folder string, names []string, version string) ([]byte, error) {
	var packed bytes.Buffer
	files := zip.NewWriter(&packed)
	if err := files.SetComment(version); err != nil {
		return nil, err
	}
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join(folder, name))
		if err != nil {
			return nil, err
		}
		file, err := files.Create(name)
		if err != nil {
			return nil, err
		}
		if _, err := file.Write(data); err != nil {
			return nil, err
		}
	}
	err := files.Close()
	return packed.Bytes(), err
}
