package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"keelson.dev/keelson/api"
)

const (
	// A request is bulky if it has more than bulkyFields. Each takes two bytes on the wire, or more.
	bulkyFields = 1024
	shortBody   = 2 * bulkyFields
	// allBulkyBytes bounds what the fields of all bulky requests take once they are decoded.
	allBulkyBytes = 32 << 20
	// bulkyPatience is how long one waits for room.
	bulkyPatience = time.Second
)

var errNoRoomForBulk = api.Errorf(api.Code_CODE_OVERLOADED, "the node is working on too many requests with long lists: try again")

// bulkRoom bounds the memory of requests with many small fields. The lobby counts a request as it is on
// the wire, and these take many times that once decoded. So they are counted first, and wait undecoded.
type bulkRoom struct{ bytes *semaphore.Weighted }

func newBulkRoom() bulkRoom { return bulkRoom{semaphore.NewWeighted(allBulkyBytes)} }

// guard is for handlers whose methods all take one message.
func (b bulkRoom) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if 0 <= r.ContentLength && r.ContentLength <= shortBody {
			next.ServeHTTP(w, r)
			return
		}
		body, err := io.ReadAll(io.LimitReader(r.Body, envelopeBytes+maxRequestBytes))
		if refusal, ok := errors.AsType[*api.Error](err); ok { // It is malformed, or the lobby had no room for it.
			Refuse(w, r, refusal)
			return
		}
		if err != nil { // The next read might report a clean end, and half of a transaction can be a valid one.
			Refuse(w, r, api.Errorf(api.Code_CODE_INVALID, "the request broke off: %v", err))
			return
		}
		r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), r.Body))
		if fields := countFields(r, body); fields > bulkyFields {
			// A method that waits or streams would keep its share for as long as it lasts. None of those has a list.
			if input := inputOf(r); input != nil && !hasList(input) {
				Refuse(w, r, api.Errorf(api.Code_CODE_INVALID, "the request has over %d fields, and its method takes no list", bulkyFields))
				return
			}
			weight := int64(min(fields, api.MaxFields) * api.FieldBytes)
			waiting, cancel := context.WithTimeout(r.Context(), bulkyPatience)
			defer cancel()
			if b.bytes.Acquire(waiting, weight) != nil {
				Refuse(w, r, errNoRoomForBulk)
				return
			}
			release := sync.OnceFunc(func() { b.bytes.Release(weight) })
			defer release()
			w = answering{w, release}
		}
		next.ServeHTTP(w, r)
	})
}

// countFields may give 0 for a request that is not bulky. Whatever is wrong with one is for its handler to find.
func countFields(r *http.Request, body []byte) int {
	if len(body) <= shortBody {
		return 0
	}
	if hasEnvelopes(r) {
		body = body[envelopeBytes:]
	}
	if strings.Contains(strings.ToLower(r.Header.Get("Content-Type")), "json") {
		return api.CountJSONFields(body)
	}
	input := inputOf(r)
	if input == nil {
		return 0
	}
	fields, _ := api.CountFields(body, input)
	return fields
}

// inputOf is nil if there is no such method.
func inputOf(r *http.Request) protoreflect.MessageDescriptor {
	name := strings.ReplaceAll(strings.TrimPrefix(r.URL.Path, "/"), "/", ".")
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
	if method, ok := found.(protoreflect.MethodDescriptor); ok {
		return method.Input()
	}
	return nil
}

func hasList(message protoreflect.MessageDescriptor) bool {
	for i := range message.Fields().Len() {
		if f := message.Fields().Get(i); f.IsList() || f.IsMap() || f.Message() != nil && hasList(f.Message()) {
			return true
		}
	}
	return false
}

// answering calls begin before a response is written, which takes as long as its client likes.
type answering struct {
	http.ResponseWriter
	begin func()
}

func (w answering) Write(p []byte) (int, error) {
	w.begin()
	return w.ResponseWriter.Write(p)
}

func (w answering) Flush() {
	w.begin()
	_ = http.NewResponseController(w.ResponseWriter).Flush() // the next write fails too
}

func (w answering) Unwrap() http.ResponseWriter { return w.ResponseWriter }
