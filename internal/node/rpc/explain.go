package rpc

import (
	"fmt"
	"net/http"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/access"
)

const howToCall = `send a POST with "Content-Type: application/json" to /keelson.v1.SERVICE/METHOD, such as /keelson.v1.Keys/Get`

// Explain answers the first mistakes of someone with curl, which connect meets with an empty
// response, or with a status that invites a retry.
func Explain(mux *access.Mux) http.Handler {
	mux.HandleFunc("/", access.Anyone, func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, fmt.Sprintf("This is a Keelson node, and has no %.100q: %s.", r.URL.Path, howToCall), http.StatusNotFound)
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refusal := mistakeIn(r); refusal != nil {
			Refuse(w, r, refusal)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func mistakeIn(r *http.Request) *api.Error {
	// A form is not taken as JSON, since any web page can make a browser post one.
	switch kind := r.Header.Get("Content-Type"); {
	case !strings.HasPrefix(r.URL.Path, "/keelson.v1."):
		return nil
	case r.Method != http.MethodPost || kind == "" || kind == "application/x-www-form-urlencoded":
		return api.Errorf(api.Code_CODE_INVALID, "%s", howToCall)
	case r.ContentLength > maxRequestBytes:
		return api.Errorf(api.Code_CODE_TOO_LARGE, "the request has %d bytes, and the limit is %d", r.ContentLength, maxRequestBytes)
	}
	return nil
}
