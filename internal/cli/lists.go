package cli

import (
	"strings"

	"github.com/spf13/pflag"

	"keelson.dev/keelson/internal/client/driver"
)

// list is a flag of names that have no spaces in them. Like --addr, it is split at commas and spaces. It can be repeated.
type list struct{ items *[]string }

func listVar(flags *pflag.FlagSet, items *[]string, name, usage string) {
	flags.Var(list{items}, name, usage)
}

func (l list) Set(text string) error {
	*l.items = append(*l.items, driver.ParseAddrs(text)...)
	return nil
}

func (l list) String() string { return strings.Join(*l.items, ",") }
func (list) Type() string     { return "strings" }
