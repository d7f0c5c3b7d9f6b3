package clients

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/chaos/history"
)

// lettersPerRun are posted before a courier's rest, and as many after it.
const lettersPerRun = 3

// delivery is the input of a courier, a workflow that posts letters, and sleeps
// or waits for long enough to leave its worker.
type delivery struct {
	Token, Post string
	Nap         time.Duration
	// Waits makes it wait for a signal, which comes only when the faults have ended.
	Waits bool
}

var courier = keelson.NewWorkflow[delivery, []effect]("courier")

// inboxOf is the stream, on another route, to which each record of a post is sent.
func inboxOf(post string) string { return strings.Replace(post, "post", "inbox", 1) }

func runCourier(run *keelson.Run, d delivery) (letters []effect, err error) {
	for n := range 2 * lettersPerRun {
		if n == lettersPerRun {
			if err = keelson.Sleep(run, "nap", d.Nap); err == nil && d.Waits {
				_, err = nudge.Wait(run, keelson.Forever)
			}
			if err != nil {
				return nil, err
			}
		}
		letter, err := keelson.Commit(run, fmt.Sprint("letter ", n), func(tx *keelson.Tx) (effect, error) {
			value := fmt.Sprint(d.Token, "/", n)
			offset, err := tally(tx, d.Post, value)
			if err == nil {
				_, err = streams.AppendTx(tx.Outbox(), inboxOf(d.Post), value)
			}
			return effect{d.Post, value, strconv.FormatUint(offset, 10)}, err
		})
		if err != nil {
			return nil, err
		}
		letters = append(letters, letter)
	}
	return letters, nil
}

// Outboxes keeps messages in flight between many routes. Each inbox must end up as a copy of its
// post, which shows their order. It needs workers: see RunWorker.
func Outboxes(_ context.Context, l *Load) (Finish, error) {
	posts := routed("post", 16)
	var deliveries begun[delivery]
	l.write(6, 200*time.Millisecond, func(a *actor) {
		d := delivery{Token: a.token(), Post: a.pick(posts), Nap: a.upTo(8 * time.Second), Waits: a.oneIn(8)}
		a.insist(func(ctx context.Context) error {
			_, err := courier.Start(ctx, a.client, d.id(), d, keelson.StartOptions{})
			return err
		})
		deliveries.add(d)
	})
	return func(ctx context.Context) error {
		if err := deliveries.audit(ctx, l, (*actor).auditDelivery); err != nil {
			return err
		}
		var inboxes []string
		for _, post := range posts {
			inboxes = append(inboxes, inboxOf(post))
			l.note(history.Op{Kind: history.Mirror, Name: inboxOf(post), Expect: post})
		}
		if err := l.awaitMail(ctx, inboxes); err != nil {
			return err
		}
		return l.seal(ctx, slices.Concat(posts, inboxes))
	}, nil
}

func (d delivery) id() string { return d.Post + "/" + d.Token }

func (a *actor) auditDelivery(ctx context.Context, d delivery) error {
	if d.Waits {
		if _, err := nudge.Send(ctx, a.client, d.id(), d.Token, keelson.SignalOptions{}); err != nil {
			return err
		}
	}
	if _, err := a.awaitEnd(ctx, d.id()); err != nil {
		return err
	}
	letters, err := courier.Await(ctx, a.awaiter(), d.id())
	if err != nil {
		return fmt.Errorf("run %s: %w", d.id(), err)
	}
	around := []string{stepName(d.id(), fmt.Sprint("letter ", lettersPerRun-1)), stepName(d.id(), fmt.Sprint("letter ", lettersPerRun))}
	a.note(history.Op{Kind: history.Slept, Name: d.id(), Span: d.Nap, Values: around})
	for _, letter := range letters {
		a.note(letter.op())
		a.note(effect{Stream: inboxOf(d.Post), Value: letter.Value}.op())
	}
	return nil
}
