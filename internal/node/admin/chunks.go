package admin

import (
	"io"
	"net/http"
	"time"

	"keelson.dev/keelson/api/apiconnect"
)

// chunkSilence is how long a restore's chunk may make no progress.
const chunkSilence = time.Minute

// awaitingChunks frees a restore's chunks from the time that a whole request has, since many of them may share a thin link.
func awaitingChunks(path string, next http.Handler) (string, http.Handler) {
	return path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == apiconnect.BackupsWriteCopyProcedure {
			r = new(*r)
			r.Body = awaitedBody{r.Body, http.NewResponseController(w), r.Context().Err}
		}
		next.ServeHTTP(w, r)
	})
}

type awaitedBody struct {
	io.ReadCloser
	connection *http.ResponseController
	ended      func() error
}

func (b awaitedBody) Read(into []byte) (int, error) {
	_ = b.connection.SetReadDeadline(time.Now().Add(chunkSilence)) // If it fails, the old one holds.
	if err := b.ended(); err != nil {                              // Whoever has ended the request may have set an earlier one.
		return 0, err
	}
	return b.ReadCloser.Read(into)
}
