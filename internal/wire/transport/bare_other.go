//go:build !linux

package transport

import "net"

func bare(socket net.Conn) eagerSocket { return plainSocket{socket} }
