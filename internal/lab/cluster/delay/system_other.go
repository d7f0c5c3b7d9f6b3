//go:build !linux

package delay

import (
	"errors"
	"net/netip"
	"time"
)

var errNeedsLinux = errors.New("delays on connections need Linux")

type alarm struct{}

func newAlarm(func() bool) (*alarm, error) { return nil, errNeedsLinux }

func (*alarm) set(time.Duration)           {}
func (*alarm) wait() error                 { return errNeedsLinux }
func (*alarm) setDeadline(time.Time) error { return errNeedsLinux }
func (*alarm) close()                      {}

func socketInode(_, _ netip.AddrPort) (uint32, error) { return 0, errNeedsLinux }

func holdsSocket(int, uint32) bool { return false }

func cachedBytes(uintptr, int64, int64) int64 { return 0 }

// Evict fails.
func Evict(string) error { return errors.New("keeping files out of the page cache needs Linux") }
