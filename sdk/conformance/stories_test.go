package conformance

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

// A story has a paragraph for each request. Lines that begin with # are comments, and indented ones go on from the last.
//
//	OP [ARGUMENTS] -> ANSWER     The answer must fit. Without "->", it must be no error.
//	OP [ARGUMENTS] ~> ANSWER     The request is repeated until the answer fits.
//	other OP ...                 The other subject is asked.
//	meanwhile OP ...             The story goes on without the answer.
//	work [ARGUMENTS]             The other subject runs a worker, in place of the last.
//	own work [ARGUMENTS]         The subject that is asked all else does so.
//	event NAME                   The worker must come to tell of this.
//
// An answer is JSON, after "error" for an error and after "any order" for such a list. An object may have more fields than are
// named. The string "*" fits anything, "~text" any string with that text in it, and "$name" stands for the first value it meets.
var paragraph = regexp.MustCompile(`^(other )?(.*?)(?: ([-~])> (.*))?$`)

func TestStories(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Partitions: 3})
	stories, _ := filepath.Glob("testdata/stories/*")
	if len(stories) == 0 {
		t.Fatal("there are no stories")
	}
	subjects := map[string]*subject{}
	for sdk := range sdks {
		subjects[sdk] = startSubject(t, sdk)
	}
	// A lost answer ends a thin link only if that has no worker. So Python's workers get a process apart, and its client must do the retries.
	workers := maps.Clone(subjects)
	workers["python"] = startSubject(t, "python")
	var plays all
	defer plays.Wait()
	for _, story := range stories {
		for sdk, own := range subjects {
			for otherSDK, other := range subjects {
				if !isPair(sdk, otherSDK) && filepath.Base(story) != "steps" && !strings.Contains(readStory(t, story), "\nother ") {
					continue
				}
				plays.run(t, fmt.Sprintf("%s/%s+%s", filepath.Base(story), sdk, otherSDK), func(t *testing.T) {
					place := newPlace(c)
					defer closeAll(client{own, t, place}, client{other, t, place})
					play(t, story, client{own, t, place}, client{other, t, place})
				})
			}
			plays.run(t, fmt.Sprintf("%s/%s/lossy", filepath.Base(story), sdk), func(t *testing.T) {
				var replies firstReplies
				place := with(newPlace(c), "addr", startProxy(t, c.Nodes[0].Addr, replies.lose).addr)
				defer closeAll(client{own, t, place})
				if play(t, story, client{own, t, place}, client{workers[sdk], t, place}); replies.lost.Load() == 0 {
					t.Error("no reply was lost")
				}
			})
		}
	}
}

func play(t *testing.T, file string, own, other client) { playText(t, readStory(t, file), own, other) }

// readStory gives each paragraph one line.
func readStory(t *testing.T, file string) string {
	text, err := os.ReadFile(file)
	check(t, err)
	return regexp.MustCompile(`\n[ \t]+`).ReplaceAllString(string(text), " ")
}

func playText(t *testing.T, story string, own, other client) {
	var worker call
	rest := func() {
		if worker.id != 0 {
			worker.stop()
			worker = call{}
		}
	}
	known := captures{}
	for text := range strings.Lines(story) {
		parts := paragraph.FindStringSubmatch(strings.TrimSpace(text))
		asked, request, repeat, expected := own, known.fill(parts[2]), parts[3] == "~", cmp.Or(parts[4], `"*"`)
		if parts[1] != "" {
			asked = other
		}
		switch op, event, _ := strings.Cut(request, " "); op {
		case "", "#":
		case "work":
			rest()
			worker = other.begin("%s", request)
		case "own":
			rest()
			worker = own.begin("%s", strings.TrimPrefix(request, "own "))
		case "meanwhile":
			asked.begin("%s", event)
		case "event":
			worker.awaitEvent(event)
		default:
			eventually(t, text, func() bool {
				answer := asked.begin("%s", request).await()
				fits := known.fit(t, expected, answer)
				if !fits && !repeat {
					t.Fatalf("%s\n gave %v, error %v\n want %s", request, answer.Value, answer.Error, expected)
				}
				return fits
			})
		}
	}
	rest()
}

// captures are the values that "$name" stands for.
type captures map[string]any

func (known captures) fill(request string) string {
	return regexp.MustCompile(`"\$\w+"`).ReplaceAllStringFunc(request, func(name string) string {
		value, _ := json.Marshal(known[strings.Trim(name, `"`)])
		return string(value)
	})
}

func (known captures) fit(t *testing.T, expected string, answer line) bool {
	if refusal, ok := strings.CutPrefix(expected, "error "); ok {
		return known.match(parse(t, refusal), answer.Error)
	}
	expected, anyOrder := strings.CutPrefix(expected, "any order ")
	want := parse(t, expected)
	if got, ok := answer.Value.([]any); ok && anyOrder {
		for _, list := range [][]any{got, want.([]any)} {
			slices.SortFunc(list, func(a, b any) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
		}
	}
	return answer.Error == nil && known.match(want, answer.Value)
}

func (known captures) match(want, got any) bool {
	switch want := want.(type) {
	case object:
		got, ok := got.(object)
		for name := range want {
			ok = ok && known.match(want[name], got[name])
		}
		return ok
	case []any:
		got, ok := got.([]any)
		return ok && slices.EqualFunc(want, got, known.match)
	case string:
		if _, ok := known[want]; !ok && strings.HasPrefix(want, "$") {
			known[want] = got
		}
		if value, ok := known[want]; ok {
			return value == got
		}
		if part, ok := strings.CutPrefix(want, "~"); ok {
			return strings.Contains(fmt.Sprint(got), part)
		}
	}
	return want == "*" || want == got
}
