package keelson_test

import (
	"context"
	"errors"
	"fmt"

	"keelson.dev/keelson"
)

var ErrNoDriver = keelson.NewError("no_driver", "no driver is free")

type Overweight struct{ Kilos int }

func (o Overweight) Error() string     { return fmt.Sprint("the load is ", o.Kilos, " kg too heavy") }
func (Overweight) FailureCode() string { return "overweight" }

func ExampleFailure() {
	dispatch := keelson.NewWorkflow[int, string]("dispatch")
	ctx, client, stop := exampleWorker(func(w *keelson.Worker) {
		dispatch.Handle(w, func(run *keelson.Run, kilos int) (string, error) {
			err := run.Call("weigh", func(context.Context, string) error {
				if kilos > 1000 {
					return keelson.Permanent(Overweight{kilos - 1000})
				}
				return keelson.Permanent(ErrNoDriver)
			})
			if over, ok := errors.AsType[Overweight](err); ok {
				return fmt.Sprint("unload ", over.Kilos, " kg"), nil
			}
			return "", err
		})
	})
	defer stop()

	fmt.Println(dispatch.Execute(ctx, client, "heavy", 1200))
	_, err := dispatch.Execute(ctx, client, "light", 800)
	fmt.Println(errors.Is(err, ErrNoDriver))
	// Output:
	// unload 200 kg <nil>
	// true
}
