package keelsontest

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/base/textfile"
)

// Replay fails the test unless the worker's code matches each exported history whose file matches a
// pattern, such as "testdata/*.json". It needs no node, and starts no step's code.
//
//	worker := keelson.NewWorker(nil)
//	Booking.Handle(worker, service.book)
//	keelsontest.Replay(t, worker, "testdata/*.json")
func Replay(t testing.TB, worker *keelson.Worker, pattern string) {
	t.Helper()
	files, err := filepath.Glob(pattern)
	if err != nil || len(files) == 0 {
		t.Fatalf("keelsontest: no history matches %q (%v)", pattern, err)
	}
	for _, file := range files {
		if err := replayFile(worker, file); err != nil {
			t.Errorf("%s: %v", file, err)
		}
	}
}

func replayFile(worker *keelson.Worker, file string) error {
	data, err := textfile.Read(file)
	if err != nil {
		return err
	}
	var history keelson.History
	if err := json.Unmarshal(data, &history); err != nil {
		return err
	}
	return worker.Replay(&history)
}
