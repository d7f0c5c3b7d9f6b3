package api

import (
	"hash/crc32"
	"math"
	"strconv"
	"strings"
)

const (
	// Slots is the number of hash slots that partitions share out.
	Slots = 16384
	// DirectorySlot lies above them all. Clients cannot reach it.
	DirectorySlot = Slots

	// DefaultNamespace is that of a client which names none.
	DefaultNamespace = "default"
	// DirectoryNamespace is the only one in DirectorySlot.
	DirectoryNamespace = "keelson.directory"

	// DefaultAddr is where a node listens, and a client connects, unless told otherwise.
	DefaultAddr = "localhost:7420"
	// UndeliveredQueue gets a dead letter for everything that was accepted and could not be delivered. See Undelivered.
	UndeliveredQueue = "keelson.undelivered"
	// OncePrefix begins the keys by which SDKs apply a transaction once. If such a key is put with a TTL,
	// it also stays for the retention of idempotency keys, as that is set when the TTL is over.
	OncePrefix = "keelson.once/"

	// CallsPath is where a client upgrades an HTTP request to the batched connection.
	CallsPath = "/keelson.v1/calls"
)

// Route is the part of a name that decides where it lives: what is inside its first braces, or
// else all of it.
func Route(name string) string {
	// Every operation comes here several times, and strings.Cut costs more than this.
	if open := strings.IndexByte(name, '{'); open >= 0 {
		if length := strings.IndexByte(name[open+1:], '}'); length > 0 {
			return name[open+1:][:length]
		}
	}
	return name
}

// SingleRoute tells whether all of a namespace's names live together, so that any of them combine
// in one command. Braces in the namespace's own name, as in "{billing}", ask for that.
func SingleRoute(namespace string) bool {
	return Route(namespace) != namespace
}

// RouteSlot is the CRC-32 (IEEE) of the namespace followed by the route, modulo Slots.
func RouteSlot(namespace, route string) uint32 {
	if namespace == DirectoryNamespace {
		return DirectorySlot
	}
	sum := checksum(math.MaxUint32, namespace)
	if !SingleRoute(namespace) {
		sum = checksum(sum, route)
	}
	return ^sum % Slots
}

// crcTables have what a byte adds to a checksum if none to three others follow it.
var crcTables = func() (tables [4]crc32.Table) {
	tables[0] = *crc32.IEEETable
	for n := 1; n < len(tables); n++ {
		for b, sum := range tables[n-1] {
			tables[n][b] = tables[0][byte(sum)] ^ sum>>8
		}
	}
	return tables
}()

// checksum takes and gives an inverted CRC. Names are so short that crc32.Update would spend most of its time choosing a method.
func checksum(sum uint32, s string) uint32 {
	t := &crcTables
	for ; len(s) >= 4; s = s[4:] {
		sum ^= uint32(s[0]) | uint32(s[1])<<8 | uint32(s[2])<<16 | uint32(s[3])<<24
		sum = t[3][byte(sum)] ^ t[2][byte(sum>>8)] ^ t[1][byte(sum>>16)] ^ t[0][sum>>24]
	}
	for i := range len(s) {
		sum = t[0][byte(sum)^s[i]] ^ sum>>8
	}
	return sum
}

// NameSlot is where a key, stream, group, run or schedule lives.
func NameSlot(namespace, name string) uint32 {
	return RouteSlot(namespace, Route(name))
}

// JobID names a job, and carries its route so that the job can be found again.
func JobID(number uint64, route string) string {
	return string(AppendJobID(make([]byte, 0, usualIDBytes), number, route))
}

// usualIDBytes of an id or a lease are put together on the stack.
const usualIDBytes = 64

// AppendJobID appends a JobID.
func AppendJobID(to []byte, number uint64, route string) []byte {
	return append(append(strconv.AppendUint(to, number, 10), '@'), route...)
}

// ParseJobID undoes JobID.
func ParseJobID(id string) (number uint64, route string, ok bool) {
	digits, route, _ := strings.Cut(id, "@")
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, route, err == nil && route != ""
}

// Lease names one hold on a job.
func Lease(secret uint64, jobID string) string {
	return string(AppendLease(make([]byte, 0, usualIDBytes), secret, jobID))
}

// AppendLease appends a Lease.
func AppendLease(to []byte, secret uint64, jobID string) []byte {
	return append(append(strconv.AppendUint(to, secret, 10), ':'), jobID...)
}

// ParseLease undoes Lease and JobID.
func ParseLease(lease string) (secret, job uint64, route string, ok bool) {
	digits, id, _ := strings.Cut(lease, ":")
	secret, err := strconv.ParseUint(digits, 10, 64)
	job, route, ok = ParseJobID(id)
	return secret, job, route, ok && err == nil
}
