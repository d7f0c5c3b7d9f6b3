# SE3: a child in its own session outlived `consume`

An independent test of the interfaces found it. After `consume` was killed, a script's child worked on the record beside the next member.

**Cause.** The guard ended only the command's session.

**Fix.** It also ends the descendants and their sessions, and finds them all before its first signal. One that has lost its parent is known by a variable that it has inherited.

**Left.** A process escapes if it has left the session, lost its parent and dropped its environment, or runs as another user. Without `/proc`, only the command's group is ended.
A subreaper would hold all of the same user, but needs a second start of the program for each record.

**Test.** `TestWhatACommandRunsInAnotherSessionIsEndedToo`.
