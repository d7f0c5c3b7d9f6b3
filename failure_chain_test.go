package keelson

import (
	"errors"
	"fmt"
	"testing"

	"keelson.dev/keelson/internal/client/codec"
)

type (
	oddError struct {
		Depth int
		Err   error
	}
	evenError struct {
		Depth  int
		Within []struct{ Err error }
	}
)

func (e *oddError) Error() string     { return "<odd> " + e.Err.Error() }
func (e *oddError) Unwrap() error     { return e.Err }
func (*oddError) FailureCode() string { return "odd" }
func (e evenError) Error() string     { return "even" }
func (e evenError) Unwrap() error     { return e.Within[0].Err }
func (evenError) FailureCode() string { return "even" }

// Each error's details hold those of both codes within it, which would grow as the Fibonacci numbers do.
func TestErrorsThatWrapEachOtherInTurnStaySmallAndComeBackWhole(t *testing.T) {
	const depth = 40
	for name, recordsEach := range map[string]bool{"made at once": false, "recorded at each level": true} {
		t.Run(name, func(t *testing.T) {
			err := ErrTimeout
			for level := 1; level <= depth; level++ {
				if level%2 == 1 {
					err = &oddError{level, err}
				} else {
					err = evenError{level, []struct{ Err error }{{err}}}
				}
				failure := encodeFailure(err)
				if size := failure.SizeVT(); size > 500*level {
					t.Fatalf("%d errors take %d bytes", level, size)
				}
				if recordsEach || level == depth {
					err = decodeFailure(failure)
				}
			}
			for level := depth; level > 0; level-- {
				even, foundEven := errors.AsType[evenError](err)
				odd, foundOdd := errors.AsType[*oddError](err)
				if !foundOdd || odd.Depth != level-1+level%2 || foundEven != (level > 1) || even.Depth != level-level%2 || !errors.Is(err, ErrTimeout) {
					t.Fatalf("at level %d the errors are %+v and %+v", level, even, odd)
				}
				if err = odd.Err; level%2 == 0 {
					err = even.Within[0].Err
				}
			}
		})
	}
}

type numberedError struct {
	Number int
	Err    error
}

func (e *numberedError) Error() string       { return "numbered" }
func (e *numberedError) Unwrap() error       { return e.Err }
func (e *numberedError) FailureCode() string { return fmt.Sprint("number", e.Number) }

func TestAChainOfErrorsWithDistinctCodesIsRecordedWithLittleWork(t *testing.T) {
	const depth = 40
	err := ErrTimeout
	for number := range depth {
		err = &numberedError{number, err}
	}
	causes := 0
	if allocations := testing.AllocsPerRun(1, func() { causes = len(encodeFailure(err).Causes) }); allocations > 1e6 || causes != depth+1 {
		t.Errorf("%d causes took %v allocations", causes, allocations)
	}
}

func TestARecordedErrorKeepsTheEpochOfItsOffset(t *testing.T) {
	got, _ := errors.AsType[*Error](decodeFailure(encodeFailure(&Error{Code: "truncated", Offset: 3, Epoch: 1799020800000000})))
	if got.Offset != 3 || got.Epoch != 1799020800000000 {
		t.Errorf("it came back with offset %d and epoch %d", got.Offset, got.Epoch)
	}
}

type misspelled struct{ Word string }

func (misspelled) Error() string { return "a word is misspelled" }

func (misspelled) FailureCode() string { return "misspelled" }

func TestTheFieldsOfAnErrorAreNotChangedEither(t *testing.T) {
	defer func() { _ = recover() }() // In a workflow, the panic blocks the run.
	t.Errorf("they were recorded as %s", new(recorder).causeOf(misspelled{"caf\xe9"}).Details)
}

type looseError struct {
	Err   error
	Value any
	Count int
}

func (looseError) Error() string { return "it is loose" }

func (looseError) FailureCode() string { return "loose" }

func TestAnErrorsDetailsGetTheChecksOfAnyValue(t *testing.T) {
	for _, value := range []any{map[float64]int{1: 1}, []any{map[any]int{1: 1, "1": 2}}, int64(1<<60 + 1)} {
		if data, err := codec.EncodeDetails(looseError{Err: ErrTimeout, Value: value}, new(recorder).writeError, readError); err == nil {
			t.Errorf("%#v was recorded as %s, and would come back as something else", value, data)
		}
	}
	if _, err := codec.EncodeDetails(looseError{Err: ErrTimeout, Value: int64(1 << 60), Count: 1<<60 + 1}, new(recorder).writeError, readError); err != nil {
		t.Error(err)
	}
	if got, ok := errors.AsType[looseError](&Failure{Code: "loose", Details: []byte(`{"Count":null}`)}); ok {
		t.Errorf("a null was read as %d", got.Count)
	}
}
