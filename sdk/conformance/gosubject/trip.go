package main

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson"
)

// The types of written_back_test.go.
type (
	leg[Mode ~string] struct {
		N    int         `json:"n"`
		Mode Mode        `json:"mode"`
		At   millisecond `json:"at"`
		Rate float64     `json:"rate"`
		Note trimmed     `json:"note"`
	}
	trip[Mode ~string] struct {
		Done    []leg[Mode] `json:"done"`
		Current leg[Mode]   `json:"current"`
		Ahead   []leg[Mode] `json:"ahead"`
		Limit   zeroIfNull  `json:"limit"`
	}
	knownMode   string
	trimmed     string
	zeroIfNull  int
	millisecond struct{ at time.Time }
)

func (m *knownMode) UnmarshalText(text []byte) error {
	if *m = knownMode(text); *m != "road" {
		*m = "unknown"
	}
	return nil
}

func (s *trimmed) UnmarshalText(text []byte) error {
	*s = trimmed(strings.TrimSpace(string(text)))
	return nil
}

func (n *zeroIfNull) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*int)(n)) }

func (m millisecond) MarshalText() ([]byte, error) {
	return m.at.UTC().Truncate(time.Millisecond).MarshalText()
}

func (m *millisecond) UnmarshalText(text []byte) error { return m.at.UnmarshalText(text) }

func (t trip[Mode]) edited(edits []string) trip[Mode] {
	t.Done, t.Ahead = slices.Clone(t.Done), slices.Clone(t.Ahead)
	for _, edit := range edits {
		switch {
		case edit == "count":
			t.Current.N += 100
		case edit == "copy":
			t.Done = append(t.Done, t.Current)
		case edit == "reverse":
			slices.Reverse(t.Ahead)
		case edit == "unknown", edit == "barge":
			t.Current.Mode = Mode(edit)
		case edit == "stamp":
			text, _ := t.Current.At.MarshalText()
			t.Current.Note = trimmed(text)
		case edit == "relabel":
			t.Current.Mode, t.Current.Note = Mode(t.Current.Note), ""
		case len(t.Ahead) == 0:
		case edit == "advance":
			t.Done, t.Current, t.Ahead = append(t.Done, t.Current), t.Ahead[0], t.Ahead[1:]
		case edit == "mark":
			t.Ahead[0].N += 1000
		case edit == "delay":
			t.Current.At = t.Ahead[0].At
		}
	}
	return t
}

// editTrip does the op "edit".
func editTrip(ctx context.Context, c *keelson.Client, r request) error {
	trips, edits := keelson.NewKeys[trip[knownMode]](""), strings.Fields(r.Value)
	if r.Action == "transaction" {
		return c.Transact(ctx, func(tx *keelson.Tx) error {
			old, err := trips.GetTx(tx, r.Key)
			return cmp.Or(err, trips.PutTx(tx, r.Key, old.edited(edits)))
		})
	}
	old, err := trips.Lookup(ctx, c, r.Key)
	switch {
	case err != nil:
	case r.Action == "version":
		_, err = trips.Swap(ctx, c, r.Key, old.Version, old.Value.edited(edits))
	default:
		_, err = trips.SwapValue(ctx, c, r.Key, old.Value, old.Value.edited(edits))
	}
	return err
}

// travel does the op "travel".
func travel[Mode ~string](ctx context.Context, c *keelson.Client, r request) error {
	engine, flow := keelson.NewWorker(c, keelson.WorkerOptions{Logger: slog.New(slog.DiscardHandler)}), keelson.NewWorkflow[trip[Mode], string]("travel")
	flow.Handle(engine, func(run *keelson.Run, t trip[Mode]) (string, error) {
		if _, err := nudge.Wait(run, keelson.Forever); err != nil {
			return "", err
		}
		return "", flow.ContinueAsNew(t.edited(strings.Fields(r.Value)))
	}, keelson.HandleOptions{Version: uint32(r.Edition), Dropping: r.Values})
	return engine.Run(ctx)
}
