# A fork took a copied signal again, and a step kept the reason for which it was put off

Both were leads from reading. A fork did not know the keys of the signals in its copied history, so a repeat that was sent to it was
read twice. It now remembers them: `TestAForkKnowsTheKeysOfTheSignalsThatItHasCopied`.

A step that had begun still showed why it had been put off. A description now leaves that out: `TestAStepThatHasBegunNoLongerSaysWhyItWasPutOff`.
