package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/structpb"

	"keelson.dev/keelson/internal/wire/trust"
)

const nodeNames = `A NODE is the host that it will advertise, and then any other names and addresses, with commas between them.
Copy its folder to its machine, and start it with --certs. Nothing is ever overwritten.`

// certsFlags are those of both verbs.
type certsFlags struct {
	dir       string
	lifetime  time.Duration
	operators []string
}

func (g *globals) certsCommand() *cobra.Command {
	var first, later certsFlags
	init := g.bareVerb("init NODE...", cobra.MinimumNArgs(1), "Make a CA, and certificates for the first nodes and an operator",
		"  keelson certs init db1 db2 db3\n  keelson certs init db1,10.0.0.1 db2,10.0.0.2 db3,10.0.0.3",
		func(s *session, nodes []string) error { return first.issue(s, trust.NewAuthority, nodes) })
	add := g.bareVerb("add [NODE...]", cobra.ArbitraryArgs, "Make certificates for more nodes or operators",
		"  keelson certs add db4\n  keelson certs add --operator alice",
		func(s *session, nodes []string) error { return later.issue(s, trust.OpenAuthority, nodes) })
	first.bind(init, "operator")
	later.bind(add)
	return noun("certs", "Make the certificates that secure a cluster", init, add)
}

func (f *certsFlags) bind(cmd *cobra.Command, operators ...string) {
	cmd.Long = cmd.Short + ".\n\n" + nodeNames
	cmd.Flags().StringVar(&f.dir, "dir", "certs", "the CA's folder, which gets a folder for each node and operator")
	cmd.Flags().DurationVar(&f.lifetime, "valid-for", trust.DefaultLifetime, "how long the certificates last")
	cmd.Flags().StringSliceVar(&f.operators, "operator", operators, "who gets a certificate that counts as admin")
}

func (f *certsFlags) issue(s *session, open func(dir string) (*trust.Authority, error), nodes []string) error {
	var holders []trust.Holder
	for _, names := range nodes {
		holders = append(holders, trust.Holder{Role: trust.Node, Names: strings.Split(names, ",")})
	}
	for _, name := range f.operators {
		holders = append(holders, trust.Holder{Role: trust.Operator, Names: []string{name}})
	}
	if len(holders) == 0 || f.lifetime <= 0 {
		return fmt.Errorf("name a node or an --operator, and keep --valid-for above 0\nusage: %s", s.cmd.UseLine())
	}
	for _, h := range holders {
		if err := h.Check(); err != nil {
			return err
		}
	}
	authority, err := open(f.dir)
	if err != nil {
		return err
	}
	for _, h := range holders {
		dir, err := authority.Issue(h, f.lifetime)
		if err != nil {
			return err
		}
		holder := choose(h.Role == trust.Node, "the node "+strings.Join(h.Names, ", "), "an operator")
		until := time.Now().Add(f.lifetime).Format(time.DateOnly)
		issued := &structpb.Struct{Fields: map[string]*structpb.Value{"dir": structpb.NewStringValue(dir), "until": structpb.NewStringValue(until)}}
		if err := s.print(issued, "%s: for %s, until %s", dir, holder, until); err != nil {
			return err
		}
	}
	return nil
}
