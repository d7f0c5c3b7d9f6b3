package workload

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"
)

// A purpose keeps one use of the seed independent of the others.
type purpose uint64

const (
	forArrivals purpose = iota
	forBooking
	forCargo
	forEvents
	forStaleRead
	forFault
	forEnded
	forWake
)

// dice make the draws for one numbered thing. They cost no allocation.
type dice struct{ rand.PCG }

func (w *Workload) dice(p purpose, number int) dice {
	var d dice
	d.Seed(scramble(w.Seed^uint64(p)<<56), scramble(uint64(number)))
	return d
}

// scramble is SplitMix64's finisher: neighbouring seeds must not give related draws.
func scramble(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// unit is uniform in [0, 1).
func (d *dice) unit() float64 { return float64(d.Uint64()>>11) / (1 << 53) }

func (d *dice) chance(share float64) bool { return d.unit() < share }

func (d *dice) seconds(r Range) time.Duration { return Seconds(r[0] + d.unit()*(r[1]-r[0])).Duration() }

// whole includes both ends.
func (d *dice) whole(r Range) int { return int(r[0]) + int(d.unit()*float64(int(r[1])-int(r[0])+1)) }

func (d *dice) bytes(n int) []byte {
	b := make([]byte, 0, n+7)
	for len(b) < n {
		b = binary.LittleEndian.AppendUint64(b, d.Uint64())
	}
	return b[:n]
}

// zipf draws ranks. The standard library's Zipf refuses exponents up to 1.
type zipf struct {
	// weights has the cumulative one of each rank.
	weights []float64
	// guide has the rank at each of some even steps from 0 to 1, so that a draw waits for memory twice and not a dozen times.
	// Their number is a power of two, so a draw finds its step without rounding.
	guide []int32
}

func newZipf(population int, exponent float64) *zipf {
	steps := 1 << bits.Len(uint(population/8))
	z, sum := &zipf{make([]float64, population), make([]int32, steps+1)}, 0.0
	for rank := range z.weights {
		sum += math.Pow(float64(rank+1), -exponent)
		z.weights[rank] = sum
	}
	for step := range z.guide {
		rank, _ := slices.BinarySearch(z.weights, float64(step)/float64(steps)*sum)
		z.guide[step] = int32(rank)
	}
	return z
}

func (z *zipf) draw(d *dice, shift int) int { return z.member(z.rankAt(d.unit()), shift) }

func (z *zipf) rankAt(unit float64) int {
	step := int(unit * float64(len(z.guide)-1))
	first, last := z.guide[step], z.guide[step+1]
	rank, _ := slices.BinarySearch(z.weights[first:last], unit*z.weights[len(z.weights)-1])
	return int(first) + rank
}

func (z *zipf) member(rank, shift int) int {
	n := len(z.weights)
	return (rank + shift%n + n) % n
}
