package metrics_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/node/metrics"
)

// deaf is a scraper that takes nothing until its test ends.
type deaf struct {
	http.ResponseWriter
	t       *testing.T
	writing func()
}

func (d deaf) Write([]byte) (int, error) {
	d.writing()
	<-d.t.Context().Done()
	return 0, d.t.Context().Err()
}

func TestScrapersThatTakeNoAnswerKeepNoOtherOut(t *testing.T) {
	handler := metrics.Handler(func(context.Context) *metrics.Node { return &metrics.Node{Refusals: new(gateway.Refusals)} })
	scrape := func(w http.ResponseWriter) {
		handler.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	}
	var scraping sync.WaitGroup
	t.Cleanup(scraping.Wait)
	for range 10 {
		writing := make(chan struct{})
		scraping.Go(func() { scrape(deaf{httptest.NewRecorder(), t, sync.OnceFunc(func() { close(writing) })}) })
		<-writing
	}
	answer := httptest.NewRecorder()
	if scrape(answer); answer.Code != http.StatusOK || !strings.Contains(answer.Body.String(), "keelson_") {
		t.Errorf("%d: %.200s", answer.Code, answer.Body)
	}
}
