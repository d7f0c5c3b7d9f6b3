package rpc

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/access"
)

// The headers that docs/http.md describes.
const (
	NamespaceHeader   = access.NamespaceHeader
	IdempotencyHeader = "Idempotency-Key"
	// StaleHeader set to true lets a follower answer a read of one name.
	StaleHeader = "Keelson-Stale"
	// SessionHeader is "new" at first, and then whatever the last response said.
	SessionHeader = "Keelson-Session"
	// On a failure, CodeHeader is the stable code, and OutcomeHeader is "not-applied" or "unknown".
	CodeHeader    = "Keelson-Code"
	OutcomeHeader = "Keelson-Outcome"
)

// session is the highest log index that a caller may have seen in each partition. The caller
// carries it, so its stale reads never go back, whichever node it calls next.
type session map[uint32]uint64

// everywhere is a partition that no layout has. A session that has it gets no more stale answers. A stream's session does,
// since its header is sent before all that the stream will show.
const everywhere = math.MaxUint32

// maxSessionBytes leaves room within the 8 KiB of headers that gRPC clients accept, and within nginx's 4 KiB.
const maxSessionBytes = 3 << 10

type responseHeaderKey struct{}

// keepSession gives a response its request's session, so that even one from the door has it. setSession replaces that.
func keepSession(w http.ResponseWriter, r *http.Request) *http.Request {
	text := r.Header.Get(SessionHeader)
	if text == "" {
		return r
	}
	w.Header().Set(SessionHeader, text)
	return r.WithContext(context.WithValue(r.Context(), responseHeaderKey{}, w.Header()))
}

func setSession(ctx context.Context, text string) {
	if header, ok := ctx.Value(responseHeaderKey{}).(http.Header); ok {
		header.Set(SessionHeader, text)
	}
}

// readSession gives a nil session to a caller who keeps none.
func readSession(header http.Header, cluster string) (stale bool, s session, err error) {
	if text := header.Get(StaleHeader); text != "" {
		if stale, err = strconv.ParseBool(text); err != nil {
			return false, nil, api.Errorf(api.Code_CODE_INVALID, "the header %s is %.40q, and must be true or false", StaleHeader, text)
		}
	}
	text := header.Get(SessionHeader)
	if text == "" {
		return stale, nil, nil
	}
	s = session{}
	if text == "new" {
		return stale, s, nil
	}
	// A restored cluster's logs count the same indexes anew.
	text, of, named := strings.Cut(text, "@")
	if named && of != cluster {
		return false, nil, api.Errorf(api.Code_CODE_INVALID, "the header %s is from another cluster, %.40s: send \"new\"", SessionHeader, of)
	}
	for pair := range strings.SplitSeq(text, ",") {
		var partition uint32
		var index uint64
		if _, err := fmt.Sscanf(pair, "%d:%d", &partition, &index); err != nil {
			return false, nil, api.Errorf(api.Code_CODE_INVALID, "the header %s is %.40q: send \"new\", or what the last response said", SessionHeader, text)
		}
		s[partition] = index
	}
	return stale, s, nil
}

// allowStale lets a follower answer a query, unless the session has seen a split that the layout has not.
func (s session) allowStale(q *api.Query, layout *api.Layout) {
	known := 0
	for _, p := range layout.Partitions {
		if _, ok := s[p.Id]; ok {
			known++
		}
	}
	q.Address()
	if known == len(s) {
		q.Partition = layout.Owner(q.Slot).GetId()
		q.Consistency, q.MinIndex = api.Consistency_CONSISTENCY_STALE, s[q.Partition]
	}
}

// with is the header for the session, once it has also seen indexes.
func (s session) with(indexes map[uint32]uint64, cluster string) string {
	for partition, index := range indexes {
		s[partition] = max(s[partition], index)
	}
	pairs := make([]string, 0, len(s))
	for _, partition := range slices.Sorted(maps.Keys(s)) {
		pairs = append(pairs, fmt.Sprintf("%d:%d", partition, s[partition]))
	}
	text := strings.Join(pairs, ",")
	if _, ok := s[everywhere]; ok || len(text) > maxSessionBytes {
		text = fmt.Sprintf("%d:1", uint32(everywhere))
	}
	return text + "@" + cluster
}
