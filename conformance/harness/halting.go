package harness

import "testing"

// HaltVariable names the point at which the program from Halting prints Halted and sends itself SIGSTOP.
const HaltVariable, Halted = "KEYSPACE_HALT_AT", "the command has halted"

// The points of a split's cutover, in order.
const (
	Fenced       = "fenced"        // by a fence that lapses
	FencedToLast = "fence-lasts"   // and the last changes are copied
	Opened       = "shard-opened"  // but no router has been told
	Announced    = "routers-heard" // but none has been restarted
)

const mover = "internal/commands/split/mover.go"

var haltingEdits = []edit{
	{mover, `"sync"`, `$0; "os"; "syscall"`},
	{mover, `// A Mover belongs`, `func halt(at string) {
		if os.Getenv("` + HaltVariable + `") == at {
			fmt.Println("` + Halted + `")
			syscall.Kill(os.Getpid(), syscall.SIGSTOP)
			time.Sleep(100 * time.Millisecond) // another thread may take the signal
		}
	}
	$0`},
	{mover, `return copier\.CatchUp`, `halt("` + Fenced + `"); $0`},
	{mover, `return m\.endLoad\(ctx, copier`, `halt("` + FencedToLast + `"); $0`},
	{mover, `if err := announce\(`, `halt("` + Opened + `"); $0`},
	{mover, `m\.say\("%s has the keys`, `halt("` + Announced + `"); $0`},
}

// Halting returns a program whose `split` can halt at each point of its cutover, which takes only milliseconds.
func Halting(t testing.TB) string {
	t.Helper()
	return edited(t, "halting", haltingEdits)
}
