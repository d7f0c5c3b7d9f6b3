# PY4: a rollback dropped a set from an input whose type decodes itself

The check spoiled the input, and took the decoder's refusal as proof that the type knew the field. A checksum refuses every change.

That probe is gone. Deleting it alone would block plain structs that leave out a zero field. So a field now counts as known only
if the type's declaration has it. A type that encodes itself knows only what it writes back, and is blocked if it leaves out a zero
struct that it once wrote. A wrong guess on the way: that an interface holds whatever it is given. The tests of lists of several kinds refuted it.

TypeScript had no such check at all. It now has one for schemas that strip.
