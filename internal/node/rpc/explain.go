package rpc

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/stack"
	"keelson.dev/keelson/internal/node/access"
)

const howToCall = `send a POST with "Content-Type: application/json" to /keelson.v1.SERVICE/METHOD, such as /keelson.v1.Keys/Get`

// Explain answers the first mistakes of someone with curl, which connect meets with an empty
// response, or with a status that invites a retry. It also checks each body as it is read.
func Explain(mux *access.Mux) http.Handler {
	mux.HandleFunc("/", access.Anyone, func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, fmt.Sprintf("This is a Keelson node, and has no %.100q: %s.", r.URL.Path, howToCall), http.StatusNotFound)
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		stack.Grow() // HTTP/2 has a new goroutine for each request.
		r = keepSession(w, r)
		if refusal := mistakeIn(r); refusal != nil {
			Refuse(w, r, refusal)
			return
		}
		r.Body = checkBody(r)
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
	case r.URL.RawQuery != "":
		return api.Errorf(api.Code_CODE_INVALID, "the query string %.40q would be ignored: put every field in the body", r.URL.RawQuery)
	}
	// An empty one is mostly a variable that was not set, and to take it for none would drop what it was to ensure.
	for _, name := range []string{NamespaceHeader, IdempotencyHeader, SessionHeader, StaleHeader, api.ChangeHeader} {
		values := r.Header.Values(name)
		if slices.Contains(values, "") {
			return api.Errorf(api.Code_CODE_INVALID, "the header %s is empty: give it a value, or leave it out", name)
		}
		if slices.ContainsFunc(values, func(value string) bool { return value != values[0] }) {
			return api.Errorf(api.Code_CODE_INVALID, "the header %s has several values: give it once", name)
		}
	}
	return nil
}
