package folder

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"time"

	"keelson.dev/keelson/internal/storage/durable"
)

const archivesFile = "archives"

// Archives gives what SaveArchives has saved, if anything.
func (f Folder) Archives() (until map[uint64]time.Time, _ error) {
	file, err := f.FS.Open(f.path(archivesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(data, &until)
	return until, err
}

// SaveArchives notes until when log is kept for each archive.
func (f Folder) SaveArchives(until map[uint64]time.Time) error {
	data, err := json.Marshal(until)
	if err != nil {
		return err
	}
	return durable.WriteFile(f.FS, f.path(archivesFile), data)
}
