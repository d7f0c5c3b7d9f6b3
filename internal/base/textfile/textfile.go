// Package textfile reads text as people save it. Some editors begin UTF-8 with a byte order mark, and Windows PowerShell
// writes UTF-16.
package textfile

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode gives text that begins with a byte order mark in UTF-8, without the mark. It leaves other text as it is.
func Decode(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return text, err
}

// Read reads and decodes a file.
func Read(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Decode(data)
}
