// Package durable changes folders so that the change survives a power cut.
package durable

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDir makes the names in a folder durable. Syncing a file does that only for its contents.
func SyncDir(fs vfs.FS, dir string) error {
	folder, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// MakeDir creates dir, with any parents that are missing. It leaves one that exists alone.
func MakeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(dir); err == nil || parent == dir {
		return nil
	}
	if err := MakeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// Rename moves a file or a folder, and syncs both the folder that it enters and the one that it leaves.
func Rename(fs vfs.FS, from, to string) error {
	if err := fs.Rename(from, to); err != nil {
		return err
	}
	return errors.Join(SyncDir(fs, fs.PathDir(to)), SyncDir(fs, fs.PathDir(from)))
}

// WriteFile replaces a file, or creates it. After a power cut it has either all of the new data or all of the old.
func WriteFile(fs vfs.FS, path string, data []byte) error {
	draft := path + ".new"
	file, err := fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(draft, path); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

// Rewrite makes a file durable even if an earlier sync of it has failed. Linux then keeps the pages
// in its cache but calls them clean, so they must be written again before a sync has any effect.
func Rewrite(fs vfs.FS, path string) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = io.Copy(io.NewOffsetWriter(file, 0), io.NewSectionReader(file, 0, info.Size()))
	}
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
