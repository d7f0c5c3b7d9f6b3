// Package jobserver lets several programs share a machine's cores and memory, in the manner of GNU make. Whoever starts them
// makes a named pipe with one byte for each core, keeps it open, and names it in $KEELSON_JOBSERVER. A job holds a byte while it runs.
package jobserver

import (
	"errors"
	"os"
)

// Variable names the pipe. Without it, each program is bounded only by its own width.
const Variable = "KEELSON_JOBSERVER"

// Do runs a job once a core is free. The job must not wait for another one.
func Do(job func() error) error {
	path := os.Getenv(Variable)
	if path == "" {
		return job()
	}
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer pipe.Close()
	token := make([]byte, 1)
	if _, err := pipe.Read(token); err != nil {
		return err
	}
	failure := job()
	_, err = pipe.Write(token)
	return errors.Join(failure, err)
}
