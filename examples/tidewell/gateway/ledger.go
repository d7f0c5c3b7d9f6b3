package gateway

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Outcome is what a request did.
type Outcome uint8

const (
	Unavailable Outcome = iota // nothing
	Charged                    // money moved
	Declined
	Repeated // nothing: its key was decided before
	Refunded // the money of one charge went back
	Voided   // a refund found nothing to give back
)

var outcomeNames = []string{"unavailable", "charged", "declined", "repeated", "refunded", "voided"}

// Entry is one request. In the ledger it is a line: KEY REFERENCE OUTCOME MICROSECONDS.
type Entry struct {
	Key       string
	Reference string
	Outcome   Outcome
	Took      time.Duration // inside the gateway
}

func (e Entry) appendLine(line []byte) []byte {
	for _, word := range []string{e.Key, e.Reference, outcomeNames[e.Outcome]} {
		line = append(append(line, word...), ' ')
	}
	return append(strconv.AppendInt(line, e.Took.Microseconds(), 10), '\n')
}

func readLedger(r io.Reader, visit func(Entry)) error {
	lines := bufio.NewScanner(bufio.NewReaderSize(r, 1<<20))
	for lines.Scan() {
		line := lines.Text()
		key, rest, _ := strings.Cut(line, " ")
		reference, rest, _ := strings.Cut(rest, " ")
		name, rest, _ := strings.Cut(rest, " ")
		outcome := slices.Index(outcomeNames, name)
		micros, err := strconv.ParseInt(rest, 10, 64)
		if outcome < 0 || err != nil {
			return fmt.Errorf("the ledger has the malformed line %q", line)
		}
		visit(Entry{key, reference, Outcome(outcome), time.Duration(micros) * time.Microsecond})
	}
	return lines.Err()
}
