// Package transport carries messages between processes, many to a system call.
//
// A connection starts as an HTTP/1.1 upgrade, so it shares a port with the rest
// of the API. After that each side sends messages, each behind its length as a
// varint. A message of length zero is a ping, or begins a rest, and is not delivered.
//
// # Where to look
//
//	a connection        conn.go; upgrade.go makes one
//	messages            send.go, receive.go, reader.go; poll.go reads without waiting
//	is the peer there   ping.go; pace.go and rest.go make that cheap where little happens, and quick.go prompt where much does
//	the socket          socket.go, bare_linux.go; tls.go and sealed.go encrypt it
package transport
