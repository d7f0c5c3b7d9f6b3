package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
)

func (g *globals) tokenCommand() *cobra.Command {
	return noun("token", "Give out and take back rights in a secured cluster", g.tokenCreate(), g.tokenList(), g.tokenRevoke(), g.tokenReinstate(), g.tokenWhoAmI())
}

func (g *globals) tokenCreate() *cobra.Command {
	var right string
	var all bool
	var ttl time.Duration
	cmd := g.bareVerb("create NAME", cobra.ExactArgs(1), "Make a token, and print it this once",
		"  keelson token create bookings --right worker --namespace tidewell\n  keelson token create ada --right admin --all-namespaces --ttl 720h",
		func(s *session, args []string) error {
			wish := &api.CreateToken{
				Name: args[0], Right: api.Right(api.Right_value["RIGHT_"+strings.ToUpper(right)]),
				Namespace: choose(all, api.AllNamespaces, s.namespace), TtlMs: api.Millis(ttl),
			}
			if all && s.cmd.Flags().Changed("namespace") || !all && s.namespace == api.AllNamespaces {
				return errors.New("either name one namespace, or give --all-namespaces")
			}
			created, err := callAny(s, apiconnect.NewTokensClient, apiconnect.TokensClient.Create, wish)
			if err != nil {
				return err
			}
			if !s.json {
				s.cmd.PrintErrf("This token has %s. Keep it now, since it cannot be shown again.\n", wish.Right.On(wish.Namespace))
			}
			return s.print(created, "%s", created.Secret)
		})
	cmd.Long = `Make a token, and print it this once. Each right includes those before it:

  monitor  metrics and the cluster's status, but no data; only with --all-namespaces
  read     keys, streams, queues and runs
  write    change keys, streams and queues; start, signal, cancel and schedule runs
  worker   execute workflows
  admin    pause, resume, terminate and fork runs; redrive; end leases; set retention and limits.
           With --all-namespaces, also the cluster and its tokens`
	cmd.Flags().StringVar(&right, "right", "", "monitor, read, write, worker or admin")
	cmd.Flags().BoolVar(&all, "all-namespaces", false, "make it good in every namespace, and for the cluster itself")
	ttlFlag(cmd, &ttl, "how long until it expires (default: never)")
	_ = cmd.MarkFlagRequired("right") // fails only for an unknown flag
	return cmd
}

func (g *globals) tokenList() *cobra.Command {
	return g.bareVerb("ls", cobra.NoArgs, "List the tokens, without their secrets", "  keelson token ls",
		func(s *session, _ []string) error {
			list, err := callAny(s, apiconnect.NewTokensClient, apiconnect.TokensClient.List, &api.Empty{})
			if err != nil {
				return err
			}
			return printList(s, listOf(list.Tokens), 0, []any{"NAME", "RIGHT", "NAMESPACE", "CREATED", "STATE", "MADE BY"}, func(t *api.Token) []any {
				maker := "unknown"
				if len(t.Makers) > 0 {
					maker = printable([]byte(t.Makers[len(t.Makers)-1]))
				}
				return []any{printable([]byte(t.Name)), t.Right.Name(), printable([]byte(t.Namespace)), stamp(t.CreatedAtMs), tokenState(t), maker}
			})
		})
}

func tokenState(t *api.Token) string {
	switch {
	case t.RevokedAtMs != 0:
		return "revoked " + stamp(t.RevokedAtMs)
	case t.ExpiresAtMs != 0 && t.ExpiresAtMs <= time.Now().UnixMilli():
		return "expired " + stamp(t.ExpiresAtMs)
	case t.Suspended:
		return "suspended by a restore or a recovery"
	case t.ExpiresAtMs == 0:
		return "good"
	}
	return "good until " + stamp(t.ExpiresAtMs)
}

