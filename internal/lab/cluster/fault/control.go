package fault

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
)

// The orders that a faulty node takes. Each is a POST of JSON.
const (
	// SetPath takes Conditions, and answers with the Hits since the last time.
	SetPath = "/set"
	// PowerOffPath answers with the number of changes that it dropped. The node must then be killed.
	PowerOffPath = "/power-off"
	// TripwirePath takes regular expressions, which events (see Announce) must match one after the other.
	// The answer begins at once, and ends with the last of those events. Hanging up takes the wire away.
	TripwirePath = "/tripwire"
)

// Handler takes the orders.
func Handler(in *Injector, disk *Disk) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+SetPath, func(w http.ResponseWriter, r *http.Request) {
		var c Conditions
		if err := json.NewDecoder(r.Body).Decode(&c); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		_ = json.NewEncoder(w).Encode(in.Set(c))
	})
	mux.HandleFunc("POST "+PowerOffPath, func(w http.ResponseWriter, _ *http.Request) {
		dropped, err := disk.PowerOff()
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		_ = json.NewEncoder(w).Encode(dropped)
	})
	mux.HandleFunc("POST "+TripwirePath, in.serveTripwire)
	return mux
}

func (in *Injector) serveTripwire(w http.ResponseWriter, r *http.Request) {
	var patterns []string
	body, err := io.ReadAll(r.Body) // to its end, or the server would not notice a hang-up
	err = errors.Join(err, json.Unmarshal(body, &patterns))
	wire, invalid := in.lay(patterns)
	defer in.wire.CompareAndSwap(wire, nil)
	if err = errors.Join(err, invalid); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	_ = http.NewResponseController(w).Flush()
	select {
	case event := <-wire.tripped:
		_ = json.NewEncoder(w).Encode(event)
	case <-r.Context().Done():
	}
}
