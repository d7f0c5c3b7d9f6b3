// Package cli is the keelson command: a noun, then a verb.
//
// Each noun has a file of its name. The verbs of cluster are also in status.go, settings.go, operations.go,
// recover.go, upgrade.go and wait.go, and those of workflow in runs.go. All are built from the same parts:
//
//	verbs.go      the kinds of command
//	session.go    one run of a verb, and its requests through a driver
//	calls.go      an operator's calls to a node's services; follow.go watches what they have begun
//	arguments.go  reading arguments and flags
//	output.go     tables for people, and JSON for scripts
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/wire/trust"
)

// Exit codes. A script that gets exitFailed knows that its request was not applied.
const (
	exitFailed  = 1
	exitUnknown = 3
)

// errLogged fails a command that has said why in its log.
var errLogged = errors.New("see the log")

// afterWrite is the failure of a command that has changed something already, and so must not be blindly repeated.
type afterWrite struct{ error }

// Error leaves out a refusal's "not applied", which is true only of the last request.
func (e afterWrite) Error() string {
	return "the command has made a change, and then failed: " + strings.ReplaceAll(e.error.Error(), ", not applied)", ")")
}
func (e afterWrite) Unwrap() error { return e.error }

const defaultTimeout = 15 * time.Second

// globals are the flags that all commands share.
type globals struct {
	addr, namespace  string
	token, ca, certs string
	json             bool
	timeout          time.Duration
}

// Main runs the command that os.Args names, and returns the exit code. The command's context ends
// at the first Ctrl-C or SIGTERM, and a second ends the process.
func Main() int {
	hideToken()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	err := newRoot().ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	if errors.Is(err, errLogged) {
		return exitFailed
	}
	if !wantsJSON(os.Args[1:]) || printJSON(escaping{os.Stderr}, asMessage(err)) != nil {
		fmt.Fprintln(escaping{os.Stderr}, "keelson:", err)
	}
	if asMessage(err).OutcomeUnknown {
		return exitUnknown
	}
	return exitFailed
}

// wantsJSON reads the arguments anew, since the command's own reading ends at the first mistake.
func wantsJSON(args []string) bool {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	flags.BoolP("help", "h", false, "") // or the set would print its own
	asJSON := flags.Bool("json", false, "")
	return flags.Parse(args) == nil && *asJSON
}

// asMessage is the refusal in err, with err's whole text. An error of the command's own has no code.
func asMessage(err error) *api.Error {
	message := proto.CloneOf(cmp.Or(driver.Refusal(err), new(api.Error)))
	if text := err.Error(); text != message.Error() {
		message.Message = text
	}
	message.OutcomeUnknown = message.OutcomeUnknown || errors.As(err, new(afterWrite))
	return message
}

func newRoot() *cobra.Command {
	g := new(globals)
	root := &cobra.Command{
		Use:   "keelson",
		Short: "Keys, streams, work queues and durable workflows, over one connection",
		Long: `Keys, streams, work queues and durable workflows, over one connection.

The exit code is 1 for a request that was not applied, and 3 for one whose outcome is unknown.
It is also 3 if a command fails after it has made a change, or stops waiting for a run that may go on.
Each command's --help has all of its flags, and examples.`,
		Example: `  keelson dev &
  keelson kv put greeting hello
  keelson kv get greeting`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&g.addr, "addr", cmp.Or(os.Getenv("KEELSON_ADDR"), api.DefaultAddr), "nodes to connect to, with commas between them ($KEELSON_ADDR)")
	flags.StringVarP(&g.namespace, "namespace", "n", cmp.Or(os.Getenv("KEELSON_NAMESPACE"), api.DefaultNamespace), "the namespace of all names ($KEELSON_NAMESPACE)")
	// The variable is not the flag's default, which the help would print.
	flags.StringVar(&g.token, "token", "", "what gives you rights in a secured cluster; other users can see a flag while the command starts, so prefer $KEELSON_TOKEN")
	flags.StringVar(&g.ca, "ca", "", "a secured cluster's ca.crt, which turns TLS on ($KEELSON_CA)")
	flags.StringVar(&g.certs, "certs", "", "an operator's folder of certificates, in place of --token and --ca ($KEELSON_CERTS)")
	flags.BoolVar(&g.json, "json", false, "print JSON as the HTTP API does, one object on each line; an error goes to standard error")
	flags.DurationVar(&g.timeout, "timeout", defaultTimeout, "how long to keep trying a request")
	root.SetFlagErrorFunc(explainFlag)
	root.AddCommand(
		devCommand(), nodeCommand(), g.clusterCommand(), g.certsCommand(), g.tokenCommand(), g.backupCommand(), g.archiveCommand(), g.restoreCommand(),
		g.kvCommand(), g.streamCommand(), g.queueCommand(), g.txCommand(), g.workflowCommand(), g.limitCommand(), g.benchCommand(),
		g.debugCommand(), g.versionCommand(),
	)
	readDecimals(root)
	return root
}

// reach says how to reach a node. Every verb's connections come from it.
func (g *globals) reach() (trust.Client, error) { return trust.NewClient(g.token, g.ca, g.certs) }

var negativeNumber = regexp.MustCompile(`shorthand flag: .* in (-\d+)$`)

func explainFlag(_ *cobra.Command, err error) error {
	if match := negativeNumber.FindStringSubmatch(err.Error()); match != nil {
		return fmt.Errorf("%s looks like a flag: put it last, after --, as in -- %[1]s", match[1])
	}
	return err
}
