package workload

import (
	"fmt"
	"strconv"
	"strings"
)

// These are the names in package tidewell, for searches.
const BookingWorkflow, AcceptedSignal = "booking", "accepted"

// Names say nothing of each other, so only chance puts two of them in one partition.

// CloneDigits is how many the names of cloned sleepers and of ended runs have.
const CloneDigits = 9

func (w *Workload) BookingName(booking int) string {
	if booking < w.Clones() {
		return fmt.Sprintf("b%0*d", CloneDigits, booking)
	}
	return "b" + strconv.Itoa(booking)
}

func EndedName(run int) string       { return fmt.Sprintf("e%0*d", CloneDigits, run) }
func TruckName(truck int) string     { return "t" + strconv.Itoa(truck) }
func ShipperName(shipper int) string { return "s" + strconv.Itoa(shipper) }

// ParseBooking finds the booking whose name ends a string.
func ParseBooking(s string) (booking int, ok bool) {
	at := strings.LastIndexByte(s, 'b')
	number, err := strconv.ParseUint(s[at+1:], 10, 31)
	return int(number), at >= 0 && err == nil
}
