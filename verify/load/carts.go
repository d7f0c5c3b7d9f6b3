package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson"
	"keelson.dev/keelson/verify/record"
)

var (
	cart    = keelson.NewWorkflow[string, string](record.Cart)
	carts   = keelson.NewQueue[string]("carts")
	courier = keelson.NewWorkflow[errand, string](record.Courier)
	// A cart reads its signals as lists. They are sent as plain text, so that some can be garbled.
	itemAsRead = keelson.NewSignal[[]string](record.Added)
	itemAsSent = keelson.NewSignal[string](record.Added)
)

// fillACart reads a few signals, and lingers before it ends, so that many arrive too late for it.
// If it continues as new, its input has what it has read, since the history of that is then gone.
func fillACart(run *keelson.Run, readBefore string) (string, error) {
	var read []string
	for range 2 {
		item, err := itemAsRead.Wait(run, 150*time.Millisecond)
		if errors.Is(err, keelson.ErrTimeout) {
			break
		} else if err != nil {
			return "", err
		}
		read = append(read, record.Listed(item[0]))
	}
	if err := keelson.Sleep(run, record.Nap, 40*time.Millisecond); err != nil {
		return "", err
	}
	switch {
	case len(read) == 2 && readBefore == "":
		return "", cart.ContinueAsNew(strings.Join(read, " "))
	case len(read) == 1:
		return "", errors.New("a cart with one item fails")
	}
	return "", nil
}

// notebook is a list that many actors add to, for the audit.
type notebook[T any] struct {
	mu    sync.Mutex
	lines []T
}

func (n *notebook[T]) add(line T) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lines = append(n.lines, line)
}

func (n *notebook[T]) all() []T {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.lines)
}

// sharedID is the same for all actors during a second, so that their requests race.
func sharedID(prefix string) string { return fmt.Sprint(prefix, "-", int64(record.Now()/time.Second)) }

// harmedCart begins the ids whose runs are canceled, terminated and replaced.
const harmedCart = record.Cart + "-harmed"

func (l *Load) startCarts(context.Context) error {
	// These ids have one run each, which takes plain signals.
	l.repeat(l.writers, 2, 60*time.Millisecond, func(a *actor) {
		id := sharedID(record.Cart + "-single")
		a.launch(record.Op{Name: id, Workflow: record.Cart})
		l.addAnItem(a, id, false)
	})
	// These have one run after another, which nobody stops.
	l.repeat(l.writers, 4, 80*time.Millisecond, func(a *actor) { l.addAnItem(a, sharedID(record.Cart+"-open"), a.IntN(4) > 0) })
	l.repeat(l.writers, 4, 80*time.Millisecond, func(a *actor) {
		switch id := sharedID(harmedCart); a.IntN(12) {
		case 0:
			a.control(id, a.pick([]string{"cancel", "terminate"}))
		case 1:
			a.launch(record.Op{Name: id, Workflow: record.Cart, IfRunning: record.PolicyReplace, IfEnded: record.PolicyReplace})
		default:
			l.addAnItem(a, id, a.IntN(2) == 0)
		}
	})
	l.repeat(l.writers, 2, 100*time.Millisecond, l.sendACourier)
	l.repeat(l.writers, 2, 200*time.Millisecond, orderACart)
	return nil
}

// orderACart pushes a job whose run id others want too. Its payload becomes a cart's input, and so counts as
// read, or it must be listed like a signal that nobody read.
func orderACart(a *actor) {
	a.try(record.Op{Kind: record.Send, Name: sharedID(record.Cart + "-job"), Value: a.unique()}, a.patience(), func(ctx context.Context, op *record.Op) error {
		_, err := carts.Push(ctx, a.sdk, op.Value, keelson.PushOptions{RunID: op.Name})
		op.Number = oneIf(err == nil)
		return err
	})
}

// errand is a signal for a courier to send.
type errand struct {
	Cart, Item, Marker string
	WithStart          bool
}

// runAnErrand sends from an outbox, which has nobody to refuse to, so a signal that is too late must be listed.
// A key follows it to the same route, by which the audit can tell that it has arrived.
func runAnErrand(run *keelson.Run, e errand) (string, error) {
	return keelson.Commit(run, record.Courier, func(tx *keelson.Tx) (string, error) {
		var opts keelson.SignalOptions
		if e.WithStart {
			opts.Start = cart.NewRun("")
		}
		_, err := itemAsSent.SendTx(tx.Outbox(), e.Cart, e.Item, opts)
		return "", errors.Join(err, keys.PutTx(tx.Outbox(), e.Marker, "sent"))
	})
}

