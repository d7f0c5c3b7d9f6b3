# CL8, CR5: a partition that was down missed a retention that was raised and lowered again

Independent tests of the clients and of the core found this rest of DV6. A leader logs only the newest settings, so keys were
forgotten early, and repeats applied twice.

The layout now keeps eight lowered retentions, and a config names the longest since the partition's last.
`TestAPartitionKeepsToARetentionThatCameAndWentWhileItWasDown` and `TestALayoutRemembersItsLongestRetentionThroughManyLowerings` cover it.
