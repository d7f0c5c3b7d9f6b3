package admin

import (
	"context"
	"errors"

	"keelson.dev/keelson/api"
)

func (backupService) Mark(context.Context, *api.MarkRequest) (*api.Mark, error) {
	return nil, errors.ErrUnsupported
}

func (backupService) ReadLog(context.Context, *api.LogRange) (*api.LogEntries, error) {
	return nil, errors.ErrUnsupported
}
