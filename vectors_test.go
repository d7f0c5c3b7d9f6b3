package keelson

import (
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"keelson.dev/keelson/api"
)

// vectors reads a list of the examples that every SDK must compute alike.
func vectors[T any](t *testing.T, name string) (list []T) {
	t.Helper()
	var all map[string]json.RawMessage
	text, err := os.ReadFile("sdk/conformance/testdata/vectors.json")
	if err = errors.Join(err, json.Unmarshal(text, &all), json.Unmarshal(all[name], &list)); err != nil || len(list) == 0 {
		t.Fatalf("there are no vectors of %s: %v", name, err)
	}
	return list
}

func TestVectorsOfSlots(t *testing.T) {
	for _, v := range vectors[struct {
		Namespace, Name, Route string
		Slot                   uint32
	}](t, "slots") {
		if route, slot := api.Route(v.Name), api.NameSlot(v.Namespace, v.Name); route != v.Route || slot != v.Slot {
			t.Errorf("got the route %q and the slot %d, want %+v", route, slot, v)
		}
	}
}

func TestVectorsOfJobs(t *testing.T) {
	for _, v := range vectors[struct {
		Namespace, ID, Key string
		PushedAtMs         int64
	}](t, "jobs") {
		if key := (Job[int]{ID: v.ID, PushedAt: timeOf(v.PushedAtMs)}).IdempotencyKey(&Client{namespace: v.Namespace}); key != v.Key {
			t.Errorf("got the key %s, want %+v", key, v)
		}
	}
}

func TestVectorsOfCommands(t *testing.T) {
	for _, v := range vectors[struct {
		Command json.RawMessage
		Slot    uint32
		Routes  []string
	}](t, "commands") {
		cmd := new(api.Command)
		if err := protojson.Unmarshal(v.Command, cmd); err != nil || cmd.Address(nil) != nil {
			t.Fatalf("%s cannot be addressed: %v", v.Command, err)
		}
		var routes []string
		for _, effect := range cmd.Effects {
			if effect.GetPush() != nil || effect.GetPop() != nil {
				routes = append(routes, effect.GetPush().GetRoute()+effect.GetPop().GetRoute())
			}
		}
		if cmd.Slot != v.Slot || !slices.Equal(routes, v.Routes) {
			t.Errorf("%s got the slot %d and the routes %q, want %d and %q", v.Command, cmd.Slot, routes, v.Slot, v.Routes)
		}
	}
}

func TestVectorsOfFailures(t *testing.T) {
	for _, v := range vectors[struct {
		Failure   json.RawMessage
		Is, IsNot []string
		Code      string
	}](t, "failures") {
		recorded := new(api.Failure)
		if err := protojson.Unmarshal(v.Failure, recorded); err != nil {
			t.Fatal(err)
		}
		failure := decodeFailure(recorded)
		for _, text := range slices.Concat(v.Is, v.IsNot) {
			if is := errors.Is(failure, &Failure{Code: text}); is != slices.Contains(v.Is, text) {
				t.Errorf("%s is %q: %t", v.Failure, text, is)
			}
		}
		if v.Code != "" && !errors.Is(failure, &Error{Code: v.Code}) {
			t.Errorf("%s lacks the code %s", v.Failure, v.Code)
		}
	}
}
