//go:build !linux

package lobby

import "net"

func arrivals(net.Conn) (received uint64, closed bool) { return 0, false }
