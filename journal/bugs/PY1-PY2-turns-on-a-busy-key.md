# PY1 and PY2: two more ways to starve on a busy key

PY1: asking for one key's version took the turn from all keys, for good. Such a function had not ended after 116 to 153 attempts.
The SDKs now remember which keys' versions were asked for, and the turn goes to the first other key. A conflict on a key of the first
kind no longer moves the turn away from the busy one.

PY2: a step that did not fit its history was refused, and its reads were confirmed only after its turn had passed. A prototype that only
made TypeScript ask for a visit, as Go does, ended after 6 to 22 attempts. The site has judged the conditions before it refuses, so its
refusal now says `conditions_held`, and is not confirmed again. In five tries the step then took two attempts each time.

Left: a function has one turn, so one that reads two keys which others keep busy separately still needs luck.
