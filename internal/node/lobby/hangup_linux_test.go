package lobby

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"
)

// overHTTP2 is the preface, empty settings, and a POST to / without a body. giveUp resets its stream.
const (
	overHTTP1 = "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx"
	overHTTP2 = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00" + "\x00\x00\x03\x01\x05\x00\x00\x00\x01\x83\x86\x84"
	giveUp    = "\x00\x00\x04\x03\x00\x00\x00\x00\x01\x00\x00\x00\x08"
)

func TestAHandlerKnowsOfAHangUpThatTheServerHasYetToRead(t *testing.T) {
	ignoredFrames := string(bytes.Repeat([]byte("\x00\x00\x00\xee\x00\x00\x00\x00\x00"), 2000))
	for name, c := range map[string]struct {
		sent         string
		closes, want bool
	}{
		"HTTP/1 waits":  {sent: overHTTP1},
		"HTTP/1 closes": {sent: overHTTP1, closes: true, want: true},
		"HTTP/2 waits":  {sent: overHTTP2 + ignoredFrames},
		"HTTP/2 resets": {sent: overHTTP2 + ignoredFrames + giveUp, want: true},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			caller, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer caller.Close()
			if _, _ = io.WriteString(caller, c.sent); c.closes {
				caller.Close()
			}
			hungUp := make(chan bool)
			server := &http.Server{Protocols: new(http.Protocols)}
			server.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { hungUp <- HasHungUp(r.Context()) })
			server.Protocols.SetHTTP1(true)
			server.Protocols.SetUnencryptedHTTP2(true)
			l := New(t.Context(), 64<<20, func(int) {})
			l.Watch(server)
			go func() { _ = server.Serve(l.Listen(listener)) }()
			defer server.Close()
			if got := <-hungUp; got != c.want {
				t.Errorf("whether the caller has hung up is %v", got)
			}
		})
	}
}
