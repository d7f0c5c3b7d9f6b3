//go:build !linux

package witness

import "errors"

var errNoTmpfs = errors.New("a witness needs a tmpfs of Linux")

func open(string, int) (*File, error) { return nil, errNoTmpfs }

func unmap([]byte) error { return errNoTmpfs }
