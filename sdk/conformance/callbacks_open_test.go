//go:build open

package conformance

import (
	"testing"
)

// YY3: each handler blocks in a timer's callback, which settles no promise, so the SDK gets no word in between the blocks.
func TestTypeScriptKeepsItsLeasesWhileCallbacksBlockThatSettleNoPromise(t *testing.T) {
	blockAfter(t, `new Promise((resolve) => globalThis.setTimeout(() => {
		Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 400);
		setImmediate(resolve);
	}, 50))`)
}
