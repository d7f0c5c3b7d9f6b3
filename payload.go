package keelson

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
)

// PayloadCodec changes the bytes of all that a Client stores, as to encrypt or compress them. It works
// below all types: on values, records, jobs, signals, inputs, results, and the messages and details of
// failures. Its methods are called from many goroutines, and must not change or keep their arguments.
//
// The cluster has to read some things, so these stay as they are: names and ids of every kind, the values of tags,
// the codes of errors, the reasons given to a cancel or a pause, and [Counters]. A value that was stored without a
// codec is refused, unless [Options.AcceptPlain] is set. docs/guides/encryption.md has a whole codec.
type PayloadCodec interface {
	// Encode may give different bytes each time. If keys change, it should note which one it has used.
	Encode(plain []byte) ([]byte, error)
	// Decode undoes Encode, also for what older code wrote.
	Decode(encoded []byte) ([]byte, error)
	// Digest must give the same bytes for the same input, in every process, and other bytes for any
	// other. The cluster compares digests to tell a repeated request from a different one, which it
	// cannot do with bytes that were encrypted under a random nonce. To keep the input secret, use an
	// HMAC under a key that is not rotated.
	Digest(plain []byte) []byte
}

// ErrCodec means that the [PayloadCodec] has failed, or that a Client has met data that was stored with one
// while it has none, or the reverse. In a workflow that blocks the run, so that no step fails because a key is missing.
var ErrCodec = ownError("codec", "the payload codec has failed")

const (
	// sealedPrefix begins all bytes that have been through a codec. Its first byte is in no text or JSON.
	sealedPrefix = api.SealedPrefix
	// sealedTextPrefix does the same for fields that must be text. Base64 follows it.
	sealedTextPrefix = "keelson.encoded:"
	// maxSealedText is how much of a text is kept. It leaves room for the codec's own bytes, and for base64.
	maxSealedText = api.MaxTextBytes / 2
)

// A sealer applies a Client's codec: it seals payloads on their way out, and opens them on their way in.
// The zero value has no codec. Plain bytes never begin with sealedPrefix, so that tells the two apart.
type sealer struct {
	codec        PayloadCodec
	refusesPlain bool
}

func sealerOf(codec PayloadCodec, acceptPlain bool) sealer {
	if codec == nil {
		return sealer{}
	}
	return sealer{unreplayedCodec{codec}, !acceptPlain}
}

// orPlain also opens plain bytes, if those are expected, as a counter's are, or what has been opened already.
func (s sealer) orPlain(expected bool) sealer {
	s.refusesPlain = s.refusesPlain && !expected
	return s
}

// unreplayedCodec lets a codec use a Client, as to fetch its keys, although it is also called between a workflow's steps.
type unreplayedCodec struct{ codec PayloadCodec }

func (u unreplayedCodec) Encode(plain []byte) (encoded []byte, err error) {
	callUnreplayed(func() { encoded, err = u.codec.Encode(plain) })
	return encoded, err
}

func (u unreplayedCodec) Decode(encoded []byte) (plain []byte, err error) {
	callUnreplayed(func() { plain, err = u.codec.Decode(encoded) })
	return plain, err
}

func (u unreplayedCodec) Digest(plain []byte) (digest []byte) {
	callUnreplayed(func() { digest = u.codec.Digest(plain) })
	return digest
}

func isSealed(data []byte) bool { return bytes.HasPrefix(data, []byte(sealedPrefix)) }

// codecError keeps only the text of an error that the codec has from a request of its own. Otherwise the caller would
// take that request's code and outcome for those of the one that needed the codec.
func codecError(err error) error {
	if _, ofRequest := errors.AsType[*Error](err); ofRequest {
		return fmt.Errorf("%w: %s", ErrCodec, err.Error())
	}
	return fmt.Errorf("%w: %w", ErrCodec, err)
}

func (s sealer) seal(plain []byte) ([]byte, error) {
	if isSealed(plain) {
		return nil, invalidf("a value cannot begin with %q, which marks the output of a payload codec", sealedPrefix)
	}
	if s.codec == nil {
		return plain, nil
	}
	encoded, err := s.codec.Encode(plain)
	if err != nil {
		return nil, fmt.Errorf("%w (%w)", codecError(err), ErrNotApplied)
	}
	return append([]byte(sealedPrefix), encoded...), nil
}

func (s sealer) open(stored []byte) ([]byte, error) {
	if !isSealed(stored) {
		if s.refusesPlain && len(stored) > 0 {
			return nil, fmt.Errorf("%w: the data was stored without a codec, and Options.AcceptPlain is not set", ErrCodec)
		}
		return stored, nil
	}
	if s.codec == nil {
		return nil, fmt.Errorf("%w: the data was stored with a codec, and Options.Codec is not set", ErrCodec)
	}
	plain, err := s.codec.Decode(stored[len(sealedPrefix):])
	if err != nil {
		return nil, codecError(err)
	}
	return plain, nil
}

// openJob opens a job's payload. A letter for a failed write holds an effect that the cluster has encoded.
func (s sealer) openJob(job *api.Job) ([]byte, error) {
	holdsEffect := job.Undelivered != nil && !slices.Contains([]string{"signal", "start", "compensation"}, job.Undelivered.Kind)
	return s.orPlain(holdsEffect).open(job.Payload)
}

// show is open for data that is only displayed. What cannot be opened is shown as it is stored.
func (s sealer) show(stored []byte) []byte {
	if s.codec == nil { // An observer is shown the input at every step, and even a look at it waits for memory.
		return stored
	}
	if plain, err := s.open(stored); err == nil {
		return plain
	}
	return stored
}

