package cli

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

var update = flag.Bool("update", false, "write docs/cli.md")

func TestTheReferenceIsCurrent(t *testing.T) {
	for _, variable := range os.Environ() { // some flags take their defaults from these
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "KEELSON_") {
			t.Setenv(name, "")
		}
	}
	const path = "../../docs/cli.md"
	page := "<!-- Written by `make generate`, from the commands' own help. -->\n" + reference(newRoot(), "#")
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

func reference(cmd *cobra.Command, heading string) string {
	title, text := cmd.CommandPath(), cmd.Long
	if !cmd.HasSubCommands() {
		title = strings.TrimSuffix(cmd.UseLine(), " [flags]")
	}
	if text == "" {
		text = cmd.Short + "."
	}
	page := fmt.Sprintf("\n%s `%s`\n\n%s\n", heading, title, text)
	for _, block := range []string{cmd.LocalFlags().FlagUsages(), cmd.Example} {
		if block != "" {
			page += "\n```\n" + strings.TrimRight(block, "\n") + "\n```\n"
		}
	}
	for _, verb := range cmd.Commands() {
		if !verb.Hidden {
			page += reference(verb, heading+"#")
		}
	}
	return page
}
