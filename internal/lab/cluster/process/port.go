package process

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Kernels give ports from 32768 up to outgoing connections, and some from 16384. One of those could
// take a program's port while the program is down.
const firstPort, lastPort = 10000, 16383

// Port is a loopback TCP port that stays free for one program, through all of its restarts.
type Port struct {
	Addr string
	// claim is the UDP port of the same number. It keeps other labs on this machine away.
	claim net.PacketConn
}

// ReservePort finds a free port.
func ReservePort() (*Port, error) {
	var err error
	for range 1000 {
		port := &Port{Addr: "127.0.0.1:" + strconv.Itoa(firstPort+rand.N(lastPort-firstPort))}
		if port.claim, err = net.ListenPacket("udp", port.Addr); err != nil {
			continue
		}
		var probe net.Listener
		if probe, err = net.Listen("tcp", port.Addr); err == nil {
			return port, probe.Close()
		}
		port.Release()
	}
	return nil, fmt.Errorf("no free port between %d and %d: %w", firstPort, lastPort, err)
}

// Release lets others have the port.
func (p *Port) Release() { _ = p.claim.Close() }
