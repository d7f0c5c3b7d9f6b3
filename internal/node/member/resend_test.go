package member

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/peers"
)

// unevenLink answers every fourth ping late.
type unevenLink struct {
	late  time.Duration
	pings int
}

func (l *unevenLink) RoundTrip(*http.Request) (*http.Response, error) {
	if l.pings++; l.pings%4 == 0 {
		time.Sleep(l.late)
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{processHeader: {"1"}}, Body: http.NoBody}, nil
}

func TestARoundTripIncludesTheWaitsForLostPacketsAndNoShorterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := measured{new(Member)}
		m.layout.Store(&api.Layout{Nodes: []*api.Node{{Id: 2, Addr: "node:7420"}}})
		for late, want := range map[time.Duration]time.Duration{200 * time.Millisecond: 50 * time.Millisecond, 100 * time.Millisecond: 0} {
			ctx, cancel := context.WithTimeout(t.Context(), peers.AskTime)
			if got := m.meanResend(ctx, &http.Client{Transport: &unevenLink{late: late}}, 2, 0); got.Truncate(time.Millisecond) != want {
				t.Errorf("waits of %v add %v, want %v", late, got, want)
			}
			cancel()
		}
	})
}