// sealText is for a message that only people read, and that must not hold up its request. One that cannot be sealed is left out.
func (s sealer) sealText(text string) string {
	sealed, _ := s.sealMessage(text)
	return sealed
}

// sealMessage gives a stand-in for a text that it cannot seal, and an error too if another try may do better.
func (s sealer) sealMessage(text string) (string, error) {
	if strings.HasPrefix(text, sealedTextPrefix) { // as when a client without a codec passes a message on
		text = " " + strings.ToValidUTF8(text[:min(len(text), maxSealedText)], "") // It must not pass for a sealed one.
	}
	if s.codec == nil || text == "" {
		return text, nil
	}
	encoded, err := s.codec.Encode([]byte(strings.ToValidUTF8(text[:min(len(text), maxSealedText)], "")))
	if sealed := sealedTextPrefix + base64.StdEncoding.EncodeToString(encoded); err == nil && len(sealed) <= api.MaxTextBytes {
		return sealed, nil
	}
	if err != nil {
		err = withOutcome(codecError(err), ErrNotApplied)
	}
	return "the message was left out, since the payload codec could not encode it", err
}

func (s sealer) openText(stored string) (string, error) {
	text, sealed := strings.CutPrefix(stored, sealedTextPrefix)
	if !sealed {
		return stored, nil
	}
	encoded, notBase64 := base64.StdEncoding.DecodeString(text)
	if notBase64 == nil {
		plain, err := s.open(append([]byte(sealedPrefix), encoded...))
		return string(plain), err
	}
	return stored, nil
}

// showText is show for a text.
func (s sealer) showText(stored string) string {
	if plain, err := s.openText(stored); err == nil {
		return plain
	}
	return stored
}

// digest has a fixed length, whatever the codec's has.
func (s sealer) digest(plain []byte) []byte {
	sum := sha256.Sum256(s.codec.Digest(plain))
	return sum[:]
}

// sealWrite seals the payloads of a write's effect in place.
func (s sealer) sealWrite(w write) (err error) {
	if w.err != nil || w.plain {
		return w.err
	}
	switch e := w.effect.Kind.(type) {
	case *api.Effect_Put:
		e.Put.Value, err = s.seal(e.Put.Value)
	case *api.Effect_Append:
		for i := 0; i < len(e.Append.Records) && err == nil; i++ {
			e.Append.Records[i], err = s.seal(e.Append.Records[i])
		}
	case *api.Effect_Push:
		e.Push.InputDigest = s.inputDigest(e.Push.RunId, e.Push.Payload)
		e.Push.Payload, err = s.seal(e.Push.Payload)
	case *api.Effect_Release:
		e.Release.Error = s.sealText(e.Release.Error)
	case *api.Effect_Start:
		err = s.sealStart(e.Start.RunId, e.Start)
	case *api.Effect_AnswerUpdate:
		if answer := e.AnswerUpdate; answer.Failure != nil {
			err = s.sealFailure(answer.Failure)
		} else {
			answer.Result, err = s.seal(answer.Result)
		}
	case *api.Effect_Signal:
		if id := cmp.Or(e.Signal.UpdateId, e.Signal.Key); id != "" {
			e.Signal.PayloadDigest = s.inputDigest(e.Signal.RunId+"\x00"+id, e.Signal.Payload)
		}
		e.Signal.Payload, err = s.seal(e.Signal.Payload)
		err = cmp.Or(err, s.sealStart(e.Signal.RunId, e.Signal.Start))
	case *api.Effect_Schedule:
		if e.Schedule.Cron != "" {
			e.Schedule.Input, err = s.seal(e.Schedule.Input)
		}
	}
	return err
}

// inputDigest is nil without a codec or a run. The run's id goes into it, so that nobody can see that two runs have the same input.
func (s sealer) inputDigest(runID string, input []byte) []byte {
	if s.codec == nil || runID == "" {
		return nil
	}
	return s.digest(append([]byte(runID+"\x00"), input...))
}

func (s sealer) sealStart(runID string, start *api.Start) (err error) {
	if start == nil {
		return nil
	}
	start.InputDigest = s.inputDigest(runID, start.Input)
	start.Input, err = s.seal(start.Input)
	return err
}

// sealFailure seals a failure in place. Its codes stay, so that operators can still see what has gone wrong.
func (s sealer) sealFailure(failure *api.Failure) (err error) {
	if s.codec != nil && strings.Contains(failure.Message, api.CompensationFailedWords) && !failure.HasCause(api.CompensationFailedCode) &&
		len(failure.Causes) < api.MaxCauses {
		failure.Causes = append(failure.Causes, &api.Cause{Code: api.CompensationFailedCode})
	}
	failure.Message, err = s.sealMessage(failure.Message)
	for _, cause := range failure.Causes {
		if len(cause.Details) > 0 && err == nil {
			cause.Details, err = s.seal(cause.Details)
		}
	}
	return err
}

// openFailure returns the error that a failure stands for. If its details cannot be opened, the error lacks
// them, and problem says why.
func (s sealer) openFailure(stored *api.Failure) (failure, problem error) {
	if stored == nil {
		return nil, nil
	}
	plain := &api.Failure{Kind: stored.Kind, Message: s.showText(stored.Message), Details: stored.Details}
	for _, cause := range stored.Causes {
		details, err := s.open(cause.Details)
		plain.Causes, problem = append(plain.Causes, &api.Cause{Code: cause.Code, Details: details}), cmp.Or(problem, err)
	}
	return decodeFailure(plain), problem
}

// showFailure is show for a failure.
func (s sealer) showFailure(stored *api.Failure) error {
	failure, _ := s.openFailure(stored)
	return failure
}
