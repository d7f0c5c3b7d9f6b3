package hosting

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/wire/transport"
)

// restsOn sends ten stretches a second for so long, and gives the lane's rests in seconds.
func restsOn(length time.Duration, path func(stretch int) transport.Path) (rests []int) {
	var n narrowness
	for now, i := time.Duration(0), 0; now < length; now, i = now+100*time.Millisecond, i+1 {
		if rest := n.restFor(now, path(i)); rest > 0 {
			rests, now = append(rests, int(rest.Seconds())), now+rest
		}
	}
	return rests
}

func TestALaneLeavesAPathOnWhichItsPacketsQueueOrAreLost(t *testing.T) {
	const ms = time.Millisecond
	doubling := []int{10, 20, 40, 80, 160, 320, 320}
	for name, c := range map[string]struct {
		path func(int) transport.Path
		want []int
	}{
		"unknown":  {func(int) transport.Path { return transport.Path{} }, nil},
		"far away": {func(int) transport.Path { return transport.Path{RoundTrip: 95 * ms, BestRoundTrip: 80 * ms} }, nil},
		"late now and then": {func(i int) transport.Path {
			return transport.Path{RoundTrip: time.Duration(i%18) * 700 * time.Microsecond, Resent: uint32(i / 50)}
		}, nil},
		"queueing": {func(int) transport.Path { return transport.Path{RoundTrip: 15 * ms, BestRoundTrip: ms} }, doubling},
		"dropping": {func(i int) transport.Path { return transport.Path{Resent: uint32(i)} }, doubling},
		"crowded once in five minutes": {func(i int) transport.Path {
			if i%3000 < 2 {
				return transport.Path{RoundTrip: 50 * ms}
			}
			return transport.Path{}
		}, []int{10, 10, 10}},
	} {
		if got := restsOn(15*time.Minute, c.path); !slices.Equal(got, c.want) {
			t.Errorf("%s: it rested for %v s, want %v", name, got, c.want)
		}
	}
}
