# An operator on a slow link could never recover

**How it showed.** By reading, and then with a TLS handshake that took 1.2 s. `cluster recover` said each time that a clock was wrong.

**Cause.** The command read its clock and then connected, with a new connection for each call. So the look-up of the name and both handshakes counted as a difference of the clocks.

**Fix.** It connects first. A restore, whose client keeps connections, first asks a harmless question. Our first idea was such a question for every command, but the command line keeps no connection.

**What is left.** A request that is itself over a second on its way cannot be told from a fast node. The error now names that cause, and says to run the command nearer to the nodes.

**A wrong guess.** We expected a node of format 5 to ignore `--drop-unconfirmed`. A real one refuses every field that it does not know, and so the operator's time too.
Amid an upgrade the command therefore failed if such a node came first in `--addr`. It now goes on to the next, and otherwise says what to do.
