package cli

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var update = flag.Bool("update", false, "write docs/cli.md")

func TestTheReferenceIsCurrent(t *testing.T) {
	for _, variable := range os.Environ() { // some flags take their defaults from these
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "KEELSON_") {
			t.Setenv(name, "")
		}
	}
	const path = "../../docs/cli.md"
	page := reference(t, newRoot())
	page = strings.ReplaceAll(page, fmt.Sprint("/keelson-", os.Getuid(), `"`), `/keelson-$UID"`)
	if *update {
		if err := os.WriteFile(path, []byte(page), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if saved, err := os.ReadFile(path); err != nil || string(saved) != page {
		t.Errorf("docs/cli.md is out of date (%v): run `make generate`", err)
	}
}

// sharedHelp is a part of the help of several commands, which the page has once. It has the text, and the flags, of one of them.
type sharedHelp struct {
	title, text string
	command     string
	flags       []string
}

var sharedHelps = []sharedHelp{
	{"Stores", storeHelp, "backup ls", []string{"s3-endpoint", "s3-instance-credentials", "s3-profile", "s3-region"}},
	{"Filters", "", "workflow count", []string{
		"awaited-signal", "before", "failing", "id", "id-prefix", "owes-compensation", "since", "status", "stuck", "tag", "unfinished", "waiting-for", "workflow",
	}},
	{"Bulk", "", "workflow bulk resume", []string{"dry-run", "rate"}},
	{"Lists", "", "queue ls", []string{"limit"}},
	{"Reasons", "", "workflow cancel", []string{"reason"}},
	{"Scopes", "", "limit set", []string{"each-key", "key", "queue", "workflow"}},
	{"Repeats", "", "kv put", []string{"idempotency-key"}},
	{"Uids", "", "workflow describe", []string{"uid"}},
	{"Progress", operationHelp, "cluster drain", []string{"no-wait"}},
	{"Clocks", clockRisk, "restore", nil},
	{"Folders", debugHelp, "debug log", []string{"match", "partition"}},
	{"Certificates", nodeNames, "certs add", []string{"dir", "valid-for"}},
}

// flagsIn gives the shared flags as the command that they are taken from has them.
func (h sharedHelp) flagsIn(t *testing.T, root *cobra.Command) *pflag.FlagSet {
	t.Helper()
	cmd, _, err := root.Find(strings.Fields(h.command))
	if err != nil {
		t.Fatal(err)
	}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	for _, name := range h.flags {
		if cmd.Flags().Lookup(name) == nil {
			t.Fatalf("%s has no --%s", cmd.CommandPath(), name)
		}
		flags.AddFlag(cmd.Flags().Lookup(name))
	}
	return flags
}

func reference(t *testing.T, root *cobra.Command) string {
	t.Helper()
	page := "<!-- Written by `make generate`, from the commands' own help. -->\n" + section(t, root, "#") + "\n## What several commands share\n"
	for _, shared := range sharedHelps {
		page += "\n### " + shared.title + "\n"
		if shared.text != "" {
			page += "\n" + strings.TrimSpace(shared.text) + "\n"
		}
		page += fence(shared.flagsIn(t, root).FlagUsages())
	}
	return page
}

// section describes a command and its verbs. What it shares with others, word for word, becomes a link.
func section(t *testing.T, cmd *cobra.Command, heading string) string {
	t.Helper()
	title, text := cmd.CommandPath(), cmp.Or(cmd.Long, cmd.Short+".")
	if !cmd.HasSubCommands() {
		title = strings.TrimSuffix(cmd.UseLine(), " [flags]")
	}
	var links, linked []string
	for _, shared := range sharedHelps {
		paragraph := strings.TrimSpace(shared.text)
		if strings.Contains(text, paragraph) && hasAll(cmd.LocalFlags(), shared.flagsIn(t, cmd.Root())) {
			text, linked = strings.TrimSpace(strings.Replace(text, paragraph, "", 1)), append(linked, shared.flags...)
			label := strings.ToLower(shared.title)
			if paragraph == "" && len(shared.flags) == 1 {
				label = "`--" + shared.flags[0] + "`"
			}
			links = append(links, fmt.Sprintf("[%s](#%s)", label, strings.ToLower(shared.title)))
		}
	}
	if len(links) > 0 {
		text += "\nSee also " + strings.Join(links, ", ") + "."
	}
	own := pflag.NewFlagSet("", pflag.ContinueOnError)
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if !slices.Contains(linked, flag.Name) {
			own.AddFlag(flag)
		}
	})
	page := fmt.Sprintf("\n%s `%s`\n\n%s\n", heading, title, text) + fence(own.FlagUsages(), tellingExample(cmd.Example))
	for _, verb := range cmd.Commands() {
		if !verb.Hidden {
			page += section(t, verb, heading+"#")
		}
	}
	return page
}

func hasAll(flags, wanted *pflag.FlagSet) bool {
	all := true
	wanted.VisitAll(func(want *pflag.Flag) {
		got := flags.Lookup(want.Name)
		all = all && got != nil && got.Usage == want.Usage && got.DefValue == want.DefValue && got.Value.Type() == want.Value.Type()
	})
	return all
}

// tellingExample is the first that shows more than the heading does, by a flag or a quoted argument.
func tellingExample(examples string) string {
	for _, example := range strings.Split(strings.ReplaceAll(examples, "\n  keelson ", "\x00  keelson "), "\x00") {
		if strings.Contains(example, " --") || strings.Contains(example, "'") {
			return example
		}
	}
	return ""
}

func fence(blocks ...string) string {
	text := ""
	for _, block := range blocks {
		if block != "" {
			text += "\n" + strings.TrimRight(block, "\n") + "\n"
		}
	}
	if text == "" {
		return ""
	}
	return "\n```" + text + "```\n"
}
