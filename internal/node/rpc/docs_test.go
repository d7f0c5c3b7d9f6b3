package rpc_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"keelson.dev/keelson/internal/node/nodetest"
)

// Machines without curl run the examples with this program in its place. It takes the same arguments.
const curlStandIn = "KEELSON_TEST_AS_CURL"

func TestTheExamplesInTheDocsPrintWhatTheySay(t *testing.T) {
	t.Parallel()
	doc, err := os.ReadFile("../../../docs/http.md")
	if err != nil {
		t.Fatal(err)
	}
	const separator = "\n-- next --\n"
	script := `curl() { ` + curlStandIn + `=1 "$0" "$@"; }` + "\n"
	if _, err := exec.LookPath("curl"); err == nil {
		script = ""
	}
	var commands, wants []string
	for _, block := range regexp.MustCompile("(?s)```(sh|console)\n(.*?)```").FindAllStringSubmatch(string(doc), -1) {
		if block[1] == "sh" {
			script += block[2]
			continue
		}
		for _, example := range strings.Split("\n"+block[2], "\n$ ")[1:] {
			command, want, _ := strings.Cut(example, "\n")
			commands, wants = append(commands, command), append(wants, strings.TrimSpace(want))
			script += command + "\nprintf '%s' '" + separator + "'\n"
		}
	}
	self, _ := os.Executable()
	shell := exec.CommandContext(t.Context(), "sh", "-c", script, self)
	shell.Env = append(os.Environ(), "no_proxy=*", "KEELSON_ADDR="+nodetest.Start(t, nodetest.Options{Partitions: 3}).Addrs[0])
	output, err := shell.CombinedOutput()
	gots := strings.Split(strings.ReplaceAll(string(output), "\r", ""), separator)
	if err != nil || len(commands) == 0 || len(gots) != len(commands)+1 {
		t.Fatalf("%v\n%s", err, output)
	}
	for i, command := range commands {
		pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(wants[i]), `\.\.\.`, ".*") + "$"
		if got := strings.TrimSpace(gots[i]); !regexp.MustCompile(pattern).MatchString(got) {
			t.Errorf("$ %s\n got: %s\nwant: %s", command, got, wants[i])
		}
	}
}
