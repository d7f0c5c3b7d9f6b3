package clients

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// maxLinger is how long a call goes on after the gateway has answered, so that a deploy finds many under way.
const maxLinger = 400 * time.Millisecond

// reviewTime is longer than a worker keeps a sleeping run in memory.
const reviewTime = 300 * time.Millisecond

const insureStep = "insure"

// insuranceOf is the gateway's reference for an order's insurance.
func insuranceOf(order string) string { return "insurance/" + order }

// payments is the part of the booking's code that changes with each version. Every version gives the charge another
// name. Odd ones put a call for insurance in front of it, and even ones remove that again.
type payments struct {
	workerRecord
	gateway *gateway.Client
	version uint32
}

// pay has every other order ask for its version in a branch, after a wait that is long enough for another worker to take it over.
func (p payments) pay(run *keelson.Run, o tidewell.Order) error {
	if crc32.ChecksumIEEE([]byte(o.ID))%2 == 0 {
		return p.payByVersion(run, o)
	}
	return keelson.Parallel(run, "pay", func(run *keelson.Run) error {
		if err := keelson.Sleep(run, "review", reviewTime); err != nil {
			return err
		}
		return p.payByVersion(run, o)
	})
}

func (p payments) payByVersion(run *keelson.Run, o tidewell.Order) error {
	version := p.version
	for version > 0 && !run.VersionAtLeast(version) {
		version--
	}
	if version%2 == 1 {
		if err := p.charge(run, insureStep, insuranceOf(o.ID)); err != nil && !errors.Is(err, gateway.ErrDeclined) {
			return err
		}
	}
	return p.charge(run, fmt.Sprint("charge-", version), o.ID)
}

func (p payments) charge(run *keelson.Run, step, reference string) error {
	_, err := keelson.Call(run, step, func(ctx context.Context, key string) (struct{}, error) {
		p.note(history.Op{Kind: history.Charging, Name: reference, Expect: key, Number: uint64(p.version)})
		err := p.gateway.Charge(ctx, key, reference)
		wait.For(ctx, rand.N(maxLinger))
		if errors.Is(err, gateway.ErrDeclined) {
			err = keelson.Permanent(err)
		}
		return struct{}{}, err
	}, keelson.StepOptions{FirstDelay: time.Millisecond, MaxDelay: 5 * time.Second})
	return err
}

// noteInsurance records whether a booking's history has insurance, which the gateway must then have charged once, and otherwise never.
func (a *actor) noteInsurance(o tidewell.Order, h *keelson.History) {
	if slices.ContainsFunc(h.Steps, func(s keelson.StepRecord) bool { return s.Name == insureStep && s.Err == nil }) {
		a.note(history.Op{Kind: history.Booked, Name: insuranceOf(o.ID), Value: tidewell.Paid.String()})
	}
}
