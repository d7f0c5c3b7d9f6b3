package workflow

import (
	"strings"

	"keelson.dev/keelson/internal/core/view/spelling"
	"keelson.dev/keelson/internal/core/view/state"
)

// valueOf is what a payload and its repeat are compared by.
func valueOf(tx *state.Tx, payload []byte) []byte {
	if !tx.HasFormat(12) {
		return payload
	}
	return spelling.Canonical(payload)
}

// A text is stored bare, or as a string in JSON, and the SDKs and their releases differ in which they choose. These replacers
// are written out, since no change in a library may change what an entry does.
var (
	escapeText   = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`, "\r", `\r`, "\t", `\t`)
	unescapeText = strings.NewReplacer(`\\`, `\`, `\"`, `"`, `\n`, "\n", `\r`, "\r", `\t`, "\t")
)

// otherSpellings gives the other forms in which an input may be stored, if it is a text.
func otherSpellings(input []byte) [][]byte {
	text := string(input)
	if !isQuoted(text) {
		return [][]byte{[]byte(quoteText(text))}
	}
	// A text in quotes is never stored bare.
	if bare := unescapeText.Replace(text[1 : len(text)-1]); quoteText(bare) == text && !isQuoted(bare) {
		return [][]byte{[]byte(bare)}
	}
	return nil
}

func isQuoted(text string) bool { return len(text) >= 2 && text[0] == '"' && text[len(text)-1] == '"' }

func quoteText(text string) string { return `"` + escapeText.Replace(text) + `"` }

// startStands goes with the refusal of another input. That may be a true repeat in another spelling, which would run twice under another id.
func startStands(tx *state.Tx) string {
	if !tx.HasFormat(13) {
		return ""
	}
	return ": that first start was carried out, so if this is its repeat, send nothing more. Only for a different run"
}
