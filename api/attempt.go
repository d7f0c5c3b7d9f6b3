package api

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
)

// AttemptToken names one attempt at a call. As text it is the condition of a checkpoint, and opaque to users.
type AttemptToken struct {
	// RunID and Epoch are the hold under which the attempt was begun.
	RunID string
	Epoch uint64
	// Branch and Number are the call's place.
	Branch string
	Number uint32
	// Failures counts the call's failed attempts before this one.
	Failures uint32
}

// String gives "EPOCH:FAILURES:NUMBER:BRANCH@RUN".
func (t AttemptToken) String() string {
	text := make([]byte, 0, 128)
	for _, n := range [...]uint64{t.Epoch, uint64(t.Failures), uint64(t.Number)} {
		text = append(strconv.AppendUint(text, n, 10), ':')
	}
	return string(append(append(append(text, t.Branch...), '@'), t.RunID...))
}

// ParseAttemptToken accepts only what String gives, for a token that has a run.
func ParseAttemptToken(text string) (t AttemptToken, ok bool) {
	ok = true
	number := func(bits int) uint64 {
		var digits string
		digits, text, _ = strings.Cut(text, ":")
		n, err := strconv.ParseUint(digits, 10, bits)
		ok = ok && err == nil && (digits[0] != '0' || digits == "0")
		return n
	}
	t.Epoch, t.Failures, t.Number = number(64), uint32(number(32)), uint32(number(32))
	t.Branch, t.RunID, _ = strings.Cut(text, "@")
	return t, ok && t.RunID != ""
}

// MarkedTokensSince is the first format in which a partition takes a token with its namespace's mark.
const MarkedTokensSince = 14

// HasMarkedToken tells whether the command needs that format.
func (c *Command) HasMarkedToken() bool {
	return slices.ContainsFunc(c.Conditions, func(condition *Condition) bool {
		if !isAttempt(condition) {
			return false
		}
		token, _ := ParseAttemptToken(condition.GetAttempt())
		return strings.Contains(token.Branch, "_")
	})
}

func markOf(namespace string) string {
	sum := sha256.Sum256([]byte(namespace))
	return hex.EncodeToString(sum[:4])
}

// Marked gives the form of a token that leaves its worker, since a run in another namespace may have the same token.
// The mark is in the branch, which only the run's partition reads.
func (t AttemptToken) Marked(namespace string) AttemptToken {
	t.Branch = markOf(namespace) + "_" + t.Branch
	return t
}

// Unmarked takes off the mark, if there is one, and refuses that of another namespace.
func (t AttemptToken) Unmarked(namespace string) (AttemptToken, *Error) {
	mark, branch, isMarked := strings.Cut(t.Branch, "_")
	if !isMarked {
		return t, nil
	}
	if mark != markOf(namespace) {
		return t, Errorf(Code_CODE_INVALID, "the attempt's token is not of the namespace %q: send it to its run's", namespace)
	}
	t.Branch = branch
	return t, nil
}

// AttemptIs gives the condition that makes a transaction a checkpoint.
func AttemptIs(token string) *Condition { return &Condition{Kind: &Condition_Attempt{Attempt: token}} }

func isAttempt(c *Condition) bool {
	_, is := c.GetKind().(*Condition_Attempt)
	return is
}

// IsCheckpoint tells whether an attempt is among the command's conditions.
func (c *Command) IsCheckpoint() bool { return slices.ContainsFunc(c.Conditions, isAttempt) }

func (k *checker) attemptToken(text string) {
	token, ok := ParseAttemptToken(text)
	if !ok {
		k.fail(Code_CODE_INVALID, "%.80q is not an attempt's token: pass on the one that the call's code was given", text)
		return
	}
	k.name("token's run id", token.RunID)
	k.optionalName("token's branch", token.Branch)
}

// errCheckpointElsewhere is for a checkpoint that has these two routes, and perhaps more.
func (c *Command) errCheckpointElsewhere(site, other string) *Error {
	text := c.Conditions[slices.IndexFunc(c.Conditions, isAttempt)].GetAttempt()
	var k checker
	if k.attemptToken(text); k.err != nil {
		return k.err
	}
	token, _ := ParseAttemptToken(text)
	home := Route(token.RunID)
	if site != home {
		other = site
	}
	return Errorf(Code_CODE_CROSS_ROUTE, "a checkpoint of run %q touches the route %q, and must keep to the run's: "+
		"give its names that route in braces, as in progress/{%s}", token.RunID, other, home)
}
