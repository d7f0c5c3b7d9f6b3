package conformance

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// The ops edit and travel know a trip as {"done": [leg], "current": leg, "ahead": [leg], "limit": 0}, and a leg as its n, mode, at, rate and
// note. Their type has a fallback for each mode but "road", cuts times, trims notes, and reads a null limit as 0. Their "value" has the
// edits to make. The workflow of travel makes them at each signal and continues as new. In edition 0 it keeps any mode.

// A tripCase is a stored trip and some edits.
type tripCase struct {
	stored string
	edits  []string
	// converted is the field for which a write must be refused. With crowded, the type reads all times as one.
	converted string
	crowded   bool
}

func drawTrip(seed uint64) tripCase {
	dice := rand.New(rand.NewPCG(seed, 0))
	oneOf := func(choices ...string) string { return choices[dice.IntN(len(choices))] }
	c := tripCase{crowded: dice.IntN(5) == 0}
	legs := make([]object, 1+dice.IntN(4))
	for n := range legs {
		at := fmt.Sprintf("2027-01-10T09:00:0%d%s%s", n, oneOf("", ".000", ".5", ".123456789", ".000000001"), oneOf("Z", "+00:00", "+02:00"))
		if c.crowded {
			at = fmt.Sprintf("2027-01-10T09:00:00.12345678%dZ", n+1)
		}
		legs[n] = object{"n": n, "mode": oneOf("road", "unknown"), "at": at, "rate": json.Number(oneOf("5", "1.50", "0.1", "2e-3")), "note": oneOf("", "<é>", "01")}
		if dice.IntN(4) == 0 {
			legs[n]["toll"] = nil
		}
	}
	trip := object{"done": json.RawMessage(oneOf("null", "[]")), "current": legs[0], "ahead": legs[1:]}
	if dice.IntN(2) == 0 {
		trip["limit"] = 7
	}
	switch c.converted = oneOf("mode", "note", "toll", "limit", "", "", "", "", "", ""); c.converted {
	case "limit":
		trip["limit"] = nil
	case "mode", "note", "toll":
		legs[dice.IntN(len(legs))][c.converted] = object{"mode": "ferry", "note": " wet", "toll": 0}[c.converted]
	}
	for range 1 + dice.IntN(3) {
		// To replace a time with one that is read as the same leaves no trace, so crowded trips are not delayed.
		if edit := oneOf("count", "copy", "reverse", "unknown", "advance", "mark", "delay"); edit != "delay" || !c.crowded {
			c.edits = append(c.edits, edit)
		}
	}
	stored, _ := json.MarshalIndent(trip, "", oneOf("", " "))
	c.stored = string(stored)
	return c
}

// A plainTrip holds all that is stored, and is equal for all spellings of that. Its n and its limit must be spelled as whole numbers.
type (
	plainTrip struct {
		Done, Ahead []plainLeg
		Current     plainLeg
		Limit       int
	}
	plainLeg struct {
		N    int
		Mode string
		Note string
		At   exactTime
		Rate exactNumber
	}
	exactTime   string
	exactNumber string
)

// UnmarshalText keeps the spelling of a time that every type cuts, since that must be put back.
func (e *exactTime) UnmarshalText(text []byte) error {
	at, err := time.Parse(time.RFC3339, string(text))
	if *e = exactTime(text); at.Nanosecond()%1000 == 0 {
		*e = exactTime(at.Format(time.RFC3339Nano))
	}
	return err
}

func (e *exactNumber) UnmarshalJSON(data []byte) error {
	var number float64
	err := json.Unmarshal(data, &number)
	*e = exactNumber(fmt.Sprint(number, strings.ContainsAny(string(data), ".e")))
	return err
}

func plainlyEdited(t *testing.T, stored []byte, edits ...string) (trip plainTrip) {
	t.Helper()
	check(t, json.Unmarshal(stored, &trip))
	for _, edit := range edits {
		switch {
		case edit == "count":
			trip.Current.N += 100
		case edit == "copy":
			trip.Done = append(trip.Done, trip.Current)
		case edit == "reverse":
			slices.Reverse(trip.Ahead)
		case edit == "unknown":
			trip.Current.Mode = edit
		case len(trip.Ahead) == 0:
		case edit == "advance":
			trip.Done, trip.Current, trip.Ahead = append(trip.Done, trip.Current), trip.Ahead[0], trip.Ahead[1:]
		case edit == "mark":
			trip.Ahead[0].N += 1000
		case edit == "delay":
			trip.Current.At = trip.Ahead[0].At
		}
	}
	trip.Done, trip.Ahead = append([]plainLeg{}, trip.Done...), append([]plainLeg{}, trip.Ahead...)
	return trip
}

