package process

import (
	"errors"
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
	Addr   string
	Number int
	// claims are the UDP ports of the same numbers. They keep other labs on this machine away.
	claims []net.PacketConn
}

// ReservePort finds a free port.
func ReservePort() (*Port, error) { return ReservePorts(1) }

// ReservePorts finds so many free ports in a row, and returns the first.
func ReservePorts(count int) (*Port, error) {
	var err error
	for range 1000 {
		first := firstPort + rand.N(lastPort-firstPort-count)
		port := &Port{Addr: loopback(first), Number: first}
		for i := range count {
			if err = port.claim(loopback(first + i)); err != nil {
				break
			}
		}
		if err == nil {
			return port, nil
		}
		port.Release()
	}
	return nil, fmt.Errorf("no %d free ports in a row between %d and %d: %w", count, firstPort, lastPort, err)
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// claim does not listen to see whether the port is free. A child that this process forks at that moment
// would share the socket until it has begun its own program, and so keep the port from its owner.
func (p *Port) claim(addr string) error {
	claim, err := net.ListenPacket("udp", addr)
	if err != nil {
		return err
	}
	p.claims = append(p.claims, claim)
	if conn, err := net.Dial("tcp", addr); err == nil {
		return errors.Join(fmt.Errorf("%s is in use", addr), conn.Close())
	}
	return nil
}

// Release lets others have the port, and those that were reserved with it.
func (p *Port) Release() {
	for _, claim := range p.claims {
		_ = claim.Close()
	}
}