func (g *globals) tokenRevoke() *cobra.Command {
	var operator bool
	var made string
	cmd := g.bareVerb("revoke NAME", cobra.ExactArgs(1), "End a token or an operator's certificate, and all of its connections",
		"  keelson token revoke bookings\n  keelson token revoke ada --operator --made-tokens end",
		func(s *session, args []string) error {
			choice, known := map[string]api.MadeTokens{
				"": api.MadeTokens_MADE_TOKENS_UNSPECIFIED, "end": api.MadeTokens_MADE_TOKENS_END, "keep": api.MadeTokens_MADE_TOKENS_KEEP,
			}[made]
			if !known {
				return errors.New("--made-tokens must be end or keep")
			}
			wish := &api.RevokeToken{Name: args[0], Operator: operator, MadeTokens: choice}
			revocation, err := callAny(s, apiconnect.NewTokensClient, apiconnect.TokensClient.Revoke, wish)
			if err != nil {
				return err
			}
			if !s.json {
				tellOfRevocation(s, wish, revocation)
			}
			silent := revocation.Unconfirmed
			if len(silent) == 0 {
				return s.print(revocation, "revoked, and every node has confirmed it")
			}
			unconfirmed := api.Errorf(api.Code_CODE_UNAVAILABLE,
				"revoked, but %s did not confirm it, and may accept the %s until in touch with another node: %s. Repeat this to ask again",
				counted(len(silent), "node"), choose(operator, "certificate", "token"), strings.Join(silent, ", "))
			unconfirmed.OutcomeUnknown = true
			return errors.Join(s.print(revocation, ""), unconfirmed)
		})
	cmd.Long = `End a token or an operator's certificate, and all of its connections, streams and waiting requests.
If it has made tokens that are still good, this lists them, and revokes nothing until you choose what becomes of them.
The exit code is 0 once every node has confirmed it. It is 3 if some have not, and the command can then be repeated.`
	cmd.Flags().BoolVar(&operator, "operator", false, "end every operator's certificate with this name, for good")
	cmd.Flags().StringVar(&made, "made-tokens", "", "end, as after a theft, or keep, as in a rotation")
	return cmd
}

func tellOfRevocation(s *session, wish *api.RevokeToken, revocation *api.Revocation) {
	if wish.Operator {
		s.cmd.PrintErrf("The cluster has no list of certificates, so check that %q is the name that `keelson certs` was given.\n", wish.Name)
	}
	for _, t := range revocation.Made {
		s.cmd.PrintErrf("The token %q is %s.\n", t.Name, choose(t.RevokedAtMs != 0, "revoked with it", "kept"))
	}
}

func (g *globals) tokenReinstate() *cobra.Command {
	var all bool
	cmd := g.bareVerb("reinstate [NAME]...", cobra.ArbitraryArgs, "Let tokens work again after a restore or a recovery",
		"  keelson token reinstate bookings ada\n  keelson token reinstate --all",
		func(s *session, names []string) error {
			list, err := callAny(s, apiconnect.NewTokensClient, apiconnect.TokensClient.Reinstate, &api.ReinstateTokens{Names: names, All: all})
			if err != nil {
				return err
			}
			return s.print(list, "reinstated %s", counted(len(list.Tokens), "token"))
		})
	cmd.Long = `Let tokens work again after a restore, or a recovery of the directory. Those suspend all, since a revocation may be lost.
Name those that are still good, or revoke the others again and then give --all.`
	cmd.Flags().BoolVar(&all, "all", false, "every token that is not revoked")
	return cmd
}

func (g *globals) tokenWhoAmI() *cobra.Command {
	return g.bareVerb("whoami", cobra.NoArgs, "Show what your token or certificate allows", "  keelson token whoami",
		func(s *session, _ []string) error {
			rights, err := callAny(s, apiconnect.NewTokensClient, apiconnect.TokensClient.WhoAmI, &api.Empty{})
			if err != nil {
				return err
			}
			by := "without a token"
			if t := rights.Token; t != nil {
				by = fmt.Sprintf("by the token %q, which is %s", t.Name, tokenState(t))
			} else if rights.Operator != "" {
				by += fmt.Sprintf(", as the operator %q", rights.Operator)
			}
			return s.print(rights, "%s, %s", rights.Right.On(rights.Namespace), by)
		})
}
