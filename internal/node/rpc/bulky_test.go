package rpc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
)

func TestRequestsWithLongListsWaitUndecodedForRoomThatOthersDoNotNeed(t *testing.T) {
	appending := func(records [][]byte, times int) *api.Transaction {
		effect := &api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: records}}}
		return &api.Transaction{Effects: slices.Repeat([]*api.Effect{effect}, times)}
	}
	bulky, large := appending(make([][]byte, api.MaxAppendRecords), 15), appending([][]byte{make([]byte, api.MaxValueBytes)}, 1)
	for kind, encode := range map[string]func(*api.Transaction) []byte{
		"application/proto": func(m *api.Transaction) []byte { return api.Encode(m) },
		"application/json":  func(m *api.Transaction) []byte { data, _ := api.EncodeJSON(m); return data },
		"application/grpc": func(m *api.Transaction) []byte {
			return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(m.SizeVT())), api.Encode(m)...)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var admitted, refused atomic.Int64
			handler := newBulkRoom().guard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if body, _ := io.ReadAll(r.Body); len(body) == int(r.ContentLength) {
					admitted.Add(1)
				}
				time.Sleep(2 * bulkyPatience)
			}))
			post := func(body []byte) {
				w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, apiconnect.TransactionsCommitProcedure, bytes.NewReader(body))
				r.Header.Set("Content-Type", kind)
				handler.ServeHTTP(w, r)
				if strings.Contains(fmt.Sprint(w.Header()), "overloaded") {
					refused.Add(1)
				}
			}
			body := encode(bulky)
			for range 20 {
				go post(body)
			}
			synctest.Wait()
			post(encode(large))
			post(body) // The room has come back.
			if admitted.Load() != 17+2 || refused.Load() != 3 {
				t.Errorf("%s: %d were admitted, and %d refused", kind, admitted.Load(), refused.Load())
			}
		})
	}
}

func TestARequestThatBreaksOffReachesNoHandler(t *testing.T) {
	failsOnce := iotest.TimeoutReader(strings.NewReader("the first half"))
	r := httptest.NewRequest(http.MethodPost, apiconnect.TransactionsCommitProcedure, failsOnce)
	newBulkRoom().guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("it did") })).ServeHTTP(httptest.NewRecorder(), r)
}
