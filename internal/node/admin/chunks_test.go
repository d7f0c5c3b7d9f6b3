package admin

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/api/apiconnect"
)

func TestOnlyARestoresChunkMayOutlastTheTimeOfARequest(t *testing.T) {
	_, reading := awaitingChunks("", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, r.Body); err != nil {
			t.Log(err)
			w.Header().Set("Failed", "true")
		}
	}))
	for path, fails := range map[string]bool{apiconnect.BackupsWriteCopyProcedure: false, apiconnect.BackupsStageCopyProcedure: true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if err := http.NewResponseController(w).SetReadDeadline(time.Now().Add(-time.Second)); err != nil {
				t.Error(err)
			}
			reading.ServeHTTP(w, r)
		}))
		answer, err := server.Client().Post(server.URL+path, "", strings.NewReader(strings.Repeat("x", 16<<10)))
		if err == nil {
			_ = answer.Body.Close()
		}
		if failed := err != nil || answer.Header.Get("Failed") != ""; failed != fails {
			t.Errorf("%s has failed: %v, %v", path, failed, err)
		}
		server.Close()
	}
}
