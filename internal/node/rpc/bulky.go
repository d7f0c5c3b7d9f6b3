package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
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
	// envelopeBytes stand before a message in gRPC, and in any stream.
	envelopeBytes = 5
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
		if refusal, ok := errors.AsType[*api.Error](err); ok { // The lobby had no room for it.
			Refuse(w, r, refusal)
			return
		}
		if err != nil { // The next read might report a clean end, and half of a transaction can be a valid one.
			Refuse(w, r, api.Errorf(api.Code_CODE_INVALID, "the request broke off: %v", err))
			return
		}
		r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), r.Body))
		if fields := countFields(r, body); fields > bulkyFields {
			weight := int64(min(fields, api.MaxFields) * api.FieldBytes)
			waiting, cancel := context.WithTimeout(r.Context(), bulkyPatience)
			defer cancel()
			if b.bytes.Acquire(waiting, weight) != nil {
				Refuse(w, r, errNoRoomForBulk)
				return
			}
			defer b.bytes.Release(weight)
		}
		next.ServeHTTP(w, r)
	})
}

// countFields may give 0 for a request that is not bulky. Whatever is wrong with one is for its handler to find.
func countFields(r *http.Request, body []byte) int {
	if len(body) <= shortBody {
		return 0
	}
	kind := strings.ToLower(r.Header.Get("Content-Type"))
	if strings.HasPrefix(kind, "application/grpc") || strings.HasPrefix(kind, "application/connect") {
		body = body[envelopeBytes:]
	}
	if strings.Contains(kind, "json") {
		return api.CountJSONFields(body)
	}
	name := strings.ReplaceAll(strings.TrimPrefix(r.URL.Path, "/"), "/", ".")
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
	method, ok := found.(protoreflect.MethodDescriptor)
	if !ok {
		return 0
	}
	fields, _ := api.CountFields(body, method.Input())
	return fields
}
