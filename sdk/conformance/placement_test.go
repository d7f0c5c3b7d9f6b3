package conformance

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
)

var (
	runName  = regexp.MustCompile(`"run": "([^"]+)"`)
	dataName = regexp.MustCompile(`("key": "|(?:"append",|append|read) \{?"name": ")([^"]+)`)
	// firstOperation matches a commit up to the name of the data that it uses first.
	firstOperation = regexp.MustCompile(`("op": "commit",[^\[\]]*"steps": \[ ?)(\{"op": "\w+", "(?:key|name)": "([^"]+))`)
)

func TestAStepEndsTheSameWayWhereverItsDataIs(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Partitions: 16})
	layout := c.NewestLayout(t.Context())
	files, _ := filepath.Glob("testdata/stories/*")
	files = slices.DeleteFunc(files, func(file string) bool { return !firstOperation.MatchString(readStory(t, file)) })
	if len(files) == 0 {
		t.Fatal("no story has a commit")
	}
	files = append(files, "testdata/over-limits")
	eachSDK(t, func(t *testing.T, sdk string) {
		s := startSubject(t, sdk)
		for _, mode := range []string{"as written", "elsewhere", "busy", "elsewhere,busy"} {
			var plays all
			for _, file := range files {
				plays.run(t, filepath.Base(file)+"/"+mode, func(t *testing.T) {
					story, place := readStory(t, file), newPlace(c)
					if strings.Contains(mode, "elsewhere") {
						story = moveData(t, layout, place["namespace"].(string), story)
					}
					if strings.Contains(mode, "busy") {
						story = readBusyKeys(t, story, place)
					}
					defer closeAll(client{s, t, place})
					playText(t, story, client{s, t, place}, client{s, t, place})
				})
			}
			plays.Wait()
		}
	})
}

// moveData gives all of a story's keys and streams routes in partitions that have none of its runs.
func moveData(t *testing.T, layout *api.Layout, namespace, story string) string {
	owner := func(name string) *api.Partition { return layout.Owner(api.NameSlot(namespace, name)) }
	homes := map[*api.Partition]bool{}
	for _, run := range runName.FindAllStringSubmatch(story, -1) {
		homes[owner(run[1])] = true
	}
	if len(homes) == len(layout.DataPartitions()) {
		t.Fatal("every partition has one of the story's runs")
	}
	return dataName.ReplaceAllStringFunc(story, func(match string) string {
		parts := dataName.FindStringSubmatch(match)
		for i := 0; ; i++ {
			if name := fmt.Sprintf("{%s-%d}%s", api.Route(parts[2]), i, parts[2]); !homes[owner(name)] {
				return parts[1] + name
			}
		}
	})
}

// readBusyKeys has each commit begin with a swap of a key on its data's route, which another client swaps without rest until the test ends.
func readBusyKeys(t *testing.T, story string, place object) string {
	busy := map[string]bool{}
	story = firstOperation.ReplaceAllStringFunc(story, func(match string) string {
		parts := firstOperation.FindStringSubmatch(match)
		key := "{" + api.Route(parts[3]) + "}/busy"
		busy[key] = true
		return fmt.Sprintf(`%s{"op": "swap", "key": %q, "catch": true}, %s`, parts[1], key, parts[2])
	})

	rival, err := keelson.Connect(t.Context(), keelson.Options{Addr: place["addr"].(string), Namespace: place["namespace"].(string)})
	check(t, err)
	var swappers sync.WaitGroup
	t.Cleanup(func() {
		swappers.Wait()
		check(t, rival.Close())
	})
	numbers := keelson.NewCounters("")
	for key := range busy {
		check(t, numbers.Put(t.Context(), rival, key, 0))
		for range 3 {
			swappers.Go(func() {
				for t.Context().Err() == nil {
					err := rival.Transact(t.Context(), func(tx *keelson.Tx) error {
						n, err := numbers.GetTx(tx, key)
						if err != nil {
							return err
						}
						return numbers.PutTx(tx, key, n+1)
					})
					if err != nil && context.Cause(t.Context()) == nil {
						t.Logf("the rival for %s: %v", key, err)
					}
				}
			})
		}
	}
	return story
}
