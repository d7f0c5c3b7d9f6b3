//go:build open

package sdktest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestATransactionEndsBesidePlainPuts(t *testing.T) {
	f, attempts := newFixture(t, nodetest.Options{}), 0
	numbers := keelson.NewKeys[int]("")
	f.ok(numbers.Put(f.ctx, f.client, "k", 0))
	f.ok(f.client.Transact(f.ctx, func(tx *keelson.Tx) error {
		if attempts++; attempts > 20 {
			return errors.New("it has lost every attempt")
		}
		n, err := numbers.GetTx(tx, "k")
		_ = byRival(func() error { // The put may be made to wait.
			brief, cancel := context.WithTimeout(f.ctx, 100*time.Millisecond)
			defer cancel()
			return numbers.Put(brief, f.client, "k", attempts)
		})
		return errors.Join(err, numbers.PutTx(tx, "k", -n))
	}))
}
