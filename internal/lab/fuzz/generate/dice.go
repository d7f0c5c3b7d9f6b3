package generate

import (
	"math/rand/v2"
)

// Dice decide everything in one trial.
type Dice struct{ *rand.Rand }

// NewDice gives one of a seed's independent streams.
func NewDice(seed, stream uint64) Dice { return Dice{rand.New(rand.NewPCG(seed, stream))} }

// OneIn is true once in n times.
func (d Dice) OneIn(n int) bool { return d.IntN(n) == 0 }

// Pick draws one.
func Pick[T any](d Dice, of ...T) T { return of[d.IntN(len(of))] }
