package main

import "testing"

// The hunt itself takes too long for every change, so a rename would otherwise break it unnoticed.
func TestEveryEditStillFindsItsText(t *testing.T) {
	const root = "../../../.."
	tight, err := tighten(root)
	if err != nil {
		t.Error(err)
	}
	for _, b := range append(bugs, tight) {
		if _, err := b.plant(t.TempDir(), root); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}
