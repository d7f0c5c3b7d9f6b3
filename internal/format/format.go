// Package format numbers what Keelson writes to disks and sends between nodes.
//
// One number covers the meaning of entries, the rows that they write, the files and the messages. A
// program reads and writes every format from its Oldest to its Newest, and keeps to the cluster's until an operator
// raises that. So a change of any of them begins with raising Newest, and acts only where the format at
// hand allows it. docs/upgrades.md is for operators, and journal/formats.md for whoever makes such a change.
package format

import (
	"errors"
	"fmt"
	"runtime/debug"
)

const (
	// Oldest is the first that this program knows, and the one in which every group begins.
	Oldest = 5
	// Newest is the last that this program knows.
	Newest = 6
)

// EraBits is how many of a Raft term's low bits count elections. The others are its era, and each vouch begins a new one.
const EraBits = 21

// Neither of these is damage: what it is about must be left as it is.
var (
	ErrNewer = errors.New("upgrade this program")
	ErrOlder = errors.New("use the build that wrote it, since this one would misread it")
)

// IsUnknown tells whether an error is a refusal by Check.
func IsUnknown(err error) bool { return errors.Is(err, ErrNewer) || errors.Is(err, ErrOlder) }

// Check refuses something that has a format below Oldest or above Newest.
func Check(what string, format uint32) error { return CheckUpTo(Newest, what, format) }

// CheckUpTo is Check for a part of the program that is told what it knows.
func CheckUpTo(newest uint32, what string, format uint32) error {
	if format < Oldest {
		return fmt.Errorf("%s has format %d, and this build knows only those from %d on: %w", what, format, Oldest, ErrOlder)
	}
	if format > newest {
		return fmt.Errorf("%s has format %d, and this build knows only up to %d: %w", what, format, newest, ErrNewer)
	}
	return nil
}

// Build names this program by its module's version, and the commit that it was built from if that is known.
func Build() (version, commit string) {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return "", ""
	}
	for _, setting := range info.Settings {
		if setting.Key == "vcs.revision" {
			commit = setting.Value
		}
	}
	return info.Main.Version, commit
}

// LoneVouchTerms is how many terms a vouch for a lone voter passes over. It begins no era, since that would
// void the tables of a group which has grown from an old copy of its disk, and those are how it learns that it has strayed.
const LoneVouchTerms = 1 << 12

// VouchedBetween tells from the terms of two entries in a row whether a vouch may have given up others between them.
func VouchedBetween(earlier, later uint64) bool {
	return later>>EraBits > earlier>>EraBits || later >= earlier+LoneVouchTerms
}
