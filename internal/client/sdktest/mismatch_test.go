package sdktest_test

import (
	"errors"
	"strings"
	"testing"

	"keelson.dev/keelson"
)

func TestARepeatInAnUnknownSpellingIsToldThatItWasCarriedOut(t *testing.T) {
	t.Parallel()
	long := `"b":"` + strings.Repeat("x", 300<<10) + `"`
	for name, spellings := range map[string][]string{
		"a nil slice":   {`[]`, `null`},
		"a lone float":  {`1.0`, `1`},
		"a large value": {`{"a":1,` + long + `}`, `{` + long + `,"a":1}`},
		"a codec":       {`{"a":1,"b":2}`, `{"b":2,"a":1}`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, inMemory)
			if name == "a codec" {
				f = f.encoding(keyring(1))
			}
			once := keelson.WriteOptions{IdempotencyKey: "once"}
			f.ok(asStored.Put(f.ctx, f.client, "k", spellings[0], once))
			err := asStored.Put(f.ctx, f.client, "k", spellings[1], once)
			if !errors.Is(err, keelson.ErrIdempotencyMismatch) || !strings.Contains(err.Error(), "was carried out") {
				t.Errorf("the repeat gives %v", err)
			}
		})
	}
}
