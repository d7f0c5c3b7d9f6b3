package driver

import (
	"testing"
	"time"
)

func (n *scriptedNodes) clientsOf(node uint32) (clients uint32) {
	for _, at := range n.open {
		if at == node {
			clients++
		}
	}
	return clients
}

func TestClientsWithOneAddressSpreadOverTheNodes(t *testing.T) {
	const clients = 300
	for name, c := range map[string]struct {
		opts    Options
		reaches func(uint32) uint32
		want    map[uint32]bool
	}{
		"all":            {want: map[uint32]bool{1: true, 2: true, 3: true, 4: true}},
		"of their zone":  {opts: Options{Zone: "1"}, want: map[uint32]bool{1: true, 4: true}},
		"one connection": {opts: Options{OneConnection: true}, want: map[uint32]bool{1: true}},
		"out of reach":   {reaches: func(node uint32) uint32 { return node & 1 }, want: map[uint32]bool{1: true}},
	} {
		t.Run(name, func(t *testing.T) {
			withNodes(t, 4, c.opts, func(n *scriptedNodes) {
				if c.reaches != nil {
					n.set(func() { n.reaches = c.reaches })
				}
				for range clients - 1 {
					d, err := Connect(n.t.Context(), n.opts)
					if err != nil {
						n.t.Fatal(err)
					}
					defer d.Close()
				}
				time.Sleep(15 * time.Second)
				n.set(func() {
					if len(n.open) != clients {
						n.t.Errorf("%d clients have %d links", clients, len(n.open))
					}
					for node := uint32(1); node <= 4; node++ {
						if got := n.clientsOf(node); c.want[node] && got < 15 || !c.want[node] && got > 0 {
							n.t.Errorf("node %d has %d clients", node, got)
						}
					}
				})
			})
		})
	}
}
