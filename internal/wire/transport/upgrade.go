package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	// Protocol names this framing, and its version, in the Upgrade header.
	Protocol = "keelson/1"
	// RevisionHeader is where a client says which revision of docs/protocol.md it follows. Revision is raised whenever
	// that gains a rule which a client must keep, so that a node can refuse those that it cannot serve rightly.
	RevisionHeader = "Keelson-Revision"
	Revision       = 3
	// oldestRevision is the first that a node serves.
	oldestRevision = 2
	// dialTimeout bounds Dial. A paused process still accepts connections.
	dialTimeout = 3 * time.Second
	// maxResponseBytes bounds the answer to an upgrade, headers and body together.
	maxResponseBytes = 16 << 10
)

// Refusal is a server's answer when it does not accept a connection.
type Refusal struct {
	Status  int    // the HTTP status
	Message string // the body
	// Date is the server's time of day, or zero if it has given none.
	Date time.Time
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("refused with %d %s: %s", r.Status, http.StatusText(r.Status), r.Message)
}

// Dial connects to the handler that calls Accept for path at addr (host:port).
// ctx limits only the dialing. Use errors.As to find a *Refusal.
func Dial(ctx context.Context, addr, path string, header http.Header) (*Conn, error) {
	return System.Dial(ctx, addr, path, header)
}

// Network opens sockets, as net.Dialer's DialContext does.
type Network func(ctx context.Context, network, addr string) (net.Conn, error)

// Dial is the package's Dial, over this network.
func (n Network) Dial(ctx context.Context, addr, path string, header http.Header) (*Conn, error) {
	var opening time.Duration
	timed := Network(func(ctx context.Context, network, addr string) (net.Conn, error) {
		defer func(began time.Time) { opening = time.Since(began) }(time.Now())
		return n(ctx, network, addr)
	})
	socket, early, err := timed.upgraded(ctx, addr, path, header)
	if err != nil {
		return nil, err
	}
	conn := newConn(socket, early)
	// Opening takes a round trip or more, and so does each repair of a lost packet.
	conn.in.quickPatience = min(quickPatience+2*opening, (dialerPatience+1)*beat)
	return conn.watch(dialerPatience), nil
}

// upgraded opens a socket and does the handshake. It also returns what it read past the end of that.
func (n Network) upgraded(ctx context.Context, addr, path string, header http.Header) (net.Conn, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	reportSilence := func() {}
	defer func() {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			reportSilence()
		}
	}()
	socket, err := n(context.WithValue(ctx, silenceKey{}, &reportSilence), "tcp", addr)
	if err != nil {
		return nil, nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
	early, err := upgrade(socket, "http://"+addr+path, header)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = socket.Close()
		return nil, nil, fmt.Errorf("connect to %s: %w", addr, err)
	}
	return socket, early, nil
}

// upgrade is the client's half of the handshake. It returns what it read past the end.
func upgrade(socket net.Conn, url string, header http.Header) (early []byte, err error) {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, header)
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", Protocol)
	request.Header.Set(RevisionHeader, strconv.Itoa(Revision))
	if err := request.Write(socket); err != nil {
		return nil, err
	}
	in := bufio.NewReader(io.LimitReader(socket, maxResponseBytes))
	response, err := http.ReadResponse(in, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols || response.Header.Get("Upgrade") != Protocol {
		body, _ := io.ReadAll(response.Body) // part of the reason is better than none
		date, _ := http.ParseTime(response.Header.Get("Date"))
		return nil, &Refusal{Status: response.StatusCode, Message: strings.TrimSpace(string(body)), Date: date}
	}
	return in.Peek(in.Buffered())
}

// Accept takes over the connection of a request from Dial, and the Conn may
// outlive the handler. If it fails, it has answered the request. To refuse a
// connection, call http.Error instead.
func Accept(w http.ResponseWriter, r *http.Request) (*Conn, error) {
	socket, early, err := hijack(w, r)
	if err != nil {
		return nil, err
	}
	return newConn(socket, early).watch(acceptorPatience), nil
}

// AcceptAsEqual is Accept for a side that depends on the connection as much as the dialer, and so gives up on a silent one as soon.
func AcceptAsEqual(w http.ResponseWriter, r *http.Request) (*Conn, error) {
	conn, err := Accept(w, r)
	if err == nil {
		conn.patience = dialerPatience
	}
	return conn, err
}

// checkProtocol lets a client of a later revision in. That one keeps to what the cluster's format has.
func checkProtocol(r *http.Request) error {
	if asked := r.Header.Get("Upgrade"); asked != Protocol {
		return fmt.Errorf("%s needs an HTTP/1.1 upgrade to %q, not %q: connect with a matching SDK", r.URL.Path, Protocol, asked)
	}
	stated := r.Header.Get(RevisionHeader)
	if revision, _ := strconv.Atoi(stated); stated != "" && revision < oldestRevision {
		return fmt.Errorf("this SDK has revision %.20q of the protocol, and the node needs at least %d: upgrade the SDK", stated, oldestRevision)
	}
	return nil
}

// hijack is the server's half of the handshake. It also returns what was read past the end of the request.
func hijack(w http.ResponseWriter, r *http.Request) (net.Conn, []byte, error) {
	if err := checkProtocol(r); err != nil {
		w.Header().Set("Upgrade", Protocol)
		http.Error(w, err.Error(), http.StatusUpgradeRequired)
		return nil, nil, err
	}
	socket, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return nil, nil, fmt.Errorf("accept %s: %w", r.RemoteAddr, err)
	}
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	const answer = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + Protocol + "\r\n\r\n"
	if _, err := io.WriteString(socket, answer); err != nil {
		_ = socket.Close()
		return nil, nil, fmt.Errorf("accept %s: %w", r.RemoteAddr, err)
	}
	return socket, early, nil
}
