package conformance

import (
	"strings"
	"testing"

	"keelson.dev/keelson/internal/lab/cluster"
)

// K9: the method was written for the base class, and knows nothing of the subclass's field.
func TestTypeScriptDoesNotLoseFieldsToAnInheritedToJSON(t *testing.T) {
	said := inTypeScript(t, cluster.Options{Nodes: 1}).run("node", "--input-type=module", "--eval", `
		import { json } from "keelson";
		class Money { cents = 2500; toJSON() { return { cents: this.cents }; } }
		class Refund extends Money { reason = "broken"; }
		try { console.log(Buffer.from(json.encode(new Refund())).toString()); } catch { console.log("refused"); }`)
	if !strings.Contains(said, "broken") && !strings.Contains(said, "refused") {
		t.Errorf("the refund was stored as %s", said)
	}
}
