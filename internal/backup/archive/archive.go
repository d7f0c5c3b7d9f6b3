// Package archive is a backup as it lies in a folder, and the checks that it is whole.
//
//	partition-N/     a store, with the partition's state at the cut
//	manifest.json    an api.Manifest: the layout, and every such file with its size and SHA-256
//	manifest.sha256  the manifest's own, as sha256sum prints it; written last
//
// Whatever a later format changes, it keeps these two names, the sum, and the manifest's "format".
package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protojson"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/storage/durable"
)

const (
	manifestFile = "manifest.json"
	sumFile      = "manifest.sha256"
)

// ErrDamaged is in every error that blames the backup.
var ErrDamaged = errors.New("the backup is damaged")

// Damaged makes such an error.
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// CopyDir is the folder of a partition's copy in the backup at dir.
func CopyDir(disk vfs.FS, dir string, partition uint32) string {
	return disk.PathJoin(dir, fmt.Sprint("partition-", partition))
}

// Size is that of the copies' files together.
func Size(copies ...*api.Copy) (bytes int64) {
	for _, c := range copies {
		for _, file := range c.Files {
			bytes += file.Size
		}
	}
	return bytes
}

// Seal makes a backup whole, once its copies are there and Described.
func Seal(disk vfs.FS, dir string, manifest *api.Manifest) error {
	line, err := api.EncodeJSON(manifest)
	if err != nil {
		return err
	}
	var text bytes.Buffer
	if err := json.Indent(&text, append(line, '\n'), "", "  "); err != nil {
		return err
	}
	if err := writeFile(disk, disk.PathJoin(dir, manifestFile), text.Bytes()); err != nil {
		return err
	}
	if err := writeFile(disk, disk.PathJoin(dir, sumFile), sumLine(text.Bytes())); err != nil {
		return err
	}
	return durable.SyncDir(disk, dir)
}

func sumLine(manifest []byte) []byte {
	return fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(manifest), manifestFile)
}

// Open gives the manifest of a backup that has nothing but a folder for each of its partitions. It does not Check those.
func Open(disk vfs.FS, dir string) (*api.Manifest, error) {
	names, err := disk.List(dir)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(names, manifestFile) || !slices.Contains(names, sumFile) {
		return nil, Damaged("%s lacks %s or %s, so it is unfinished or no backup at all", dir, manifestFile, sumFile)
	}
	manifest, err := readManifest(disk, dir)
	if err != nil {
		return nil, err
	}
	belongs := []string{manifestFile, sumFile}
	for _, c := range manifest.Copies {
		belongs = append(belongs, disk.PathBase(CopyDir(disk, dir, c.Partition)))
	}
	if err := checkNoOthers(disk, dir, names, belongs); err != nil {
		return nil, err
	}
	return manifest, nil
}

func readManifest(disk vfs.FS, dir string) (*api.Manifest, error) {
	path := disk.PathJoin(dir, manifestFile)
	text, err1 := readFile(disk, path)
	sum, err2 := readFile(disk, disk.PathJoin(dir, sumFile))
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	if !bytes.Equal(sum, sumLine(text)) {
		return nil, Damaged("%s does not match %s", path, sumFile)
	}
	return ParseManifest(path, text)
}

// ParseManifest reads one whose sum is right, and names the path in its errors.
func ParseManifest(path string, text []byte) (*api.Manifest, error) {
	var head struct{ Format uint32 }
	if err := json.Unmarshal(text, &head); err != nil {
		return nil, err
	}
	if err := format.CheckBackup(path, head.Format); err != nil {
		return nil, err
	}
	manifest := new(api.Manifest)
	if err := protojson.Unmarshal(text, manifest); err != nil {
		return nil, fmt.Errorf("%s has something that this program does not know: use the keelson that made it, or a newer one: %w", path, err)
	}
	isOf := func(c *api.Copy, p *api.Partition) bool {
		return c.Partition == p.Id && c.Backup == manifest.Backup && CheckNames(c) == nil
	}
	if !slices.EqualFunc(manifest.Copies, manifest.Layout.GetPartitions(), isOf) {
		return nil, Damaged("%s does not list a copy of each partition", path)
	}
	return manifest, nil
}

// CheckNames is api.CheckFileName for a whole copy.
func CheckNames(c *api.Copy) error {
	for _, file := range c.Files {
		if refusal := api.CheckFileName(file.Name); refusal != nil {
			return refusal
		}
	}
	return nil
}