// refusedFor gives the field for which a write must be refused, if there is one. Of several times that are read as one, only those of
// unchanged legs can be put back.
func (c tripCase) refusedFor(t *testing.T) string {
	t.Helper()
	legsOf := func(trip plainTrip) []plainLeg { return slices.Concat(trip.Done, trip.Ahead, []plainLeg{trip.Current}) }
	before, after := legsOf(plainlyEdited(t, []byte(c.stored))), legsOf(plainlyEdited(t, []byte(c.stored), c.edits...))
	isChanged := func(leg plainLeg) bool { return !slices.Contains(before, leg) }
	if c.converted == "" && c.crowded && len(before) > 1 && slices.ContainsFunc(after, isChanged) {
		return ".at"
	}
	return c.converted
}

func observerOf(t *testing.T, c *cluster.Cluster, place object) *keelson.Client {
	observer, err := keelson.Connect(t.Context(), keelson.Options{Addr: c.Nodes[0].Addr, Namespace: place["namespace"].(string)})
	check(t, err)
	t.Cleanup(func() { observer.Close() })
	return observer
}

func TestAnEditThroughATypeIsThatOfThePlainJSONOrIsRefused(t *testing.T) {
	t.Parallel()
	const seeds = 450
	c, raw := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1}), keelson.NewKeys[[]byte]("")
	for sdk := range sdks {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		observer := observerOf(t, c, user.options)
		for seed := range uint64(seeds) {
			trip, way := drawTrip(seed), []string{"transaction", "version", "value"}[seed%3]
			check(t, raw.Put(t.Context(), observer, "trip", []byte(trip.stored)))
			refusal := user.begin(`edit {"key": "trip", "value": %q, "action": %q}`, strings.Join(trip.edits, " "), way).await().Error
			got, err := raw.Get(t.Context(), observer, "trip")
			check(t, err)
			field := trip.refusedFor(t)
			isRight := field == "" && reflect.DeepEqual(plainlyEdited(t, got), plainlyEdited(t, []byte(trip.stored), trip.edits...))
			if why, isRefused := refusal.(object); isRefused {
				isNamed := strings.Contains(why["message"].(string), field+`"`)
				isRight = field != "" && string(got) == trip.stored && why["code"] == "invalid" && isNamed
			}
			if !isRight {
				t.Fatalf("%s, seed %d: %v by %s of %s gave %s, with the error %v", sdk, seed, trip.edits, way, trip.stored, got, refusal)
			}
		}
	}
}

func TestAHigherVersionConvertsWhatALowerHasMadeAndNotWhatACallerHasGiven(t *testing.T) {
	t.Parallel()
	c, raw := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1}), keelson.NewWorkflow[[]byte, string]("travel")
	names := slices.Sorted(maps.Keys(sdks))
	subjects := make([]*subject, len(names))
	for i, sdk := range names {
		subjects[i] = startSubject(t, sdk)
	}
	const trip = `{"done":[],"current":{"n":0,"mode":%q,"at":"2027-01-10T09:00:00Z","rate":1,"note":%q},"ahead":[],"limit":1}`
	for i := range subjects { // Each SDK takes over from another.
		for _, story := range []struct{ mode, note, edits string }{{"road", "", "count barge"}, {"ferry", "", "count"}, {"road", "ferry", "relabel"}} {
			place := newPlace(c)
			older, newer, observer := client{subjects[i], t, place}, client{subjects[(i+1)%len(subjects)], t, place}, observerOf(t, c, place)
			play := func(user client, options, until, mode string) {
				t.Helper()
				defer user.begin(`travel {%s}`, options).stop()
				playText(t, `describe {"run": "r"} ~> `+until, user, user)
				history, err := observer.RunHistory(t.Context(), "r")
				check(t, err)
				if got := plainlyEdited(t, history.Input).Current.Mode; got != mode {
					t.Errorf("after %s, and %s, the mode is %q, want %q", names[i], options, got, mode)
				}
				// The last release's SDKs would check no input that has it.
				if saved, err := json.Marshal(history); err != nil || strings.Contains(string(saved), `"passedOn"`) {
					t.Errorf("after %s the history is %s, with the error %v", names[i], saved, err)
				}
			}
			_, err := raw.Start(t.Context(), observer, "r", fmt.Appendf(nil, trip, story.mode, story.note))
			check(t, err)
			older.begin(`signal {"run": "r", "value": "go"}`).value()
			kept, dropping, isGiven := "barge", "[]", story.mode == "ferry" || story.note == "ferry"
			if isGiven {
				kept, dropping = "ferry", `["current.mode"]`
			}
			play(older, fmt.Sprintf(`"value": %q`, story.edits), `{"generation": 1, "is": "", "open": ["*"]}`, kept)
			older.begin(`signal {"run": "r", "value": "go"}`).value()
			if isGiven {
				play(newer, `"edition": 1, "value": "count"`, `{"generation": 1, "is": "mismatch", "message": "~ferry"}`, kept)
			}
			play(newer, `"edition": 1, "value": "count", "values": `+dropping, `{"generation": 2, "is": "", "open": ["*"]}`, "unknown")
		}
	}
}

