# Four small faults around cut links and removals

Independent tests of the cluster and of its runbooks had left them as leads.

| how it showed | cause and fix | test |
|---|---|---|
| No node joined while the directory's first host could not call it back. | The newcomer took that refusal as final. It now asks the other hosts. | `TestANodeJoinsThoughOnlyOneOfTheDirectorysHostsReachesIt` |
| A hundred leads took over 16 s to go around a cut link. | A node took part in one hand-over a round. Up to 32 of these now share one. | `TestManyLeadsGoAroundACutLinkAtOnce` |
| Sockets piled up for an address that dropped packets. | Only a dial with TLS had a time limit. Now each has. | `TestAPlainDialHasATimeLimitOfItsOwn` |
| A removed node failed at each start, so systemd would start it every second. | Only a running node took its removal as a plain end. | `TestARemovedNodeThatIsStartedAgainEndsWithoutAFailure` |
