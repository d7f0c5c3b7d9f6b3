package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
)

// setting is a flag of the verb configure: a duration, or else a number.
type setting struct {
	name, usage string
	// change is its field of the request, and value reads it from the answer.
	change   **int64
	value    func(*api.Settings) int64
	isNumber bool
}

func settingsOf(c *api.Configure) []setting {
	type of = api.Settings
	return []setting{
		{"watch-window", "how far back a watch can resume", &c.WatchWindowMs, (*of).GetWatchWindowMs, false},
		{"idempotency-retention", "how long an idempotency key is remembered", &c.IdempotencyRetentionMs, (*of).GetIdempotencyRetentionMs, false},
		{"run-retention", "how long a run is kept after it has ended", &c.RunRetentionMs, (*of).GetRunRetentionMs, false},
		{"stream-retention", "how long records are kept, unless their stream says otherwise; 0 is for ever", &c.StreamRetentionMs, (*of).GetStreamRetentionMs, false},
		{"replace-after", "how long a node may be silent before it is replaced; 0 is for ever", &c.ReplaceAfterMs, (*of).GetReplaceAfterMs, false},
		{"balance-after", "how long replicas and leaders may be spread unevenly; 0 is for ever, and switches the balancer off", &c.BalanceAfterMs, (*of).GetBalanceAfterMs, false},
		{"split-after", "how long a partition may be too busy or too large before it is split; 0 is for ever", &c.SplitAfterMs, (*of).GetSplitAfterMs, false},
		{"split-commands-per-s", "the load above which a partition is too busy", &c.SplitCommandsPerS, (*of).GetSplitCommandsPerS, true},
		{"split-bytes", "the size, without history, above which a partition is too large", &c.SplitBytes, (*of).GetSplitBytes, true},
	}
}

func (g *globals) clusterConfigure() *cobra.Command {
	var change api.Configure
	var zones api.Zones
	settings := settingsOf(&change)
	cmd := g.bareVerb("configure", cobra.NoArgs, "Change settings, and show them all",
		"  keelson cluster configure --watch-window 1h --run-retention 168h\n  keelson cluster configure --balance-after 0\n  keelson cluster configure --leader-zones a",
		func(s *session, _ []string) error {
			for _, setting := range settings {
				*setting.change = given(s, setting.name, setting.readFlag(s.cmd.Flags()))
			}
			if s.cmd.Flags().Changed("leader-zones") {
				change.LeaderZones = &zones
			}
			now, err := administer(s, apiconnect.ClusterClient.Configure, &change)
			if err != nil {
				return err
			}
			var fields []field
			for _, setting := range settings {
				fields = append(fields, field{setting.name, setting.show(now)})
			}
			fields = append(fields, field{"leader-zones", cmp.Or(strings.Join(now.LeaderZones, ","), "all alike")})
			return s.printFields(now, fields...)
		})
	for _, setting := range settings {
		setting.addFlag(cmd.Flags())
	}
	// The same flag in cluster.go says what it gains, why it is off and when to turn it on. See journal/design/zones.md.
	listVar(cmd.Flags(), &zones.Names, "leader-zones", `the zones in which partitions should be led; "" makes all alike`)
	return cmd
}

func (s setting) addFlag(flags *pflag.FlagSet) {
	if s.isNumber {
		flags.Int64(s.name, 0, s.usage)
	} else {
		flags.Duration(s.name, 0, s.usage)
	}
}

// readFlag cannot fail for a flag from addFlag.
func (s setting) readFlag(flags *pflag.FlagSet) int64 {
	if s.isNumber {
		n, _ := flags.GetInt64(s.name)
		return n
	}
	d, _ := flags.GetDuration(s.name)
	return api.Millis(d)
}

func (s setting) show(settings *api.Settings) string {
	switch value := s.value(settings); {
	case s.isNumber:
		return fmt.Sprint(value)
	case value == 0:
		return "for ever"
	default:
		return (time.Duration(value) * time.Millisecond).String()
	}
}
