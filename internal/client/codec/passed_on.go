package codec

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"

	"keelson.dev/keelson/api"
)

// PassedOn is [api.Finish.PassedOn] for the input full, which the code has made as own.
func PassedOn(full, own []byte) (names []byte) {
	if bytes.Equal(full, own) {
		return nil
	}
	sums, bare := map[uint32]bool{}, map[uint32]bool{}
	eachExtraField(readTree(full), readTree(own), 0, func(_ map[string]any, name string, path uint32) {
		sums[path], bare[crc32.ChecksumIEEE([]byte(name))] = true, true
	})
	if crc32.Size*len(sums) > api.MaxTextBytes { // A field that is left out would block the run.
		sums = bare
	}
	for _, sum := range slices.Sorted(maps.Keys(sums)) {
		names = binary.BigEndian.AppendUint32(names, sum)
	}
	return names[:min(len(names), api.MaxTextBytes)]
}

// WithoutPassedOn takes the fields that decoded lacks out of an input, if its maker had only passed them on.
func WithoutPassedOn[T any](data []byte, decoded T, names []byte) []byte {
	if len(names) == 0 {
		return data
	}
	sums := map[uint32]bool{}
	for ; len(names) >= 4; names = names[4:] {
		sums[binary.BigEndian.Uint32(names)] = true
	}
	own, _ := spell(&decoded) // Without it, nothing is taken out.
	tree, changed := readTree(data), false
	eachExtraField(tree, readTree(own), 0, func(object map[string]any, name string, path uint32) {
		if sums[path] || sums[crc32.ChecksumIEEE([]byte(name))] {
			delete(object, name)
			changed = true
		}
	})
	if rest, err := json.Marshal(tree); changed && err == nil {
		return rest
	}
	return data
}

func readTree(data []byte) (tree any) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	_ = decoder.Decode(&tree) // What is not JSON has no fields.
	return tree
}

// eachExtraField visits the outermost fields that full has, and own lacks, each with the sum of its path.
func eachExtraField(full, own any, path uint32, visit func(object map[string]any, name string, path uint32)) {
	pathTo := func(step string) uint32 { return crc32.Update(path, crc32.IEEETable, []byte("/"+step)) }
	switch own := own.(type) {
	case map[string]any:
		object, _ := full.(map[string]any)
		for name, part := range object {
			if known, ok := own[name]; ok {
				eachExtraField(part, known, pathTo(name), visit)
			} else {
				visit(object, name, pathTo(name))
			}
		}
	case []any:
		list, _ := full.([]any)
		for i := range min(len(list), len(own)) {
			eachExtraField(list[i], own[i], pathTo(strconv.Itoa(i)), visit)
		}
	}
}
