package part

import (
	"encoding/binary"
	"fmt"
	"slices"

	"keelson.dev/keelson/internal/lab/bench/timeline"
)

// Observations encode themselves, since a booking has a dozen and gob would reflect on every field of each.
type Observations []timeline.Observation

// observationBytes are the time, the number, the checksum, the kind, the step, and whether it has failed.
const observationBytes = 8 + 4 + 4 + 3

// GobEncode leaves out the worker, which the benchmark fills in.
func (all Observations) GobEncode() ([]byte, error) {
	data := make([]byte, 0, len(all)*observationBytes)
	for _, o := range all {
		var failed byte
		if o.Failed {
			failed = 1
		}
		data = binary.LittleEndian.AppendUint64(data, uint64(o.Micros))
		data = binary.LittleEndian.AppendUint32(data, o.Number)
		data = binary.LittleEndian.AppendUint32(data, o.Checksum)
		data = append(data, byte(o.Kind), byte(o.Step), failed)
	}
	return data, nil
}

// GobDecode uses the list's memory again.
func (all *Observations) GobDecode(data []byte) error {
	if len(data)%observationBytes != 0 {
		return fmt.Errorf("%d bytes are not a whole number of observations, which have %d", len(data), observationBytes)
	}
	*all = (*all)[:0]
	for b := range slices.Chunk(data, observationBytes) {
		*all = append(*all, timeline.Observation{
			Micros: int64(binary.LittleEndian.Uint64(b)), Number: binary.LittleEndian.Uint32(b[8:]), Checksum: binary.LittleEndian.Uint32(b[12:]),
			Kind: timeline.Kind(b[16]), Step: timeline.Step(b[17]), Failed: b[18] != 0,
		})
	}
	return nil
}
