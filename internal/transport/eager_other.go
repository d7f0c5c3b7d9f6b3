//go:build !unix

package transport

import "net"

func eagerWriter(net.Conn) func([]byte) int { return func([]byte) int { return 0 } }