type trimmedName string

func (n *trimmedName) UnmarshalText(text []byte) error {
	*n = trimmedName(strings.TrimSpace(string(text)))
	return nil
}

func TestATrimmedWriteRepeatsOneThatWasSentUntrimmed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	ctx, user, once := t.Context(), observerOf(t, c, newPlace(c)), keelson.WriteOptions{IdempotencyKey: "once"}
	check(t, keelson.NewKeys[[]string]("").Put(ctx, user, "k", []string{" Ada "}, once))
	check(t, keelson.NewKeys[[]trimmedName]("").Put(ctx, user, "k", []trimmedName{" Ada "}, once))
	first, err := keelson.NewWorkflow[[]string, int]("order").Start(ctx, user, "r", []string{" Ada "})
	check(t, err)
	again, err := keelson.NewWorkflow[[]trimmedName, int]("order").Start(ctx, user, "r", []trimmedName{" Ada "})
	if check(t, err); again.UID != first.UID {
		t.Errorf("the repeat has started %v beside %v", again, first)
	}
}

type withCents float64

func (c withCents) MarshalJSON() ([]byte, error) { return fmt.Appendf(nil, "%.2f", float64(c)), nil }

func TestAKeyedSwapGivesNoWholeNumberAPoint(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1})
	user := observerOf(t, c, newPlace(c))
	version, err := keelson.NewKeys[[]int]("").Swap(t.Context(), user, "k", 0, []int{120})
	check(t, err)
	_, refusal := keelson.NewKeys[[]withCents]("").Swap(t.Context(), user, "k", version, []withCents{120, 1.5}, keelson.WriteOptions{IdempotencyKey: "once"})
	got, err := keelson.NewKeys[[]byte]("").Get(t.Context(), user, "k")
	if check(t, err); !errors.Is(refusal, keelson.ErrInvalid) || string(got) != "[120]" {
		t.Errorf("the swap has stored %s, with the error %v", got, refusal)
	}
}

func TestATextThatLooksLikeACutTimeIsRefused(t *testing.T) {
	t.Parallel()
	const fixed = `{"done":[],"current":{"n":0,"mode":"road","at":"2027-01-10T09:00:00.123456789+02:00","rate":1,"note":""},"ahead":[],"limit":1}`
	trips := []tripCase{{stored: fixed}}
	for seed := range uint64(150) {
		if trip := drawTrip(seed); trip.converted == "" && !trip.crowded {
			trips = append(trips, trip)
		}
	}
	c, raw := clustertest.Start(t, cluster.Options{Nodes: 1, Partitions: 1}), keelson.NewKeys[[]byte]("")
	for sdk := range sdks {
		user := client{startSubject(t, sdk), t, newPlace(c)}
		observer := observerOf(t, c, user.options)
		for _, trip := range trips {
			check(t, raw.Put(t.Context(), observer, "trip", []byte(trip.stored)))
			edits := strings.Join(slices.Concat(trip.edits, []string{"stamp"}), " ")
			why, isRefused := user.begin(`edit {"key": "trip", "value": %q, "action": "transaction"}`, edits).await().Error.(object)
			got, err := raw.Get(t.Context(), observer, "trip")
			check(t, err)
			want, after := plainlyEdited(t, []byte(trip.stored), trip.edits...), plainlyEdited(t, got)
			at, err := time.Parse(time.RFC3339, string(want.Current.At))
			check(t, err)
			// Every type cuts nanoseconds, and all but Python's an offset.
			_, offset := at.Zone()
			isCut := at.Nanosecond()%1000 != 0 || offset != 0 && sdk != "python"
			var note exactTime
			isStamped := note.UnmarshalText([]byte(after.Current.Note)) == nil && note == want.Current.At
			want.Current.Note = after.Current.Note
			isRight := !isRefused && isStamped && reflect.DeepEqual(after, want)
			if isCut {
				isRight = string(got) == trip.stored && why["code"] == "invalid" && strings.Contains(fmt.Sprint(why["message"]), `current.note"`)
			}
			if !isRight {
				t.Fatalf("%s: %s of %s gave %s, with the error %v", sdk, edits, trip.stored, got, why)
			}
		}
	}
}
