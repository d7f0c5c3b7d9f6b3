# AR4, SH1, SE2: a rewritten backup kept erased records and deleted names

Found at `f3fb8e5f` by independent tests of backups and of the storage.

## How it showed

It had 225,000 of 300,000 erased records, deleted keys' values from the watch window, and deleted names in the filters. An address that lacked a slash became a local folder.

## Cause

The rewrite copied every live row without asking the views, and the store's own rows too.

## Fix

The views first finish the sweep, delete dropped records, and drop the changes of keys. Filters and the places of purges are left out. The new place is checked as every other is.

## Test

`TestARewrittenBackupHasNoByteOfWhatWasDeletedOrErased`, `TestARewrittenStoreHasNoDeletedNameInItsFilters` and `backup_store.txtar`.
