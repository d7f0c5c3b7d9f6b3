package workload

import (
	"strconv"
	"strings"
)

// Names say nothing of each other, so only chance puts two of them in one partition.

func BookingName(booking int) string { return "b" + strconv.Itoa(booking) }
func TruckName(truck int) string     { return "t" + strconv.Itoa(truck) }
func ShipperName(shipper int) string { return "s" + strconv.Itoa(shipper) }

// ParseBooking finds the booking whose name ends a string.
func ParseBooking(s string) (booking int, ok bool) {
	at := strings.LastIndexByte(s, 'b')
	number, err := strconv.ParseUint(s[at+1:], 10, 31)
	return int(number), at >= 0 && err == nil
}
