# The fuzzer took a wait for a forked child to be stuck

Seed 132 failed with "{b}2 waits for {b}0, which will not tell it". The check was wrong, and the view right.
A fork had ended the child and stood in for it. The parent goes on naming the source, and the fork has its follower.

The check now also accepts a stand-in, and asks more of that than of a child. The chain of forks must be whole, and its last must be live.
That one must have the parent's follower with the same ticket, and must answer under the source's id and uid.
