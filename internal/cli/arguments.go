package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/textfile"
)

// optional is args[i], or "" if there are fewer.
func optional(args []string, i int) string {
	if i >= len(args) {
		return ""
	}
	return args[i]
}

// value is an argument's bytes, or those of standard input for "-".
func (s *session) value(arg string) ([]byte, error) {
	if arg != "-" {
		return []byte(arg), nil
	}
	data, err := io.ReadAll(io.LimitReader(s.cmd.InOrStdin(), api.MaxCommandBytes+1))
	if len(data) > api.MaxCommandBytes {
		return nil, fmt.Errorf("standard input has more than the %d bytes that one request can hold", api.MaxCommandBytes)
	}
	return data, err
}

// valueIfAny is what a workflow's code is given. Without an argument that is no bytes, which Go reads as struct{}.
// JSON is passed on in UTF-8, however its file was saved.
func (s *session) valueIfAny(args []string) ([]byte, error) {
	if len(args) == 0 {
		return nil, nil
	}
	data, err := s.value(args[0])
	if text, notText := textfile.Decode(data); notText == nil && json.Valid(text) {
		return text, err
	}
	return data, err
}

// given is a flag's value, or nil if the user left the flag out.
func given[T any](s *session, flag string, value T) *T {
	if !s.cmd.Flags().Changed(flag) {
		return nil
	}
	return &value
}

func consistency(stale bool) api.Consistency {
	if stale {
		return api.Consistency_CONSISTENCY_STALE
	}
	return api.Consistency_CONSISTENCY_LINEARIZABLE
}

// parseTime takes a time such as 2027-01-04T16:00:00Z, or a duration such as 10m for that long ago.
func parseTime(text string) (ms int64, err error) {
	if text == "" {
		return 0, nil
	}
	if ago, err := time.ParseDuration(text); err == nil {
		if ago < 0 {
			return 0, fmt.Errorf("the age %s is negative: an age counts back from now, so give %s", text, text[1:])
		}
		return time.Now().Add(-ago).UnixMilli(), nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, fmt.Errorf("%q is neither a time such as 2027-01-04T16:00:00Z nor an age such as 10m", text)
	}
	return at.UnixMilli(), nil
}

func parseNumber(what, text string) (uint32, error) {
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("the %s must be a number, not %q", what, text)
	}
	return uint32(n), nil
}

// readDecimals has all flags for whole numbers read in base 10, as arguments are. The library takes 010 for 8.
func readDecimals(cmd *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{cmd.Flags(), cmd.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if kind := strings.TrimRight(flag.Value.Type(), "0123456789"); kind == "int" || kind == "uint" {
				flag.Value = decimal{flag.Value}
			}
		})
	}
	for _, inner := range cmd.Commands() {
		readDecimals(inner)
	}
}

type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	n, ok := new(big.Int).SetString(text, 10)
	if !ok {
		return errors.New("it is not a whole number in base 10")
	}
	return d.Value.Set(n.String())
}

// ttlFlag adds --ttl. The cluster takes 0 for never, which is the opposite of what a script means that has worked out that no time is left.
func ttlFlag(cmd *cobra.Command, ttl *time.Duration, usage string) {
	cmd.Flags().DurationVar(ttl, "ttl", 0, usage)
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *ttl == 0 && cmd.Flags().Changed("ttl") {
			return errors.New("--ttl is 0: give a time above that, or leave the flag out for no expiry")
		}
		return nil
	}
}
