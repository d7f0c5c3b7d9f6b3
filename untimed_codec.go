package keelson

import "keelson.dev/keelson/internal/client/worker"

// untimedCodec stops the clock of the step that calls it, since a codec may have to wait for its keys.
type untimedCodec struct{ codec PayloadCodec }

func untimed(codec PayloadCodec) PayloadCodec {
	if codec == nil {
		return nil
	}
	return untimedCodec{codec}
}

func (u untimedCodec) Encode(plain []byte) ([]byte, error) {
	defer stopCallersClock()()
	return u.codec.Encode(plain)
}

func (u untimedCodec) Decode(encoded []byte) ([]byte, error) {
	defer stopCallersClock()()
	return u.codec.Decode(encoded)
}

func (u untimedCodec) Digest(plain []byte) []byte {
	defer stopCallersClock()()
	return u.codec.Digest(plain)
}

func stopCallersClock() (resume func()) {
	if stopwatch := worker.CallersStopwatch(); stopwatch != nil {
		return stopwatch.Wait()
	}
	return func() {}
}
