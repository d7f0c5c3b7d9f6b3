package console_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"keelson.dev/keelson/internal/node/console"
)

// patience only keeps a broken test from hanging.
const patience = 90 * time.Second

// browser is a tab of headless Chromium, worked by keyboard alone. Whatever the page throws, and whatever
// its policy has to refuse, such as a request to another host, fails the test.
type browser struct {
	t    *testing.T
	ctx  context.Context
	site string
}

func newBrowser(t *testing.T, site string) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU, chromedp.IgnoreCertErrors, chromedp.WSURLReadTimeout(patience),
		chromedp.WindowSize(1280, 900), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, _ = chromedp.NewContext(ctx)
	messages, heard := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(heard)
		for m, err := range messages {
			// The browser also logs each answer that is not 200, such as not_found.
			if err == nil && m.Source != "network" && (m.IsException() || m.Type == "error") {
				t.Errorf("%s:%d: %s", m.URL, m.Line+1, m.Text)
			}
		}
	}()
	t.Cleanup(func() {
		stop()
		<-heard
	})
	return &browser{t, ctx, site}
}

func (b *browser) do(action chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, action); err != nil {
		b.t.Fatal(err)
	}
}

// eval calls a function in the page, and waits for what it promises.
func eval[T any](b *browser, function string, args ...any) T {
	b.t.Helper()
	encoded, _ := json.Marshal(append([]any{}, args...))
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf("(%s)(...%s)", function, encoded), chromedp.EvalAwaitPromise))
	if err != nil {
		b.t.Fatal(err)
	}
	return result
}

// open follows a link from outside. Its params are names and values in turn.
func (b *browser) open(page string, params ...string) {
	b.t.Helper()
	query := url.Values{}
	for i := 0; i < len(params); i += 2 {
		query.Set(params[i], params[i+1])
	}
	b.do(chromedp.Navigate("about:blank"))
	b.do(chromedp.Navigate(b.site + console.Path + "#/" + page + "?" + query.Encode()))
}

// await waits until a function of the page's text and of args holds. Then each control on the page must have a name.
func (b *browser) await(holds string, args ...string) {
	b.t.Helper()
	complaint := eval[string](b, `(args, patience) => new Promise((resolve) => {
		const shown = () => document.body.innerText.replace(/\s+/g, " ");
		const observer = new MutationObserver(look);
		observer.observe(document, { subtree: true, childList: true, characterData: true, attributes: true });
		setTimeout(() => resolve("the page shows: " + shown().slice(0, 4000)), patience);
		look();
		function look() {
			if (!(`+holds+`)(shown(), args)) return;
			observer.disconnect();
			const nameless = [...`+controls+`].find((control) => !(control.labels?.length || control.textContent));
			resolve(nameless ? "this has no name: " + nameless.outerHTML : "");
		}
	})`, args, patience.Milliseconds())
	if complaint != "" {
		b.t.Fatalf("waited for %q, and %s", args, complaint)
	}
}

const (
	controls = `document.querySelectorAll("a, button, input, select, textarea")`
	nameOf   = `((control) => (control.labels?.[0] ?? control).innerText.trim())`
)

// see waits until the page has all of the texts, with any white space as one blank, and none of those that begin with "no:".
func (b *browser) see(texts ...string) {
	b.t.Helper()
	b.await(`(shown, texts) => texts.every((text) => (text.startsWith("no:") ? !shown.includes(text.slice(3)) : shown.includes(text)))`, texts...)
}

// reach presses Tab until the control with this name has the focus, and shows it.
func (b *browser) reach(name string) {
	b.t.Helper()
	b.await(`(_, [name]) => [...`+controls+`].map(`+nameOf+`).includes(name)`, name)
	const mostStops = 200
	for range mostStops {
		if eval[bool](b, `(name) => {
			const control = document.activeElement;
			return control.matches(":not(h1):focus-visible") && getComputedStyle(control).outlineStyle !== "none" && `+nameOf+`(control) === name;
		}`, name) {
			return
		}
		b.do(chromedp.KeyEvent(kb.Tab))
	}
	b.t.Fatalf("Tab does not lead to %q", name)
}

func (b *browser) press(name string) {
	b.t.Helper()
	b.reach(name)
	b.do(chromedp.KeyEvent(kb.Enter))
}

// fill types over what a field has.
func (b *browser) fill(label, text string) {
	b.t.Helper()
	b.reach(label)
	b.do(chromedp.KeyEvent("a", chromedp.KeyModifiers(chromedp.ModifierCtrl)))
	b.do(chromedp.KeyEvent(text))
}

func (b *browser) submit(label, text string) {
	b.t.Helper()
	b.fill(label, text+kb.Enter)
}