// sendACourier counts the signal as accepted once the courier's start is.
func (l *Load) sendACourier(a *actor) {
	send := record.Op{Kind: record.Send, Name: sharedID(record.Cart + a.pick([]string{"-single", "-single", "-late"})), Value: record.Listed(a.unique())}
	if a.IntN(2) == 0 {
		send.Name, send.Workflow = sharedID(record.Cart+"-open"), record.Cart
	} else {
		l.addressees.add(send.Name)
	}
	id := "courier-" + a.unique()
	e := errand{Cart: send.Name, Item: send.Value, Marker: "{" + send.Name + "}" + id, WithStart: send.Workflow != ""}
	if a.try(send, a.patience(), func(ctx context.Context, op *record.Op) error {
		_, err := courier.Start(ctx, a.sdk, id, e)
		op.Number = oneIf(err == nil)
		return err
	}).Outcome == record.OK {
		l.markers.add(e.Marker)
	}
}

// startAddressees gives a run to each id that has none. A signal from an outbox is kept for a run that has
// not started, so until then it is rightly neither read nor listed.
func (l *Load) startAddressees(context.Context) error {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(l.addressees.all()))) {
		start := record.Op{Kind: record.Launch, Name: id, Workflow: record.Cart, IfRunning: record.PolicyUseExisting, IfEnded: record.PolicyUseExisting}
		if err := l.audit(start, l.auditor.sendALaunch); err != nil {
			return err
		}
	}
	return nil
}

// cartsAreOnTheirWay names a job or a signal from an outbox that has not yet come to its run id.
func (l *Load) cartsAreOnTheirWay(ctx context.Context) error {
	if info, err := carts.Describe(ctx, l.auditor.sdk); err != nil || info != (keelson.QueueInfo{}) {
		return errors.Join(err, fmt.Errorf("the queue of carts has %+v", info))
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(32)
	for _, marker := range l.markers.all() {
		readers.Go(func() error {
			_, err := keys.Get(ctx, l.auditor.sdk, marker)
			return err
		})
	}
	return readers.Wait()
}

// addAnItem sends a signal, and often repeats it. The audit repeats it once more, when every run has ended.
func (l *Load) addAnItem(a *actor, id string, withStart bool) {
	send := record.Op{Kind: record.Send, Name: id, Value: record.Listed(a.unique())}
	if a.IntN(10) == 0 {
		send.Value = a.unique()
	}
	l.signals.add(send)
	if withStart {
		send.Workflow = record.Cart
	}
	for a.try(send, a.patience(), a.sendAnItem); a.IntN(3) == 0; a.try(send, a.patience(), a.sendAnItem) {
		time.Sleep(a.upTo(300 * time.Millisecond))
	}
}

func (a *actor) sendAnItem(ctx context.Context, op *record.Op) error {
	if a.prefersHTTP() {
		body := object{"runId": op.Name, "name": record.Added, "payload": []byte(op.Value), "key": op.Value}
		if op.Workflow != "" {
			body["start"] = object{"workflow": op.Workflow}
		}
		r, err := a.web.call(ctx, op, "Workflows/Signal", body)
		op.Number = oneIf(r.Accepted)
		return err
	}
	opts := keelson.SignalOptions{Key: op.Value}
	if op.Workflow != "" {
		opts.Start = cart.NewRun("")
	}
	accepted, err := itemAsSent.Send(ctx, a.sdk, op.Name, op.Value, opts)
	op.Number = oneIf(accepted)
	return err
}

// repeatSignals asks what became of each signal. The answer may be a refusal.
func (l *Load) repeatSignals() error {
	var senders errgroup.Group
	senders.SetLimit(32)
	for _, send := range l.signals.all() {
		senders.Go(func() error {
			if op := l.auditor.try(send, readPatience, l.auditor.sendAnItem); op.Outcome != record.OK && op.Code != "run_ended" && op.Code != "not_found" {
				return fmt.Errorf("%v", &op)
			}
			return nil
		})
	}
	return senders.Wait()
}

// isDoubtOfAHarmedCart tells of the letter that a terminate between two steps leaves. A cart has no compensations, so any other is wrong.
func isDoubtOfAHarmedCart(about *keelson.UndeliveredInfo) bool {
	return about.Kind == "compensation" && about.Reason == "in_doubt" && about.Step == "" && strings.HasPrefix(about.Target, harmedCart)
}

func (a *actor) undelivered(ctx context.Context, op *record.Op) error {
	for job, err := range keelson.Undelivered.DeadLetters(ctx, a.sdk) {
		if err != nil {
			return err
		}
		if about := job.Undelivered; about.Signal == record.Added || about.Workflow == record.Cart && !isDoubtOfAHarmedCart(about) {
			op.Items = append(op.Items, record.Item{Name: about.Target, Value: string(job.Payload), Error: string(about.Reason)})
		}
	}
	return nil
}
