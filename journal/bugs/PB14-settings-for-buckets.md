# PB14 to PB17, PB19: AWS's settings were not read as people have them

Found at `f3fb8e5f` by an independent test of backups.

## How it showed

The profile `prod.eu` used the server and the keys of `prod`. A CA file from Windows was refused. Rotated keys were never read. An unreadable home stopped a command that needed no file. `role_arn` was ignored. The image had no CAs.

## Cause

A general INI library, which takes a dot for a child section, and settings that were read once and always.

## Fix

A reader of forty lines takes the library's place. AWS's own loader was not taken, since it would not have replaced ours for blocks, UTF-16 and the endpoint. Keys are read again each minute and after a refusal. A role is refused with the way out. A renewed CA file still needs a restart. The image was not built.

## Test

`TestEachProfileStandsAloneHoweverItIsWritten`, `TestAFileThatIsNotNeededStopsNothing`, `TestACABundleIsReadAsItWasSaved` and `TestKeysAreReadAgainAfterARefusal`.
