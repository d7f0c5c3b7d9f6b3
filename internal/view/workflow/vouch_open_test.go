//go:build open

package workflow_test

import "testing"

// L32: no replica of home answers, so the vouch goes through.
func TestAVouchThatHomeCannotWarnOfDoesNotApplyAStepTwice(t *testing.T) {
	c, _, _, vouch, _ := stepWentElsewhere(t)
	vouch()
	want(t, "the effects of both attempts", c.value(in(site, "n"))+"/"+c.value(in(third, "n")), "/1")
}
