package api

import "regexp"

// ChunkBytes is how much of a backup's file goes in one request or answer.
const ChunkBytes = 1 << 20

var fileName = regexp.MustCompile(`^\w[\w.-]{0,127}$`)

// CheckFileName refuses a name that could lead out of a copy's folder.
func CheckFileName(name string) *Error {
	if !fileName.MatchString(name) {
		return Errorf(Code_CODE_INVALID, "%.200q is not the name of a file in a backup", name)
	}
	return nil
}
