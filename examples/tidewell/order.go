package tidewell

import (
	"fmt"
	"slices"
	"time"

	"keelson.dev/keelson"
)

// Order is what a shipper asks for. Like a Receipt, it is stored as JSON, which the booking in TypeScript reads too.
type Order struct {
	ID       string    `json:"id"`
	Shipper  string    `json:"shipper"`
	Trucks   []string  `json:"trucks"` // one for each leg: one or two
	Pallets  int64     `json:"pallets"`
	Deadline time.Time `json:"deadline"` // for a carrier to accept
	Manifest []byte    `json:"manifest"`
	// Rest has the fields that newer shippers send, so that an order which is stored again keeps them.
	Rest keelson.Rest `json:",embed,omitzero"`
}

func (o Order) check() error {
	if len(o.Trucks) == 0 || len(o.Trucks) > len(legs) || o.Pallets < 1 {
		return fmt.Errorf("order %s has %d trucks and %d pallets, and needs one or two trucks and a load", o.ID, len(o.Trucks), o.Pallets)
	}
	return nil
}

// Receipt is how a booking ended.
type Receipt struct {
	Status Status `json:"status"`
	// Reserved counts the legs that were reserved. Unless the booking was paid, they were given back.
	Reserved uint8 `json:"reserved"`
	// Carrier is empty if none accepted in time.
	Carrier string `json:"carrier,omitempty"`
}

// Status is one of the three ways in which a booking ends. In JSON it is a word.
type Status uint8

const (
	Paid Status = iota + 1
	Full
	Declined
)

var statusNames = []string{"unfinished", "paid", "full", "declined"}

func (s Status) String() string { return statusNames[s] }

func (s Status) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (s *Status) UnmarshalText(text []byte) error {
	i := slices.Index(statusNames, string(text))
	if i < 0 {
		return fmt.Errorf("the status %q is none of %v", text, statusNames)
	}
	*s = Status(i)
	return nil
}
