# The fuzzer took two sound outcomes for faults

Four trials failed on the first 60 seeds. CI plays only the first six.

A cancel ends the pause of a fork whose parent has gone, as the pause's own words say. The fuzzer's list of remedies lacked that.
And a signal that a join had given back was "read twice" if its loser had never recorded its loss. The fuzzer now also knows a loser by the winner's step.

Seeds 14, 17 and 18 of `TestSeeds` showed the first, and seed 56 of `TestWorkGoesOnAcrossARaise` the second.
