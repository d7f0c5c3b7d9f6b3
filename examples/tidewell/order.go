package tidewell

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"
)

// Order is what a shipper asks for.
type Order struct {
	ID       string
	Shipper  string
	Trucks   []string // one for each leg: one or two
	Pallets  int64
	Deadline time.Time // for a carrier to accept
	Manifest []byte
}

// Receipt is how a booking ended.
type Receipt struct {
	Status Status
	// Reserved counts the legs that were reserved. Unless the booking was paid, they were given back.
	Reserved uint8
	// Carrier is empty if none accepted in time.
	Carrier string
}

// Status is one of the three ways in which a booking ends.
type Status uint8

const (
	Paid Status = iota + 1
	Full
	Declined
)

func (s Status) String() string { return [...]string{"unfinished", "paid", "full", "declined"}[s] }

// The rest is optional. Without these methods the SDK stores JSON, which costs more to read and
// write, and makes the manifest a third larger.

var errMalformed = errors.New("it is malformed")

// EncodeKeelson writes the two numbers, a line of names, and the manifest.
func (o *Order) EncodeKeelson() ([]byte, error) {
	if len(o.Trucks) == 0 || len(o.Trucks) > len(legs) || o.Pallets < 1 {
		return nil, fmt.Errorf("order %s has %d trucks and %d pallets, and needs one or two trucks and a load", o.ID, len(o.Trucks), o.Pallets)
	}
	data := make([]byte, 0, 64+len(o.Manifest))
	data = binary.AppendVarint(binary.AppendVarint(data, o.Pallets), o.Deadline.UnixMilli())
	for _, name := range append([]string{o.ID, o.Shipper}, o.Trucks...) {
		if name == "" || strings.ContainsAny(name, " \n") {
			return nil, fmt.Errorf("order %s: the name %q is not one word", o.ID, name)
		}
		data = append(append(data, name...), ' ')
	}
	data[len(data)-1] = '\n'
	return append(data, o.Manifest...), nil
}

func (o *Order) DecodeKeelson(data []byte) error {
	var numbers [2]int64
	for i := range numbers {
		number, size := binary.Varint(data)
		if size <= 0 {
			return errMalformed
		}
		numbers[i], data = number, data[size:]
	}
	line, manifest, _ := bytes.Cut(data, []byte{'\n'})
	names := strings.Split(string(line), " ")
	if len(names) < 3 || len(names) > 2+len(legs) {
		return errMalformed
	}
	*o = Order{names[0], names[1], names[2:], numbers[0], time.UnixMilli(numbers[1]), bytes.Clone(manifest)}
	return nil
}

func (r *Receipt) EncodeKeelson() ([]byte, error) {
	return append([]byte{byte(r.Status), r.Reserved}, r.Carrier...), nil
}

func (r *Receipt) DecodeKeelson(data []byte) error {
	if len(data) < 2 || Status(data[0]) > Declined {
		return errMalformed
	}
	*r = Receipt{Status(data[0]), data[1], string(data[2:])}
	return nil
}
