// Package delay makes processes on one machine seem far apart, and their disks slower. It needs no
// privileges and nothing of the kernel's traffic control, but it works only on Linux.
//
// Every connection of a cluster has a node at its accepting end, so that node delays both directions.
// It learns who is at the other end from the socket itself. The delay therefore holds for whatever
// connections clients and nodes choose to open, and clients need no dialer of their own.
// Only internal/lab/cmd/faultynode uses this: the keelson program does not contain it.
package delay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"keelson.dev/keelson/internal/wire/transport"
)

// Network is what is added to the machine's own times.
type Network struct {
	RoundTrip     time.Duration // between any two nodes or clients
	ZoneRoundTrip time.Duration // on top of that, between those in different zones
	Sync          time.Duration // to every sync of a log
	Read          time.Duration // to every read that reaches a disk
}

// Host is one node's place in a Network. Zones are numbered from 0.
type Host struct {
	Network
	Zone    int
	Clients Clients
}

// nodeSources are the loopback addresses from which nodes dial. The last byte is the zone's number.
var nodeSources = netip.MustParsePrefix("127.0.1.0/24")

// Dial opens a connection to another node, which will delay it.
func (h Host) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	var dialer net.Dialer
	if h.delaysConnections() {
		source := nodeSources.Addr().As4()
		source[3] = byte(h.Zone)
		dialer.LocalAddr = &net.TCPAddr{IP: source[:]}
	}
	return dialer.DialContext(ctx, network, addr)
}

func (n Network) delaysConnections() bool { return n.RoundTrip+n.ZoneRoundTrip > 0 }

// Listen wraps a node's listener. A connection that has no delay is left as it is.
func (h Host) Listen(inner net.Listener) net.Listener {
	if !h.delaysConnections() {
		return inner
	}
	return listener{inner, h}
}

type listener struct {
	net.Listener
	host Host
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	accepted := time.Now()
	roundTrip, err := l.host.roundTripOf(conn)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	if roundTrip == 0 {
		return conn, nil
	}
	// The dialer could not really have sent anything before TCP's handshake had made a round trip.
	delayed, err := delayReads(transport.Bare(conn), roundTrip/2, accepted.Add(roundTrip))
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return eagerSender{newSender(delayed, func(int) time.Duration { return roundTrip / 2 })}, nil
}

// roundTripOf is 0 for a peer that is neither a node nor a known client, such as the lab itself.
func (h Host) roundTripOf(conn net.Conn) (_ time.Duration, err error) {
	source := addrPort(conn.RemoteAddr()).Addr()
	zone, known := int(source.As4()[3]), nodeSources.Contains(source)
	if !known {
		zone, known, err = h.Clients.ZoneOf(conn)
	}
	switch {
	case !known:
		return 0, err
	case zone == h.Zone:
		return h.RoundTrip, nil
	}
	return h.RoundTrip + h.ZoneRoundTrip, nil
}

func addrPort(addr net.Addr) netip.AddrPort {
	both := addr.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(both.Addr().Unmap(), both.Port())
}

// Clients is a folder that tells the nodes which processes are clients, and where. It has a file for
// each, whose name is the process's id, and whose text is the number of its zone.
type Clients string

// Add must come before the process dials any node.
func (c Clients) Add(pid, zone int) error {
	// A node may look at any moment, and must not find a file that is still empty.
	path := filepath.Join(string(c), strconv.Itoa(pid))
	return errors.Join(
		os.MkdirAll(string(c), 0o755),
		os.WriteFile(path+".new", []byte(strconv.Itoa(zone)), 0o644),
		os.Rename(path+".new", path))
}

// ZoneOf finds the client that holds the other end of a loopback connection, if one does.
func (c Clients) ZoneOf(conn net.Conn) (zone int, found bool, err error) {
	files, err := os.ReadDir(string(c))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	inode, err := socketInode(addrPort(conn.RemoteAddr()), addrPort(conn.LocalAddr()))
	if err != nil {
		return 0, false, fmt.Errorf("find who has dialed from %s: %w", conn.RemoteAddr(), err)
	}
	for _, file := range files {
		if pid, err := strconv.Atoi(file.Name()); err == nil && holdsSocket(pid, inode) {
			text, unread := os.ReadFile(filepath.Join(string(c), file.Name()))
			zone, err = strconv.Atoi(string(text))
			return zone, err == nil, errors.Join(unread, err)
		}
	}
	return 0, false, nil
}
