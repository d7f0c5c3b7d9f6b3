package fault

import (
	"encoding/json"
	"net/http"
)

// The orders that a faulty node takes. Each is a POST of JSON.
const (
	// SetPath takes Conditions, and answers with the Hits since the last time.
	SetPath = "/set"
	// PowerOffPath answers with the number of changes that it dropped. The node must then be killed.
	PowerOffPath = "/power-off"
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
	return mux
}
