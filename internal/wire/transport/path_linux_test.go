package transport

import "testing"

func TestTheKernelTellsOfThePathUnderAConnection(t *testing.T) {
	for name, connect := range map[string]func(testing.TB) (*Conn, *Conn){"TCP": overTCP, "TLS": overTLS, "pipe": overPipe} {
		client, _ := connect(t)
		if path := client.Path(); (path.RoundTrip > 0 && path.BestRoundTrip > 0) != (name != "pipe") {
			t.Errorf("over %s it is %+v", name, path)
		}
	}
}
