package objects

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
)

// asksAtOnce bounds the small requests that are on their way together.
const asksAtOnce = 16

// Exists asks for an object by its name.
func Exists(ctx context.Context, s Store, name string) (bool, error) {
	_, err := s.Stat(ctx, name)
	if errors.Is(err, ErrMissing) {
		return false, nil
	}
	return err == nil, err
}

// ReadAll fails with ErrShort for an object that is empty, or larger than any sound one.
func ReadAll(ctx context.Context, s Store, name string, maxBytes int64) ([]byte, error) {
	object, err := s.Stat(ctx, name)
	if err != nil {
		return nil, err
	} else if object.Size == 0 || object.Size > maxBytes {
		return nil, fmt.Errorf("%s/%s has %d bytes: %w", s, name, object.Size, ErrShort)
	}
	data := make([]byte, object.Size)
	return data, s.Read(ctx, name, 0, data)
}

// LastAfter follows numbered objects from one on, in growing strides, and gives a number whose next is missing.
func LastAfter(ctx context.Context, s Store, number int, nameOf func(int) string) (int, error) {
	for stride := 1; stride > 0; {
		there, err := Exists(ctx, s, nameOf(number+stride))
		switch {
		case err != nil:
			return 0, err
		case there:
			number, stride = number+stride, 2*stride
		default:
			stride /= 2
		}
	}
	return number, nil
}

// AskEach makes several small requests at a time, and gives the answers in order.
func AskEach[In, Out any](ctx context.Context, items []In, ask func(context.Context, In) (Out, error)) ([]Out, error) {
	answers := make([]Out, len(items))
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(asksAtOnce)
	for i, item := range items {
		all.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				answers[i], err = ask(ctx, item)
			}
			return err
		})
	}
	return answers, all.Wait()
}

// DeleteAll deletes several objects at a time.
func DeleteAll(ctx context.Context, s Store, names []string) error {
	_, err := AskEach(ctx, names, func(ctx context.Context, name string) (struct{}, error) { return struct{}{}, s.Delete(ctx, name) })
	return err
}