// Describe makes the files in a copy's folder durable, and lists them. That has been done for the known ones, by name.
func Describe(disk vfs.FS, dir string, known map[string]*api.CopyFile) ([]*api.CopyFile, error) {
	names, err := disk.List(dir)
	if err != nil {
		return nil, err
	}
	files := make([]*api.CopyFile, len(names))
	for i, name := range slices.Sorted(slices.Values(names)) {
		if files[i] = known[name]; files[i] != nil {
			continue
		}
		if files[i], err = describeFile(disk, dir, name, io.Discard); err != nil {
			return nil, err
		}
		if err := syncFile(disk, disk.PathJoin(dir, name)); err != nil {
			return nil, err
		}
	}
	return files, durable.SyncDir(disk, dir)
}

// Tidy leaves only such files in a folder as belong to the copy and are sound, and lists those that it then lacks.
func Tidy(disk vfs.FS, dir string, c *api.Copy) (lacking []*api.CopyFile, err error) {
	names, err := disk.List(dir)
	if err != nil {
		return nil, err
	}
	wanted := map[string]*api.CopyFile{}
	for _, file := range c.Files {
		wanted[file.Name] = file
	}
	// In this order, what a failed sync has left is deleted before its name is needed again.
	for _, name := range slices.Sorted(slices.Values(names)) {
		kept, err := keepIfSound(disk, dir, name, wanted[name])
		if err != nil {
			return nil, err
		}
		if kept {
			delete(wanted, name)
		}
	}
	lacking = slices.DeleteFunc(slices.Clone(c.Files), func(file *api.CopyFile) bool { return wanted[file.Name] == nil })
	return lacking, durable.SyncDir(disk, dir)
}

// keepIfSound makes a file durable if it is the one that is wanted, and otherwise deletes it.
//
// After a failed sync, Linux still gives the data from its cache, and no later sync writes it or fails. So a file is synced
// under a name that no copy has, and gets its own back only after a success. Whatever fails in between, it is not trusted again.
func keepIfSound(disk vfs.FS, dir, name string, want *api.CopyFile) (kept bool, err error) {
	path, unsynced := disk.PathJoin(dir, name), disk.PathJoin(dir, ".unsynced-"+name)
	if want == nil {
		return false, disk.Remove(path)
	}
	got, err := describeFile(disk, dir, name, io.Discard)
	if err != nil {
		return false, err
	}
	if got.Sha256 != want.Sha256 {
		return false, disk.Remove(path)
	}
	if err := disk.Rename(path, unsynced); err != nil {
		return false, err
	}
	if err := syncFile(disk, unsynced); err != nil {
		return false, err
	}
	return true, disk.Rename(unsynced, path)
}

// Check reads a copy's folder, which must hold just its files. All that it reads also goes to read.
func Check(disk vfs.FS, dir string, c *api.Copy, read io.Writer) error {
	names, err := disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return Damaged("%s is missing", dir)
	} else if err != nil {
		return err
	}
	var belongs []string
	for _, file := range c.Files {
		belongs = append(belongs, file.Name)
	}
	if err := checkNoOthers(disk, dir, names, belongs); err != nil {
		return err
	}
	for _, want := range c.Files {
		if err := CheckFile(disk, dir, want, read); err != nil {
			return err
		}
	}
	return nil
}

// CheckFile is Check for one file.
func CheckFile(disk vfs.FS, dir string, want *api.CopyFile, read io.Writer) error {
	path := disk.PathJoin(dir, want.Name)
	switch got, err := describeFile(disk, dir, want.Name, read); {
	case errors.Is(err, fs.ErrNotExist):
		return Damaged("%s is missing", path)
	case err != nil:
		return err
	case got.Size != want.Size:
		return Damaged("%s has %d bytes, and should have %d", path, got.Size, want.Size)
	case got.Sha256 != want.Sha256:
		return Damaged("%s does not match its checksum", path)
	}
	return nil
}

// checkNoOthers refuses a folder that has names which do not belong there.
func checkNoOthers(disk vfs.FS, dir string, names, belongs []string) error {
	slices.Sort(belongs)
	for _, name := range names {
		if _, found := slices.BinarySearch(belongs, name); !found {
			return Damaged("%s is not part of it", disk.PathJoin(dir, name))
		}
	}
	return nil
}

func describeFile(disk vfs.FS, dir, name string, read io.Writer) (*api.CopyFile, error) {
	file, err := disk.Open(disk.PathJoin(dir, name))
	if err != nil {
		return nil, err
	}
	sum := sha256.New()
	size, err := io.Copy(io.MultiWriter(sum, read), file)
	return &api.CopyFile{Name: name, Size: size, Sha256: hex.EncodeToString(sum.Sum(nil))}, errors.Join(err, file.Close())
}

func readFile(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

func writeFile(disk vfs.FS, path string, data []byte) error {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(bytes.Clone(data)) // a vfs.File may change what it is given
	return errors.Join(err, file.Sync(), file.Close())
}

func syncFile(disk vfs.FS, path string) error {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
