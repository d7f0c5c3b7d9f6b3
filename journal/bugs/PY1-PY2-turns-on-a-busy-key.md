# PY1 and PY2: two more ways to starve on a busy key

PY1: asking for one key's version took the turn from all keys, for good. Such a function had not ended after 116 to 153 attempts.
The SDKs now remember which keys' versions were asked for, and the turn goes to the first other key. A conflict on a key of the first
kind no longer moves the turn away from the busy one.

PY2: a step that did not fit its history was refused, and its reads were confirmed only after its turn had passed. A prototype that only
made TypeScript ask for a visit, as Go does, ended after 6 to 22 attempts. The site has judged the conditions before it refuses, so its
refusal now says `conditions_held`, and is not confirmed again. In five tries the step then took two attempts each time.

## Several busy keys

A function had one turn. On two keys that others kept busy separately, it had not ended after 20 attempts, in either SDK.
A second test showed that rivals which first read an absent key, as `TransactOnce` does, took no turn, and so starved its holder.

A function that has lost on several keys now takes a turn on each, in the order of their names. Such a turn waits for the writes on
their way, since a guess goes by one key, and a wrong one would pass from swap to swap. An absent, quiet key no longer uses up the turn.

These are three runs of 2 s each, in turn, with four Go clients and one node on an overloaded shared machine. Stolen time was not
read, so they are rough. Each cell has transactions a second, and then the longest one in any run.

| load | one turn | a turn on each, chosen | the same, but only after five losses |
|---|---|---|---|
| 32 transfers among 2 keys | 48, 80, 88; 2.5 s | 94, 107, 122; 2.1 s | 32, 65, 88; 3.4 s |
| 32 transfers among 8 keys | 252, 328, 369; 2.1 s | 289, 315, 364; 1.2 s | 130, 222, 289; 2.3 s |
| 64 transfers among 100 keys | 2451, 2509, 2512; 0.9 s | 2188, 2308, 2397; 0.3 s | 582, 1811, 2302; 0.8 s |
| 32 `TransactOnce` on one key | 614, 1183, 1380; 0.4 s | 2580, 2641, 3029; 0.06 s | 1003, 1906, 2530; 0.2 s |

One earlier pair of runs had the transfers 14% to 27% slower with the change. That suggested the last column, which was a wrong guess.
The first TypeScript draft did not note that it had taken its turns, and took them again without end.

Left, from reading: a first attempt that has read another existing key takes no turn on a later one, and can beat a slow holder.
