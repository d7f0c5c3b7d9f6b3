package format_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// The saved data of this format and later ones has runs on the shelf, and an archive.
const shelfSince = 13

// savedSleepers are enough for a flush to give them a segment.
const savedSleepers = 64

func sleeper(i int) (id, input string) {
	return fmt.Sprint(there, "/sleeper-", i), strings.Repeat(fmt.Sprint(i, " "), 200)
}

func (s *script) sleepers() {
	for i := range savedSleepers {
		id, input := sleeper(i)
		s.do(`start {run_id: %q workflow: "other" input: %q delay_ms: %d}`, id, input, api.MaxDuration.Milliseconds())
	}
}

func checkSleepers(t *testing.T, d *driver.Driver) {
	t.Helper()
	for i := range savedSleepers {
		id, input := sleeper(i)
		q := new(api.Query)
		parse(t, fmt.Sprintf(`namespace: %q history {run_id: %q}`, namespace, id), q)
		reply, err := d.Ask(t.Context(), q)
		if check(t, err); string(reply.GetHistory().Input) != input {
			t.Errorf("%s has the input %q", id, reply.GetHistory().Input)
		}
	}
}

// A store hides the keys of its shelf, so Pebble is asked for them.
func TestSavedBackupsHaveRunsOnTheShelf(t *testing.T) {
	eachFormat(t, func(t *testing.T, f uint32, dir string) {
		shelved := 0
		for _, id := range []int{parent, child} {
			db, err := pebble.Open(filepath.Join(dir, "backup", fmt.Sprint("partition-", id)), &pebble.Options{ReadOnly: true})
			check(t, err)
			rows, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{0xFF, 't', 0xFF}, UpperBound: []byte{0xFF, 'u'}})
			check(t, err)
			for more := rows.First(); more; more = rows.Next() {
				shelved++
			}
			check(t, rows.Close(), db.Close())
		}
		if (shelved >= savedSleepers) != (f >= shelfSince) {
			t.Errorf("%d rows are on the shelf", shelved)
		}
	})
}
