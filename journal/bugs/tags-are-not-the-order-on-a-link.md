# Commands in a moving line were sent again

`TestCommandsInALineThatMovesAreSentOnce` failed in CI under the race detector, and then in a third of 1,500 runs there. It had passed three times before.

The Go client does not resend a command that stands behind one which has just been answered. It judged that by their tags. But a caller takes its tag before it gets the connection's lock,
so another can overtake it. The overtaken command then seemed to have been passed over, and was sent again. That cost only a copy.

An attempt now takes its place as the connection encodes it. The test is unchanged, and passed 3,000 times.
