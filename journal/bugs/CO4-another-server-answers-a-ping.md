# CO4: any server's answer passed for a node's

Found by an independent test. A leader whose address led elsewhere kept its lead.

**Fix.** A ping names the cluster and the node. From format 10 on, the answer must name a process.

**Test.** `TestOnlyTheNodeThatIsMeantAnswersAPing`.
