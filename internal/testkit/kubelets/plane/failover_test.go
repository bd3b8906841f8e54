package plane

import (
	"net"
	"testing"
)

func TestAnObserverTurnsToAnotherAPIServerOnlyIfItsOwnIsDown(t *testing.T) {
	listen := func() Address {
		listener, err := net.Listen("tcp", loopback+":0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		return Address{loopback, listener.Addr().(*net.TCPAddr).Port}
	}
	first, second, reserved := listen(), listen(), listen()
	down := Address{loopback, 0} // at which nothing can listen
	servers := Servers{APIServers: []Address{first, second, down, reserved}, Flags: Flags{ControlAPIServers: 1}}
	for preferred, wanted := range map[Address]Address{first: first, down: second, reserved: reserved} {
		connection, err := servers.dialAnyAPIServer(t.Context(), "tcp", preferred.String())
		if err != nil {
			t.Fatal(err)
		}
		if connection.RemoteAddr().String() != wanted.String() {
			t.Errorf("a dial of %v reached %v, not %v", preferred, connection.RemoteAddr(), wanted)
		}
		connection.Close()
	}
}
